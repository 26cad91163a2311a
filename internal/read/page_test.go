package read

import (
	"errors"
	"reflect"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

var testDigest = scanDigest{1, 2, 3}

func requireCursor(t *testing.T, cursor string, expected *Snapshot, expectedKey string) {
	t.Helper()
	decoded, err := decodeCursor(cursor, testDigest)
	if snapshot, lastKey := decoded.snapshot, decoded.lastKey; err != nil || lastKey != expectedKey || !reflect.DeepEqual(snapshot, expected) {
		t.Fatalf("snapshot=%+v lastKey=%q err=%v, expected %+v and %q", snapshot, lastKey, err, expected, expectedKey)
	}
}

func TestCursorOfFormat1IsDecoded(t *testing.T) {
	expected := &Snapshot{Timestamp: 2000, StableTimestamp: 1500, MaxTimestamp: 2000, Excluded: []tree.TransactionID{{7}}}
	requireCursor(t, "TEcBQx8BAgMAAAAAANAP5wcBBwAAAAAAAAAAAAAABWtsYXN0-wSetw", expected, "klast")
}

func TestLargestCursorIsDecoded(t *testing.T) {
	snapshot := &Snapshot{
		Timestamp: 2000, StableTimestamp: 1500, MaxTimestamp: 2500,
		Excluded: make([]tree.TransactionID, maxExcludedCount), Included: make([]tree.TransactionID, maxListedCount),
	}
	lastKey := strings.Repeat("k", 4<<10)
	requireCursor(t, encodeCursor(codec.SigningKey{1}, snapshot, lastKey, testDigest), snapshot, lastKey)
}

func TestCursorWithUnorderedTimestampsIsRefused(t *testing.T) {
	for _, snapshot := range []*Snapshot{{Timestamp: 5, StableTimestamp: 6, MaxTimestamp: 6}, {Timestamp: 5, MaxTimestamp: 4}, {Timestamp: 5, MaxTimestamp: 1 << 60}} {
		if _, err := decodeCursor(encodeCursor(codec.SigningKey{1}, snapshot, "k", testDigest), testDigest); !errors.Is(err, failure.ErrInvalidArgument) {
			t.Errorf("snapshot=%+v: err=%v, expected ErrInvalidArgument", snapshot, err)
		}
	}
}
