package head

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// CreditUnit is the resolution of Window.Credit.
const CreditUnit = 100 * time.Millisecond

// DemandUnitSize is the bytes of writes that use the same share of a head's flush throughput as one request does of its owner's CPU time.
const DemandUnitSize = 3 << 10

// Window is the part of Load from which package layout decides about splits and merges.
type Window struct {
	// RequestCount counts the Prewrites and Commits since StartedAt, without those whose attempts have aborted.
	// In an owned head, a request counts once for each DemandUnitSize bytes of its writes, and at least once.
	StartedAt, RequestCount uint64
	// InsertCount is how many of them insert or append, and delete nothing.
	InsertCount uint64
	// ReaderCount is how many read keys outside the span of their writes. ReadPrefixSize
	// is the length of the prefix that all keys of the last such request share.
	ReaderCount, ReadPrefixSize uint64
	// SampleRevision is the revision at StartedAt.
	SampleRevision uint64
	// Credit is the time for which a high rate must last before the next step toward a split.
	Credit time.Duration
	// Generation counts the splits, and the proposals that failed, since the rate was last low.
	Generation uint64
	// Separators is a proposed split. It is due if there is no Credit. It is never modified in place.
	Separators []string
	// LegacySamples has the spans of requests that version 0.1 or 0.2 stored instead of Separators. The next revision drops them.
	LegacySamples []keyrange.Range
}

// GetDueSeparators returns the ascending separators at which the next maintenance splits h, if any.
func (h *Contents) GetDueSeparators() []string {
	if h.Load.Credit > 0 {
		return nil
	}
	return h.Load.Separators
}

// getDemand returns the count of the request in which owner writes size bytes. The transaction's ID rounds it without a bias.
func (l *Load) getDemand(owner *Owner, size int) uint64 {
	if l.OwnerScore == 0 {
		return 1
	}
	return max((uint64(size)+xxhash.Sum64(owner.ID[:])%DemandUnitSize)/DemandUnitSize, 1)
}

func (l *Load) countRequest(r *Request) {
	w, demand := &l.Window, l.getDemand(&r.Owner, getWritesSize(r.Writes))
	w.RequestCount += demand
	if (r.hasOperation(OperationInsert) || r.hasOperation(OperationAppend)) && !r.hasOperation(OperationDelete) {
		w.InsertCount += demand
	}
	if len(r.Writes) == 0 || len(r.Reads) == 0 {
		return
	}
	written := keyrange.ForKey(r.Writes[0].Key)
	for index := range r.Writes {
		written = written.ExtendRange(keyrange.ForPrefix(r.Writes[index].Key))
	}
	if slices.ContainsFunc(r.Reads, func(read Read) bool { return !written.ContainsRange(read.Keys) }) {
		size := 0
		for size < min(len(r.Span.Start), len(r.Span.End)) && r.Span.Start[size] == r.Span.End[size] {
			size++
		}
		w.ReaderCount, w.ReadPrefixSize = w.ReaderCount+demand, uint64(size)
	}
}

// discountRequest takes back the count of the Prewrite that placed aborted.
func (l *Load) discountRequest(aborted *Intent) {
	if len(aborted.Writes) > 0 {
		l.RequestCount -= min(l.getDemand(&aborted.Owner, aborted.GetSize()-getLocksSize(aborted.Locks)), l.RequestCount)
	}
}

func (r *Request) hasOperation(operation Operation) bool {
	return slices.ContainsFunc(r.Writes, func(write Write) bool { return write.Operation == operation })
}

// storedWindow has the stored form of the fields of a Window that are not plain numbers.
type storedWindow struct{ counts, credit uint64 }

const (
	countBitCount = 24
	maxCount      = 1<<countBitCount - 1
)

func (w *Window) packFields() storedWindow {
	return storedWindow{
		min(w.InsertCount, maxCount) | min(w.ReaderCount, maxCount)<<countBitCount | w.ReadPrefixSize<<(2*countBitCount), uint64(w.Credit / CreditUnit),
	}
}

func (w *Window) unpackFields(stored storedWindow) {
	w.InsertCount, w.ReaderCount, w.ReadPrefixSize = stored.counts&maxCount, stored.counts>>countBitCount&maxCount, stored.counts>>(2*countBitCount)
	w.Credit = time.Duration(min(stored.credit, maxCount)) * CreditUnit
}

// putKeys stores each separator as an empty range.
func (w *Window) putKeys(e *codec.Encoder) {
	ranges := slices.Clip(w.LegacySamples)
	for _, separator := range w.Separators {
		ranges = append(ranges, keyrange.Range{Start: separator, End: separator})
	}
	codec.PutList(e, ranges, (*codec.Encoder).PutRange)
}

// getKeys reads what putKeys wrote. A list that is not a valid split of keys is from one of those versions.
func (w *Window) getKeys(d *codec.Decoder, keys keyrange.Range) {
	ranges, previous := codec.GetList(d, (*codec.Decoder).GetRange), keys.Start
	for _, stored := range ranges {
		if stored.Start != stored.End || stored.Start <= previous || !keys.ContainsKey(stored.Start) || !IsValidSeparator(stored.Start) {
			w.Separators, w.LegacySamples = nil, ranges
			return
		}
		previous, w.Separators = stored.Start, append(w.Separators, stored.Start)
	}
}
