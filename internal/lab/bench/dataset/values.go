package dataset

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"strconv"

	"github.com/cespare/xxhash/v2"
)

// Sizes of the generated values, in bytes.
const (
	ConfigSize = 1024
	EventSize  = 200
	RecordSize = 160
)

const (
	idTextSize   = 32
	checksumMask = 0xffff
	eventStart   = `{"id":"`
	hexDigits    = "0123456789abcdef"
)

var fieldNames = []string{
	"actor", "request_id", "target", "collector", "pipeline", "exporter", "token_id", "rule",
	"scrape_job", "label_set", "region", "cluster", "dashboard", "policy", "parent", "revision",
}

// ID is a time-ordered identifier of one write. The low 16 bits of Nonce are a
// checksum that binds it to an org and a channel.
type ID struct {
	Time  uint64 // Microseconds since the Unix epoch.
	Nonce uint64
}

// String returns 32 hexadecimal digits, which sort by Time.
func (id ID) String() string { return string(id.appendText(make([]byte, 0, idTextSize))) }

func (id ID) appendText(text []byte) []byte {
	return appendHex(appendHex(text, id.Time, 16), id.Nonce, 16)
}

// ParseID is the inverse of ID.String.
func ParseID(text []byte) (ID, error) {
	var raw [idTextSize / 2]byte
	if len(text) != idTextSize {
		return ID{}, fmt.Errorf("ID %.60q has %d characters, expected %d", text, len(text), idTextSize)
	}
	if _, err := hex.Decode(raw[:], text); err != nil {
		return ID{}, fmt.Errorf("ID %q: %w", text, err)
	}
	return ID{Time: binary.BigEndian.Uint64(raw[:]), Nonce: binary.BigEndian.Uint64(raw[8:])}, nil
}

// NewID returns an ID that only CheckID with the same org and channel accepts.
func (d *Dataset) NewID(time, random uint64, org, channel int) ID {
	random &^= checksumMask
	return ID{Time: time, Nonce: random | HashNumbers(d.Seed, time, random, uint64(org), uint64(channel))&checksumMask}
}

// CheckID returns an error unless NewID made id for org and channel.
func (d *Dataset) CheckID(id ID, org, channel int) error {
	if d.NewID(id.Time, id.Nonce, org, channel) != id {
		return fmt.Errorf("ID %s does not belong to org=%d channel=%d", id, org, channel)
	}
	return nil
}

// ParsePointer returns the config version that the pointer of a channel names.
func (d *Dataset) ParsePointer(value []byte, org, channel int) (ID, error) {
	id, err := ParseID(value)
	if err != nil {
		return ID{}, err
	}
	return id, d.CheckID(id, org, channel)
}

// GenerateValue returns the JSON document of size bytes that belongs at key.
func (d *Dataset) GenerateValue(key string, size int) []byte {
	return appendFields(append(make([]byte, 0, size), '{'), d.Seed, xxhash.Sum64String(key), size)
}

// CheckValue returns an error unless value is the result of GenerateValue.
func (d *Dataset) CheckValue(key string, value []byte, size int) error {
	if !bytes.Equal(value, d.GenerateValue(key, size)) {
		return fmt.Errorf("key %q has the wrong value %.60q", key, value)
	}
	return nil
}

// GenerateEvent returns the audit event of a publish.
func (d *Dataset) GenerateEvent(id ID, channel int) []byte {
	return d.appendEvent(make([]byte, 0, EventSize), id, channel)
}

func (d *Dataset) appendEvent(event []byte, id ID, channel int) []byte {
	event = append(id.appendText(append(event, eventStart...)), `","channel":"`...)
	event = append(appendHex(event, uint64(channel), 2), `",`...)
	return appendFields(event, d.Seed, id.Time^id.Nonce, EventSize)
}

// ParseEvent returns the ID in an audit event of org, and checks all its bytes.
func (d *Dataset) ParseEvent(event []byte, org int) (ID, error) {
	const idEnd = len(eventStart) + idTextSize
	const channelStart = idEnd + len(`","channel":"`)
	if len(event) != EventSize {
		return ID{}, fmt.Errorf("event %.60q has %d bytes, expected %d", event, len(event), EventSize)
	}
	id, err := ParseID(event[len(eventStart):idEnd])
	if err != nil {
		return ID{}, err
	}
	var buffer [EventSize]byte
	channel, err := strconv.ParseUint(string(event[channelStart:channelStart+2]), 16, 8)
	if err != nil || !bytes.Equal(event, d.appendEvent(buffer[:0], id, int(channel))) {
		return ID{}, fmt.Errorf("event %s has the wrong content %q", id, event)
	}
	return id, d.CheckID(id, org, int(channel))
}

// appendFields completes the JSON object in document to exactly size bytes. The
// field values are random, so the document compresses to about half its size.
func appendFields(document []byte, seed, stream uint64, size int) []byte {
	const maxFieldSize, lastFieldSize = 32, len(`"etag":""}`)
	var random rand.PCG
	random.Seed(seed, stream)
	for len(document)+maxFieldSize+lastFieldSize <= size {
		bits := random.Uint64()
		document = append(append(append(document, '"'), fieldNames[bits>>8%uint64(len(fieldNames))]...), `":"`...)
		document = append(appendHex(document, random.Uint64(), 16), `",`...)
	}
	document = append(document, `"etag":"`...)
	for len(document) < size-2 {
		document = appendHex(document, random.Uint64(), min(16, size-2-len(document)))
	}
	return append(document, `"}`...)
}

// appendHex appends the low digitCount hexadecimal digits of number.
func appendHex(text []byte, number uint64, digitCount int) []byte {
	var digits [16]byte
	for index := len(digits) - 1; index >= 0; index-- {
		digits[index], number = hexDigits[number&0xf], number>>4
	}
	return append(text, digits[len(digits)-digitCount:]...)
}

func formatKey(prefix string, number uint64, digitCount int) string {
	var buffer [64]byte
	return string(appendHex(append(buffer[:0], prefix...), number, digitCount))
}

// HashNumbers returns a well-mixed hash of at most 8 numbers.
func HashNumbers(numbers ...uint64) uint64 {
	var buffer [64]byte
	for index, number := range numbers {
		binary.LittleEndian.PutUint64(buffer[8*index:], number)
	}
	return xxhash.Sum64(buffer[:8*len(numbers)])
}
