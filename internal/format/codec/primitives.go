package codec

import (
	"encoding/binary"
	"fmt"
	"unsafe"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// Encoder appends primitives to Bytes.
type Encoder struct{ Bytes []byte }

// PutUint appends an unsigned varint.
func (e *Encoder) PutUint(value uint64) { e.Bytes = binary.AppendUvarint(e.Bytes, value) }

// PutInt appends a zigzag varint.
func (e *Encoder) PutInt(value int64) { e.Bytes = binary.AppendVarint(e.Bytes, value) }

// PutDelta appends value-base as a zigzag varint.
func (e *Encoder) PutDelta(value, base uint64) { e.PutInt(int64(value - base)) }

// PutByte appends one byte.
func (e *Encoder) PutByte(value byte) { e.Bytes = append(e.Bytes, value) }

// PutBool appends 0 or 1.
func (e *Encoder) PutBool(value bool) {
	if value {
		e.PutByte(1)
	} else {
		e.PutByte(0)
	}
}

// PutFixed appends value without a length.
func (e *Encoder) PutFixed(value []byte) { e.Bytes = append(e.Bytes, value...) }

// PutString appends the length and the bytes of value.
func (e *Encoder) PutString(value string) {
	e.PutUint(uint64(len(value)))
	e.Bytes = append(e.Bytes, value...)
}

// PutRange appends both bounds.
func (e *Encoder) PutRange(value keyrange.Range) {
	e.PutString(value.Start)
	e.PutString(value.End)
}

// PutList appends the count and the items.
func PutList[T any](e *Encoder, items []T, putItem func(*Encoder, T)) {
	e.PutUint(uint64(len(items)))
	for _, item := range items {
		putItem(e, item)
	}
}

// Decoder reads primitives. Its strings share the payload's memory. After the
// first failure every method returns a zero value, and FinishDecoding reports the failure.
type Decoder struct {
	rest    string
	err     error
	version byte
}

// NewDecoder returns a Decoder for payload.
func NewDecoder(payload string) *Decoder { return &Decoder{rest: payload, version: BaseVersion} }

// TakeBytes returns a Decoder for payload, which nobody may modify afterwards.
func TakeBytes(payload []byte) *Decoder {
	return NewDecoder(unsafe.String(unsafe.SliceData(payload), len(payload)))
}

// GetVersion returns the version of the payload's envelope, or BaseVersion if it had none.
func (d *Decoder) GetVersion() int { return int(d.version) }

// GetRemainingSize returns the count of unread bytes.
func (d *Decoder) GetRemainingSize() int { return len(d.rest) }

// RecordError records that the payload is corrupt.
func (d *Decoder) RecordError(reason string) {
	if d.err == nil {
		d.rest, d.err = "", fmt.Errorf("%w: %s", failure.ErrCorrupt, reason)
	}
}

// FinishDecoding returns ErrCorrupt if decoding failed or bytes remain.
func (d *Decoder) FinishDecoding() error {
	if d.rest != "" {
		d.RecordError("trailing bytes")
	}
	return d.err
}

// GetUint reads an unsigned varint.
func (d *Decoder) GetUint() uint64 {
	var value uint64
	for index := range min(len(d.rest), binary.MaxVarintLen64) {
		octet := d.rest[index]
		value |= uint64(octet&0x7f) << (7 * index)
		if octet < 0x80 {
			d.rest = d.rest[index+1:]
			return value
		}
	}
	d.RecordError("invalid varint")
	return 0
}

// GetInt reads a zigzag varint.
func (d *Decoder) GetInt() int64 {
	value := d.GetUint()
	return int64(value>>1) ^ -int64(value&1)
}

// GetDelta reads the value that PutDelta wrote with the same base.
func (d *Decoder) GetDelta(base uint64) uint64 { return base + uint64(d.GetInt()) }

// GetByte reads one byte.
func (d *Decoder) GetByte() byte {
	if value := d.getBytes(1); value != "" {
		return value[0]
	}
	return 0
}

// GetBool reads one byte.
func (d *Decoder) GetBool() bool { return d.GetByte() != 0 }

// GetFixed fills destination.
func (d *Decoder) GetFixed(destination []byte) {
	copy(destination, d.getBytes(uint64(len(destination))))
}

// GetString reads a length and that many bytes.
func (d *Decoder) GetString() string { return d.getBytes(d.GetUint()) }

// GetRange reads both bounds.
func (d *Decoder) GetRange() keyrange.Range {
	return keyrange.Range{Start: d.GetString(), End: d.GetString()}
}

// GetCount reads the length of a list whose items have at least minItemSize
// bytes each. That bounds what a corrupt length can allocate.
func (d *Decoder) GetCount(minItemSize int) int {
	count := d.GetUint()
	if count > uint64(len(d.rest)/minItemSize) {
		d.RecordError("list length exceeds the payload")
		return 0
	}
	return int(count)
}

func (d *Decoder) getBytes(length uint64) string {
	if length > uint64(len(d.rest)) {
		d.RecordError("truncated payload")
		return ""
	}
	value := d.rest[:length]
	d.rest = d.rest[length:]
	return value
}

// GetList reads the list that PutList wrote.
func GetList[T any](d *Decoder, getItem func(*Decoder) T) []T {
	const maxPreallocatedCount = 1024
	count := d.GetCount(1)
	if count == 0 {
		return nil
	}
	items := make([]T, 0, min(count, maxPreallocatedCount))
	for ; count > 0 && d.err == nil; count-- {
		items = append(items, getItem(d))
	}
	return items
}
