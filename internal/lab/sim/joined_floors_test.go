package sim

import (
	"testing"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// A split stores the state of its child in a link of the parent, before the child has an object.
func TestJoinedFloorIsFoundInUncreatedHead(t *testing.T) {
	const floorTimestamp = 100
	floors := head.HistoryFloors{{Keys: keyrange.Range{Start: "ka", End: "kp"}, Pattern: keyrange.Pattern{Offset: 3}, Timestamp: floorTimestamp, Removal: head.RemovalJoined}}
	parent, child := head.NewHead(keyrange.Range{End: "km"}), head.NewHead(keyrange.Range{Start: "km"})
	parent.RaiseHistoryFloors(floors)
	child.RaiseHistoryFloors(floors)
	parent.Links = []head.Link{{Start: child.Keys.Start, InitialState: string(head.EncodeHead(child))}}
	s := &simulation{store: memstore.NewStore()}
	if _, err := s.store.PutObject(t.Context(), "db/heads/parent", head.EncodeHead(parent), objectstore.NoETag); err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		prefix    string
		timestamp uint64
		expected  bool
	}{
		{"kb", floorTimestamp - 1, true},
		{"kn", floorTimestamp - 1, true},
		{"kn", floorTimestamp, false},
		{"kq", floorTimestamp - 1, false},
	} {
		if actual := s.hasJoinedFloor(keyrange.ForPrefix(test.prefix), test.timestamp); actual != test.expected {
			t.Errorf("hasJoinedFloor(prefix %q, timestamp %d) = %t, expected %t", test.prefix, test.timestamp, actual, test.expected)
		}
	}
}
