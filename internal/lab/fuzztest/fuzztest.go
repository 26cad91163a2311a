// Package fuzztest holds what the fuzz tests of all decoders share.
package fuzztest

import (
	"errors"
	"runtime"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
)

const (
	// allocationFactor bounds the bytes that a decoder allocates per byte of input.
	allocationFactor = 1024
	fixedAllocation  = 4 << 20
)

// GetPayload returns the uncompressed content of an envelope, as a seed. A fuzz
// test seals its input again, because a mutation would not pass the checksum.
func GetPayload(tb testing.TB, kind codec.Kind, body []byte) []byte {
	tb.Helper()
	d, err := codec.OpenEnvelope(kind, body)
	if err != nil {
		tb.Fatal(err)
	}
	payload := make([]byte, d.GetRemainingSize())
	d.GetFixed(payload)
	return payload
}

// CheckDecoder calls decode for an input of inputSize bytes, and reports whether it
// succeeded. The test fails if it allocates out of proportion or returns an error of an unexpected class.
func CheckDecoder(t *testing.T, inputSize int, expectedErr error, decode func() error) bool {
	t.Helper()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := decode()
	runtime.ReadMemStats(&after)
	if size, limit := after.TotalAlloc-before.TotalAlloc, uint64(fixedAllocation+allocationFactor*inputSize); size > limit {
		t.Fatalf("inputSize=%d: the decoder allocated %d bytes, expected at most %d", inputSize, size, limit)
	}
	if err != nil && !errors.Is(err, expectedErr) {
		t.Fatalf("err=%v, expected %v", err, expectedErr)
	}
	return err == nil
}
