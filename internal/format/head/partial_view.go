package head

import (
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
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
	// Request, if set, is the request that the view answers. It is not sent. A Commit or Prewrite
	// whose Span is Keys selects only the intents on its own keys.
	Request *Request
	// LargeIntentKeys, if set, replaces Keys as the part of a large intent that the view has. It is not sent.
	LargeIntentKeys *keyrange.Set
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

// PartialView is the part of a revision that an Extent selects. It is never stored.
//
// It has every version, but in its roots: Live and History are empty. It has the
// statuses of its own intents. It has Links unless it owns all keys of its Extent.
type PartialView struct {
	Contents
	// IntentKeys is a range without omitted writes. A large intent may lack its writes and locks outside the Extent.
	IntentKeys keyrange.Range
	// OtherIntentKeys has further such ranges. Only the reply to a barrier sets it, and PutPartialView omits it.
	OtherIntentKeys keyrange.Set
	// Attempt is that of the Extent.
	Attempt Attempt
	// HasAllStatuses is set for an Extent of all keys.
	HasAllStatuses bool
}

// HasIntentsIn reports whether v has every intent of its revision that writes in keys.
func (v *PartialView) HasIntentsIn(keys keyrange.Range) bool {
	return v.IntentKeys.ContainsRange(keys) || slices.ContainsFunc(v.OtherIntentKeys, func(other keyrange.Range) bool { return other.ContainsRange(keys) })
}

// HasStatusOf reports whether v has the status of attempt if its revision does.
func (v *PartialView) HasStatusOf(attempt Attempt) bool {
	if v.Attempt == attempt || v.HasAllStatuses {
		return true
	}
	in := v.FindIntent(attempt.ID)
	return in != nil && in.Attempt == attempt
}

// GetStatus is Contents.GetStatus that declines an attempt whose status v may lack.
func (v *PartialView) GetStatus(ctx context.Context, source tree.Source, attempt Attempt) (Status, error) {
	if !v.HasStatusOf(attempt) {
		return Status{}, failure.ErrNotInPartialView
	}
	return v.Contents.GetStatus(ctx, source, attempt)
}

// PutPartialView appends v.
func PutPartialView(e *codec.Encoder, v *PartialView) {
	PutHead(e, &Head{Contents: v.Contents})
	e.PutRange(v.IntentKeys)
	PutAttempt(e, v.Attempt)
	e.PutBool(v.HasAllStatuses)
}

// GetPartialView reads what PutPartialView wrote for the head that starts at start.
func GetPartialView(d *codec.Decoder, start string) *PartialView {
	var h Head
	h.decodeFields(d, start)
	return &PartialView{h.Contents, d.GetRange(), nil, GetAttempt(d), d.GetBool()}
}

// OmittedState replaces a Link's InitialState in a partial view. Each reader of a splitting head would otherwise get a whole head.
const OmittedState = "\x00"

// MakePartialView returns the partial view for an extent that s can answer. The caller sets its roots.
func (s *Slice) MakePartialView(extent *Extent) *PartialView {
	h := &s.Contents
	part := PartialView{*h, s.IntentKeys, nil, extent.Attempt, extent.Keys == keyrange.Range{}}
	part.Live, part.History, part.LiveRoot, part.HistoryRoot = nil, nil, nil, nil
	part.Intents, part.Statuses, part.Load.Separators, part.Load.LegacySamples = nil, nil, nil, nil
	part.FlushedStatusBound = max(h.FlushedStatusBound, h.LowWatermark) // The buffered commit records move into the root.
	if part.Links = nil; !h.Keys.ContainsRange(extent.Keys) {
		for _, link := range h.Links {
			if link.InitialState != "" {
				link.InitialState = OmittedState
			}
			part.Links = append(part.Links, link)
		}
	}
	if len(h.Intents) > 0 {
		part.addIntents(h.Intents, extent)
	}
	if part.HasAllStatuses {
		part.Statuses = h.Statuses
		return &part
	}
	addStatus := func(attempt Attempt) {
		if status := h.findStatus(attempt); status != nil {
			part.Statuses = append(part.Statuses, *status)
		}
	}
	if extent.Attempt != (Attempt{}) {
		addStatus(extent.Attempt)
	}
	for index := range part.Intents {
		if attempt := part.Intents[index].Attempt; attempt != extent.Attempt {
			addStatus(attempt)
		}
	}
	return &part
}

// minSkippedIntentCount is the count of intents from which a partial view does not search for the nearest omitted writes.
const minSkippedIntentCount = 64

// addIntents adds those of intents that extent selects, and shrinks IntentKeys around the first selected range.
func (v *PartialView) addIntents(intents []Intent, extent *Extent) {
	var probes keyProbes
	selected := extent.getSelectedKeys()
	if len(intents) >= minSkippedIntentCount {
		if probes = appendRangeProbes(make(keyProbes, 0, maxFilteredKeyCount), selected); probes != nil {
			v.IntentKeys = v.IntentKeys.IntersectRange(selected[0])
		}
	}
	for index := range intents {
		switch in := &intents[index]; {
		case in.keys.excludesKeys(probes) && in.ID != extent.Attempt.ID:
		case !extent.selectsIntent(in, selected):
			v.omitIntent(in, selected[0])
		case in.isLarge():
			v.Intents = append(v.Intents, v.trimIntent(*in, extent.getLargeIntentKeys(selected)))
		default:
			v.Intents = append(v.Intents, *in)
		}
	}
}

// selectsIntent reports whether a partial view for e has in. selected is e.getSelectedKeys().
func (e *Extent) selectsIntent(in *Intent, selected keyrange.Set) bool {
	if in.ID == e.Attempt.ID {
		return true
	}
	for index := range in.Writes {
		if in.Writes[index].touchesKeys(selected) {
			return true
		}
	}
	countsReadLocks := e.HasReadLocks || selected[0] == keyrange.Range{}
	return slices.ContainsFunc(in.Locks, func(lock Lock) bool {
		return (countsReadLocks || lock.IsExclusive || lock.IsAdvisory) && selected.OverlapsRange(lock.Keys)
	})
}

func (w *TentativeWrite) touchesRange(keys keyrange.Range) bool {
	return w.overlapsRange(keys, 0) || w.IsAppend && keys.OverlapsRange(keyrange.ForPrefix(w.getRoutingKey()))
}

// omitIntent shrinks IntentKeys, which contains keys, to exclude the writes of in.
func (v *PartialView) omitIntent(in *Intent, keys keyrange.Range) {
	for index := range in.Writes {
		v.omitWrite(&in.Writes[index], keys)
	}
}

// omitWrite is omitIntent for one write that does not touch keys.
func (v *PartialView) omitWrite(write *TentativeWrite, keys keyrange.Range) {
	switch {
	case write.getRoutingKey() > keys.Start:
		v.IntentKeys = v.IntentKeys.IntersectRange(keyrange.Range{End: write.getRoutingKey()})
	case write.End != "":
		v.IntentKeys.Start = max(v.IntentKeys.Start, write.End)
	case write.IsAppend:
		v.IntentKeys.Start = max(v.IntentKeys.Start, getAppendRange(write.Key, 0).End)
	case write.Key >= v.IntentKeys.Start:
		v.IntentKeys.Start = keyrange.ForKey(write.Key).End
	}
}
