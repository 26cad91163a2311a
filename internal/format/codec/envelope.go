// Package codec implements the versioned, checksummed envelope of every stored
// object, and the primitive encodings inside it.
package codec

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
)

// Kind identifies the type of an envelope's payload.
type Kind byte

// Payload types.
const (
	KindDescriptor    Kind = 'D'
	KindDirectoryPage Kind = 'P'
	KindHead          Kind = 'H'
	KindNode          Kind = 'N'
	KindValue         Kind = 'V'
	KindReclaimed     Kind = 'X'
	KindOutbox        Kind = 'O'
	KindLease         Kind = 'L'
	KindContention    Kind = 'W'
	KindRoster        Kind = 'M'
	KindJoinRecord    Kind = 'J'
	KindAssignment    Kind = 'A'
	KindSchedule      Kind = 'S'
	KindRegistry      Kind = 'E'
	KindClockReports  Kind = 'K'
	KindSweepSchedule Kind = 'G'
	KindTableWriters  Kind = 'R'
	KindViewers       Kind = 'U'
	KindActivity      Kind = 'Y'
	KindProbe         Kind = 'B'
	KindImport        Kind = 'I'
	KindStandby       Kind = 'Z'
	KindTask          Kind = 'Q'
	KindCursor        Kind = 'C'
	KindFeedCursor    Kind = 'F'
	KindToken         Kind = 'T'

	KindMailboxSlot    Kind = 'm'
	KindMailboxReplies Kind = 'r'
	KindOracle         Kind = 'o'
)

const (
	// FormatVersion is the storage format of a new database, and the highest envelope version that this release reads.
	FormatVersion = Format4
	// Format3 is that of version 0.5, and Format4 that of version 0.6.
	Format3, Format4 = 3, 4
	// BaseVersion is the lowest envelope version that this release writes. An object has it unless
	// its payload needs a later format, or the releases that lack that format must refuse it.
	BaseVersion = 2
	// MaxPayloadSize bounds the memory that decompression allocates.
	MaxPayloadSize = 64 << 20
	// maxHeadPayloadSize does so for a head. One intent can have 50 MiB, and a merge unites the intents of two heads.
	maxHeadPayloadSize = 256 << 20

	magic        = "LG"
	headerSize   = len(magic) + 2
	checksumSize = 4
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Envelope describes how a payload is stored.
type Envelope struct {
	Kind Kind
	// Version is raised to BaseVersion. A release whose FormatVersion is lower returns ErrNewerFormat.
	Version int
	// IsTransient suits an object that is soon replaced and seldom read. It takes a sixth of the CPU time, and the result is 60% larger.
	IsTransient bool
}

// SealEnvelope returns payload in an envelope of BaseVersion.
func SealEnvelope(kind Kind, payload []byte) []byte {
	return Envelope{Kind: kind, Version: BaseVersion}.SealPayload(payload)
}

// SealTransientEnvelope is SealEnvelope with Envelope.IsTransient.
func SealTransientEnvelope(kind Kind, payload []byte) []byte {
	return Envelope{Kind: kind, Version: BaseVersion, IsTransient: true}.SealPayload(payload)
}

func getMaxDecompressedSize(kind Kind) int {
	if kind == KindHead {
		return maxHeadPayloadSize
	}
	return MaxPayloadSize
}

// SealPayload returns magic, version, kind, the compressed payload and a CRC-32C of all four.
func (envelope Envelope) SealPayload(payload []byte) []byte {
	compress := compressor(encoder.EncodeAll)
	if envelope.IsTransient {
		compress = appendS2Block
	}
	if len(payload) > getMaxDecompressedSize(envelope.Kind) { // Every payload must be readable.
		compress = func(payload, body []byte) []byte { return append(body, payload...) }
	}
	return UseScratchEncoder(func(e *Encoder) []byte {
		e.Bytes = appendCompressed(append(append(e.Bytes, magic...), byte(max(envelope.Version, BaseVersion)), byte(envelope.Kind)), payload, compress)
		e.Bytes = binary.LittleEndian.AppendUint32(e.Bytes, crc32.Checksum(e.Bytes, checksumTable))
		return bytes.Clone(e.Bytes)
	})
}

// GetPayloadSize returns the bytes that OpenEnvelope would allocate for body, which it does not verify.
func GetPayloadSize(body []byte) uint64 {
	size, _ := binary.Uvarint(body[min(headerSize, len(body)):])
	return size
}

// OpenEnvelope verifies body and returns a Decoder for its payload. The error is
// ErrCorrupt, ErrNewerFormat or, if a node or value was expected, ErrReclaimed.
// The marker of a reclaimed object is an empty body or, in version 1, an envelope of KindReclaimed.
func OpenEnvelope(expectedKind Kind, body []byte) (*Decoder, error) {
	end, isReclaimable := len(body)-checksumSize, expectedKind == KindNode || expectedKind == KindValue
	if len(body) == 0 && isReclaimable {
		return nil, failure.ErrReclaimed
	}
	if end < headerSize || string(body[:len(magic)]) != magic {
		return nil, fmt.Errorf("%w: %d bytes without an envelope header", failure.ErrCorrupt, len(body))
	}
	if crc32.Checksum(body[:end], checksumTable) != binary.LittleEndian.Uint32(body[end:]) {
		return nil, fmt.Errorf("%w: checksum mismatch", failure.ErrCorrupt)
	}
	switch version, kind := body[2], Kind(body[3]); {
	case version > FormatVersion:
		return nil, fmt.Errorf("%w: version %d, this release reads up to %d", failure.ErrNewerFormat, version, FormatVersion)
	case kind == KindReclaimed && isReclaimable:
		return nil, failure.ErrReclaimed
	case kind != expectedKind || version == 0:
		return nil, fmt.Errorf("%w: kind %q version %d, expected kind %q", failure.ErrCorrupt, kind, version, expectedKind)
	}
	payload, err := decompressPayload(body[headerSize:end], getMaxDecompressedSize(expectedKind))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", failure.ErrCorrupt, err)
	}
	d := TakeBytes(payload)
	d.version = body[2]
	return d, nil
}

// DecodeObject passes the payload of body to decode, which must read all of it. An error names the object.
func DecodeObject(name string, kind Kind, body []byte, decode func(*Decoder)) error {
	d, err := OpenEnvelope(kind, body)
	if err == nil {
		decode(d)
		err = d.FinishDecoding()
	}
	if err != nil {
		return &failure.ObjectError{Name: name, Err: err}
	}
	return nil
}

// UpgradeEnvelope returns body with at least version, for a kind whose payload is the same in BaseVersion.
func UpgradeEnvelope(kind Kind, body []byte, version int) ([]byte, error) {
	d, err := OpenEnvelope(kind, body)
	if err != nil || d.GetVersion() >= version {
		return body, err
	}
	return Envelope{Kind: kind, Version: version}.SealPayload([]byte(d.rest)), nil
}
