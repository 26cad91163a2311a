package head

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

func TestReadLeaseIsStoredOnlyIfValid(t *testing.T) {
	for _, test := range []struct {
		formatVersion int
		duration      time.Duration
		isValid       bool
	}{{3, time.Second, true}, {2, time.Second, false}, {3, 0, false}, {3, time.Hour, false}} {
		h := NewHead(keyrange.Range{Start: "a"})
		h.FormatVersion, h.Lease = test.formatVersion, ReadLease{Holder: 1, ID: 2, Duration: test.duration, IsRevoked: true}
		if decoded, _, err := DecodeHead("a", EncodeHead(h)); (err == nil) != test.isValid || test.isValid && (decoded.Lease != h.Lease || !decoded.IsActive()) {
			t.Errorf("%+v: decoded=%+v err=%v", test, decoded, err)
		}
	}
}

// A new field of Head fails this test until someone decides whether its change invalidates read leases.
func TestListChangedKeysClassifiesEachField(t *testing.T) {
	all, key := keyrange.Set{{}}, keyrange.NewKeySet("k")
	intent := Intent{Owner: Owner{Attempt: Attempt{ID: tree.TransactionID{1}, PrimaryKey: "p"}}, Writes: []TentativeWrite{{Key: "k"}}}
	changes := map[string]struct {
		change   func(*Head)
		expected keyrange.Set
	}{
		"Keys":                {func(h *Head) { h.Keys.End = "z" }, all},
		"Phase":               {func(h *Head) { h.Phase = PhaseFrozen }, all},
		"Fences":              {func(h *Head) { h.Fences = []Fence{{Prefix: "f"}} }, all},
		"HistoryFloors":       {func(h *Head) { h.HistoryFloors = make(HistoryFloors, 1) }, all},
		"RangeDeletions":      {func(h *Head) { h.RangeDeletions = make(RangeDeletions, 1) }, all},
		"Purges":              {func(h *Head) { h.Purges = make([]Purge, 1) }, all},
		"PurgeClocks":         {func(h *Head) { h.PurgeClocks = PurgeClocks{{Clock: 1}} }, all},
		"MaxPurgedTimestamp":  {func(h *Head) { h.MaxPurgedTimestamp++ }, all},
		"MaxExpiredTimestamp": {func(h *Head) { h.MaxExpiredTimestamp++ }, all},
		"Live":                {func(h *Head) { h.Live[0].Timestamp++ }, key},
		"History":             {func(h *Head) { h.History = []tree.Entry{MakeHistoryEntry(h.Live[0])} }, key},
		"Intents":             {func(h *Head) { h.Intents = nil }, key},
		"Statuses":            {func(h *Head) { h.setStatus(Status{Attempt: intent.Attempt, State: StateCommitted}) }, key},
		"TreeVersion":         {func(h *Head) { h.TreeVersion, h.Live = 1, nil }, nil},
	}
	// These change only with one of the above, or an earlier value is as good for a read of the present.
	ignored := []string{
		"Contents", "FormatVersion", "OriginalEnd", "Parent", "Links", "Absorber", "Retirement", "HasAbsorbed", "HasFrozenNeighbor", "IsCopied", "MergeBoundaries",
		"Revision", "LowWatermark", "Clock", "MaxCommitTimestamp", "MaxWallTime", "LiveRoot", "HistoryRoot", "FlushedStatusBound", "SweptRevision", "LegacyRevision",
		"Load", "Checkpoints", "Results", "Garbage", "CopiedSequences", "Lease", "index",
	}
	for _, field := range reflect.VisibleFields(reflect.TypeFor[Head]()) {
		if _, isTested := changes[field.Name]; !isTested && !slices.Contains(ignored, field.Name) {
			t.Errorf("field %s is not classified", field.Name)
		}
	}
	base := NewHead(keyrange.Range{Start: "a"})
	base.Live, base.Intents = []tree.Entry{{Key: "k", Timestamp: 1}}, []Intent{intent}
	for name, test := range changes {
		next := base.MakeNextRevision()
		if test.change(next); !slices.Equal(next.ListChangedKeys(base), test.expected) {
			t.Errorf("field %s: changed keys are %q, expected %q", name, next.ListChangedKeys(base), test.expected)
		}
	}
}
