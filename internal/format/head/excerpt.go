package head

import (
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// Extent says which part of a head a caller is about to use.
type Extent struct {
	// Keys selects the intents, and with Count the versions.
	Keys keyrange.Range
	// Count is how many entries of a scan of Keys the caller will probably read. It may be 0.
	Count   int
	Reverse bool
	// HasHistory means that the caller scans the history of Keys too.
	HasHistory bool
	// Attempt, if set, adds its status and its intent.
	Attempt Attempt
	// BatchKeys, which may include Keys.Start, adds their versions and the intents between them.
	BatchKeys KeyList
	// HasReadLocks adds the intents that only lock Keys for reading. They block only writers, and a key can have thousands.
	HasReadLocks bool
}

// GetSpan returns the smallest range with e.Keys and e.BatchKeys.
func (e *Extent) GetSpan() keyrange.Range {
	span := e.Keys
	for _, key := range e.BatchKeys.DecodeKeys() {
		span = span.ExtendRange(keyrange.ForKey(key))
	}
	return span
}

// NeedsCompleteHead reports whether e asks for statuses or locks that a Slice may lack.
func (e *Extent) NeedsCompleteHead() bool {
	return e.Attempt != Attempt{} || e.HasReadLocks || e.Keys == keyrange.Range{}
}

// KeyList is an encoded list of keys. Unlike a slice, it is comparable.
type KeyList string

// EncodeKeys returns the KeyList of keys.
func EncodeKeys(keys []string) KeyList {
	var e codec.Encoder
	codec.PutList(&e, keys, (*codec.Encoder).PutString)
	return KeyList(e.Bytes)
}

// DecodeKeys returns the keys of l, or arbitrary ones if it is malformed.
func (l KeyList) DecodeKeys() []string {
	if l == "" {
		return nil
	}
	return codec.GetList(codec.TakeBytes([]byte(l)), (*codec.Decoder).GetString)
}

// NewExtent returns the Extent of the intents in keys and, for a single key, of its version.
func NewExtent(keys keyrange.Range) Extent {
	if keys.IsSingleKey() {
		return Extent{Keys: keys, Count: 1}
	}
	return Extent{Keys: keys}
}

// Excerpt marks a Head that is a part of a revision, and says which part. No request can be applied to it.
//
// It has every version, but in its roots: Live and History are empty. It has the
// statuses of its own intents, and no results. It has Links unless it owns all keys of its Extent.
type Excerpt struct {
	// IntentKeys is a range in which no omitted intent writes.
	IntentKeys keyrange.Range
	// Attempt is that of the Extent.
	Attempt Attempt
	// HasAllStatuses is set for an Extent of all keys.
	HasAllStatuses bool
}

// HasIntentsIn reports whether h has every intent of its revision that writes in keys.
func (h *Head) HasIntentsIn(keys keyrange.Range) bool {
	return h.Excerpt == nil || h.Excerpt.IntentKeys.ContainsRange(keys)
}

// HasStatusOf reports whether h has the status of attempt if its revision does.
func (h *Head) HasStatusOf(attempt Attempt) bool {
	if h.Excerpt == nil || h.Excerpt.Attempt == attempt || h.Excerpt.HasAllStatuses {
		return true
	}
	in := h.FindIntent(attempt.ID)
	return in != nil && in.Attempt == attempt
}

// OmittedState replaces a Link's InitialState in an excerpt. Each reader of a splitting head would otherwise get a whole head.
const OmittedState = "\x00"

// MakeExcerpt returns the excerpt for extent of a complete head, or of a Slice that can answer it. The caller sets its roots.
func (h *Head) MakeExcerpt(extent *Extent) *Head {
	part := *h
	part.Excerpt = &Excerpt{Attempt: extent.Attempt, HasAllStatuses: extent.Keys == keyrange.Range{}}
	part.Live, part.History, part.LiveRoot, part.HistoryRoot = nil, nil, nil, nil
	part.Intents, part.Statuses, part.Results, part.Garbage, part.Checkpoints, part.Load.Separators, part.Load.LegacySamples = nil, nil, nil, nil, nil, nil, nil
	part.Purges = nil
	part.FlushedStatusBound = max(h.FlushedStatusBound, h.LowWatermark) // The buffered commit records move into the root.
	if part.Links = nil; !h.Keys.ContainsRange(extent.Keys) {
		for _, link := range h.Links {
			if link.InitialState != "" {
				link.InitialState = OmittedState
			}
			part.Links = append(part.Links, link)
		}
	}
	span := extent.GetSpan()
	if h.Excerpt != nil {
		part.Excerpt.IntentKeys = h.Excerpt.IntentKeys
	}
	for index := range h.Intents {
		if in := &h.Intents[index]; in.ID == extent.Attempt.ID || in.touchesRange(span, extent.HasReadLocks || span == keyrange.Range{}) {
			part.Intents = append(part.Intents, *in)
		} else {
			part.Excerpt.omitIntent(in, span)
		}
	}
	switch {
	case part.Excerpt.HasAllStatuses:
		part.Statuses = h.Statuses
	case len(part.Intents) > 0:
		for index := range h.Statuses {
			if status := &h.Statuses[index]; part.HasStatusOf(status.Attempt) {
				part.Statuses = append(part.Statuses, *status)
			}
		}
	case extent.Attempt != Attempt{}:
		if status := h.findStatus(extent.Attempt); status != nil {
			part.Statuses = []Status{*status}
		}
	}
	return &part
}

func (in *Intent) touchesRange(keys keyrange.Range, countsReadLocks bool) bool {
	return slices.ContainsFunc(in.Writes, func(w TentativeWrite) bool {
		return w.overlapsRange(keys, 0) || w.IsAppend && keys.OverlapsRange(keyrange.ForPrefix(w.getRoutingKey()))
	}) ||
		slices.ContainsFunc(in.Locks, func(lock Lock) bool {
			return (countsReadLocks || lock.IsExclusive || lock.IsAdvisory) && lock.Keys.OverlapsRange(keys)
		})
}

// omitIntent shrinks IntentKeys, which contains keys, to exclude the writes of in.
func (e *Excerpt) omitIntent(in *Intent, keys keyrange.Range) {
	for index := range in.Writes {
		switch write := &in.Writes[index]; {
		case write.getRoutingKey() > keys.Start:
			e.IntentKeys = e.IntentKeys.IntersectRange(keyrange.Range{End: write.getRoutingKey()})
		case write.End != "":
			e.IntentKeys.Start = max(e.IntentKeys.Start, write.End)
		case write.IsAppend:
			e.IntentKeys.Start = max(e.IntentKeys.Start, getAppendRange(write.Key, 0).End)
		case write.Key >= e.IntentKeys.Start:
			e.IntentKeys.Start = keyrange.ForKey(write.Key).End
		}
	}
}
