package head

import (
	"reflect"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// readLeaseFlag is set in the phase byte of a head that ends with a ReadLease.
const readLeaseFlag = 1 << (phaseBitCount - 1)

// ReadLease permits Holder to answer strong reads from memory. The zero value means that the head has none. It needs format 3.
type ReadLease struct {
	// Holder is a member ID. ID is random, and only one PUT ever adds it to a head.
	Holder, ID uint64
	// Duration is for how long after its start a store request that returns the lease renews it.
	Duration time.Duration
	// IsRevoked means that no store request renews the lease any more.
	IsRevoked bool
}

func putReadLease(e *codec.Encoder, lease ReadLease) {
	e.PutUint(lease.Holder)
	e.PutUint(lease.ID)
	e.PutInt(int64(lease.Duration))
	e.PutBool(lease.IsRevoked)
}

func (h *Head) getReadLease(d *codec.Decoder) {
	h.Lease = ReadLease{d.GetUint(), d.GetUint(), time.Duration(d.GetInt()), d.GetBool()}
	if !h.HasFormat(codec.Format3) || h.Lease.ID == 0 || h.Lease.Duration <= 0 || h.Lease.Duration > config.MaxReadLeaseDuration {
		d.RecordError("invalid read lease")
	}
}

// ListChangedKeys returns keys outside which a read of the present has the same result in base and in h, its next revision.
func (h *Head) ListChangedKeys(base *Head) keyrange.Set {
	if h.changesAllKeys(base) {
		return keyrange.Set{{}}
	}
	live, history := listAddedKeys(h.Live, base.Live), listAddedKeys(h.History, base.History)
	if h.TreeVersion == base.TreeVersion { // Otherwise the entries have moved into the trees.
		live = append(live, listAddedKeys(base.Live, h.Live)...)
	}
	for _, historyKey := range history {
		if key, isVersion := ParseHistoryKey(historyKey); isVersion {
			live = append(live, key)
		}
	}
	return keyrange.NewSet(append(h.listChangedWrites(base), keyrange.NewKeySet(live...)...)...)
}

func (h *Head) changesAllKeys(base *Head) bool {
	mayCompact := h.TreeVersion != base.TreeVersion && base.NeedsCompaction()
	return mayCompact || h.Keys != base.Keys || h.Phase != base.Phase || !slices.Equal(h.Fences, base.Fences) ||
		!slices.Equal(h.PurgeClocks, base.PurgeClocks) || h.MaxPurgedTimestamp != base.MaxPurgedTimestamp || h.MaxExpiredTimestamp != base.MaxExpiredTimestamp ||
		!areEqualLists(h.Purges, base.Purges) || !areEqualLists(h.RangeDeletions, base.RangeDeletions) || !areEqualLists(h.HistoryFloors, base.HistoryFloors)
}

func areEqualLists[List ~[]Element, Element any](first, second List) bool {
	return len(first)+len(second) == 0 || reflect.DeepEqual(first, second)
}

// listChangedWrites returns the keys of the intents that differ between base and h, or whose stored statuses do.
func (h *Head) listChangedWrites(base *Head) (changed []keyrange.Range) {
	earlier := make(map[tree.TransactionID]*Intent, len(base.Intents))
	for index := range base.Intents {
		earlier[base.Intents[index].ID] = &base.Intents[index]
	}
	for index := range h.Intents {
		in := &h.Intents[index]
		hasSameStatus := !h.Keys.ContainsKey(in.PrimaryKey) || reflect.DeepEqual(h.findStatus(in.Attempt), base.findStatus(in.Attempt))
		if hasSameStatus && reflect.DeepEqual(in, earlier[in.ID]) {
			delete(earlier, in.ID)
		} else {
			changed = in.appendWrittenKeys(changed)
		}
	}
	for _, in := range earlier {
		changed = in.appendWrittenKeys(changed)
	}
	return changed
}

func (in *Intent) appendWrittenKeys(ranges []keyrange.Range) []keyrange.Range {
	for index := range in.Writes {
		write := &in.Writes[index]
		if ranges = append(ranges, write.getSpan()); write.IsAppend {
			ranges = append(ranges, keyrange.ForPrefix(write.getRoutingKey()))
		}
	}
	return ranges
}

// listAddedKeys returns the keys of the entries of current that base lacks.
func listAddedKeys(current, base []tree.Entry) (keys []string) {
	for index := range current {
		for len(base) > 0 && base[0].Key < current[index].Key {
			base = base[1:]
		}
		if len(base) == 0 || base[0] != current[index] {
			keys = append(keys, current[index].Key)
		}
	}
	return keys
}
