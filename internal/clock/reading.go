package clock

import (
	"encoding/binary"
	"time"
)

// Reading is what a member reports about its clock in a reply. Times and durations are in microseconds.
type Reading struct {
	// MachineID is equal in the members that share a wall clock.
	MachineID uint64
	// WallTime has no correction. It was read HandlingTime after the request had arrived.
	WallTime, HandlingTime int64
	// StoreOffset is how far WallTime is outside the member's bounds of the store's time.
	StoreOffset int64
	// Correction is what the member adds to WallTime, or noCorrection before it has selected a time.
	Correction int64
	// For the next TransitionTime, other members may add between MinCorrection and MaxCorrection to WallTime.
	TransitionTime, MinCorrection, MaxCorrection int64
}

const (
	// ReadingSize is the size of an encoded Reading.
	ReadingSize  = 8 * 8
	noCorrection = -1 << 63
)

// AppendReading appends ReadingSize bytes to encoded.
func AppendReading(encoded []byte, r Reading) []byte {
	for _, field := range [...]int64{int64(r.MachineID), r.WallTime, r.HandlingTime, r.StoreOffset, r.Correction, r.TransitionTime, r.MinCorrection, r.MaxCorrection} {
		encoded = binary.BigEndian.AppendUint64(encoded, uint64(field))
	}
	return encoded
}

// DecodeReading is the inverse of AppendReading.
func DecodeReading(encoded [ReadingSize]byte) Reading {
	getField := func(index int) int64 { return int64(binary.BigEndian.Uint64(encoded[8*index:])) }
	return Reading{uint64(getField(0)), getField(1), getField(2), getField(3), getField(4), getField(5), getField(6), getField(7)}
}

func toDuration(micros int64) time.Duration { return time.Duration(micros) * time.Microsecond }
