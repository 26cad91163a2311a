package head

import (
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// maxWholeIntentSize is the size above which an intent is large. A partial view has only the part of a large intent that
// its extent selects. Every reader and writer of one of its keys would otherwise receive megabytes.
const maxWholeIntentSize = 32 << 10

func (in *Intent) isLarge() bool { return in.GetSize() > maxWholeIntentSize }

// getLargeIntentKeys returns the keys of a large intent that a partial view for e has. selected is e.getSelectedKeys().
func (e *Extent) getLargeIntentKeys(selected keyrange.Set) keyrange.Set {
	if e.LargeIntentKeys != nil {
		return *e.LargeIntentKeys
	}
	return selected
}

// getSelectedKeys returns the keys whose intents a partial view for e has.
func (e *Extent) getSelectedKeys() keyrange.Set {
	r := e.Request
	if r == nil || r.Kind != KindCommit && r.Kind != KindPrewrite || r.Span != e.Keys || e.Count > 0 {
		return keyrange.Set{e.GetSpan()}
	}
	ranges := append(r.getKeys(), keyrange.ForKey(r.RoutingKey))
	for _, lock := range r.Locks {
		ranges = append(ranges, lock.Keys)
	}
	return keyrange.NewSet(ranges...)
}

// GetLargeIntentSize returns the bytes of large intents in the partial view of h for extent.
func (h *Contents) GetLargeIntentSize(extent *Extent) (size int) {
	if len(h.Intents) == 0 || h.index != nil && !h.index.mayHaveLargeIntent {
		return 0
	}
	selected := extent.getSelectedKeys()
	for index := range h.Intents {
		if in := &h.Intents[index]; in.isLarge() && extent.selectsIntent(in, selected) {
			trimmed := new(PartialView).trimIntent(*in, extent.getLargeIntentKeys(selected))
			size += trimmed.GetSize()
		}
	}
	return size
}

// trimIntent returns in with the writes and locks that touch selected, and shrinks IntentKeys around the first of those ranges.
// It also keeps two writes and one lock of each kind, because callers ask whether an intent has writes, a single write or an advisory lock.
func (v *PartialView) trimIntent(in Intent, selected keyrange.Set) Intent {
	const retainedWriteCount = 2
	writes, locks := in.Writes, in.Locks
	in.Writes, in.Locks = nil, nil
	for index := range writes {
		if write := &writes[index]; index < retainedWriteCount || write.touchesKeys(selected) {
			in.Writes = append(in.Writes, *write)
		} else {
			v.omitWrite(write, selected[0])
		}
	}
	for _, lock := range locks {
		if selected.OverlapsRange(lock.Keys) || !slices.ContainsFunc(in.Locks, func(kept Lock) bool { return kept.IsAdvisory == lock.IsAdvisory }) {
			in.Locks = append(in.Locks, lock)
		}
	}
	return in
}

func (w *TentativeWrite) touchesKeys(keys keyrange.Set) bool {
	if w.IsAppend || w.End != "" {
		return slices.ContainsFunc(keys, w.touchesRange)
	}
	return keys.ContainsKey(w.Key)
}
