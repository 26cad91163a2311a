package read

import (
	"context"
	"errors"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

// GetReads returns what the session has read.
func (s *Session) GetReads() (reads []head.Read) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, p := range s.pins {
		reads = append(reads, p.getReads()...)
	}
	return reads
}

// getRanges returns the keys of p's reads in order, without overlaps.
func (p *pin) getRanges() []keyrange.Range { return mergeRanges(p.reads) }

// getReads returns p's reads in key order, without overlaps.
func (p *pin) getReads() (reads []head.Read) {
	for _, keys := range p.getRanges() {
		reads = append(reads, head.Read{Keys: keys, Revision: p.view.Revision})
	}
	for index, id := range p.observed {
		for _, span := range p.observedSpans[index] {
			reads = markObserved(reads, id, span)
		}
	}
	return reads
}

// markObserved cuts reads at the bounds of span, and lists id as observed in the pieces inside it.
//
// After a merge, a head can own the keys of an attempt's other part, which may be written later and in
// another head. The parts have disjoint spans, so validation notices those writes outside span.
func markObserved(reads []head.Read, id tree.TransactionID, span keyrange.Range) []head.Read {
	pieces := make([]head.Read, 0, len(reads)+2)
	for _, read := range reads {
		for _, bounds := range []keyrange.Range{{End: span.Start}, span, {Start: span.End}} {
			piece := read
			if piece.Keys = read.Keys.IntersectRange(bounds); piece.Keys.IsEmpty() {
				continue
			}
			if bounds == span {
				piece.Observed = append(slices.Clip(read.Observed), id)
			}
			pieces = append(pieces, piece)
		}
	}
	return pieces
}

// hasObservedRead reports whether a read of p has returned a write of a committed intent.
// A scan with a limit also looks up the intents beyond its last key.
func (p *pin) hasObservedRead() bool {
	return slices.ContainsFunc(p.observed, func(id tree.TransactionID) bool {
		return slices.ContainsFunc(p.reads, p.view.FindIntent(id).HasWriteIn)
	})
}

// isBusy reports whether p has so many running writers that a second pass would probably fail.
func (p *pin) isBusy() bool {
	return len(p.observed) > 0 && len(p.statuses)-len(p.observed) > 0 && len(p.statuses) > 2
}

// canAnchor reports whether the session can be serialized at the instant of
// anchor's GET: its reads saw no commit after that, and all others ended before.
func (s *Session) canAnchor(anchor *pin) bool {
	return !anchor.hasObservedRead() && !slices.ContainsFunc(s.pins, func(p *pin) bool {
		return p != anchor && p.settledAt > anchor.view.GetReadSequence()
	})
}

// errChanged means that a session's reads may not be the state of one instant.
var errChanged = errors.New("a read is no longer current")

// classifyCheck converts the result of a check to whether it passed.
func classifyCheck(err error) (bool, error) {
	if errors.Is(err, errChanged) {
		return false, nil
	}
	return err == nil, err
}

// ValidateReads reports whether the reads can be returned without a commit: they were
// all current at one instant, and no append can appear below one that they returned.
func (s *Session) ValidateReads(ctx context.Context) (bool, error) {
	return classifyCheck(s.confirmReads(ctx))
}

// confirmReads is ValidateReads that returns errChanged instead of false.
func (s *Session) confirmReads(ctx context.Context) (err error) {
	isAtCut := false
	if s.cut != nil {
		isAtCut, err = classifyCheck(s.checkCut(ctx))
	}
	if err == nil && !isAtCut {
		err = s.runSecondPass(ctx)
	}
	if err != nil {
		return err
	}
	return s.sealAppends(ctx)
}

// runSecondPass reads the heads again, except the last if that was read after all others.
// One GET of one head therefore needs no request. At a cut, a status can be older than its head.
func (s *Session) runSecondPass(ctx context.Context) error {
	if len(s.pins) == 0 {
		return nil
	}
	if s.HasUnconfirmedView() {
		return s.getChecker().checkPins(ctx, s.pins, s.requireAfterReads())
	}
	pins, freshness := s.planSecondPass()
	if s.cut == nil && len(pins) > 0 && s.hasReadOnlyEarlierVersions(ctx) {
		return nil
	}
	return s.getChecker().checkPins(ctx, pins, freshness)
}

// planSecondPass returns the pins to check, and accepts the GETs that follow every commit that the session has seen.
func (s *Session) planSecondPass() ([]*pin, partition.Freshness) {
	if s.cut != nil {
		return s.pins, s.reader.Partitions.RequireFresh()
	}
	if last := len(s.pins) - 1; s.canAnchor(s.pins[last]) {
		return s.pins[:last], s.requireAfterReads()
	}
	return s.pins, s.requireAfterReads()
}

func (s *Session) requireAfterReads() (freshness partition.Freshness) {
	freshness.AcceptsLease, freshness.SharesCalls = s.freshness.AcceptsLease, s.freshness.SharesCalls
	for _, p := range s.pins {
		freshness.Sequence = max(freshness.Sequence, p.settledAt)
	}
	return freshness
}

// AreReadsCurrent reports whether the reads are unchanged in heads that freshness accepts.
func (s *Session) AreReadsCurrent(ctx context.Context, freshness partition.Freshness) (bool, error) {
	return classifyCheck(s.getChecker().checkPins(ctx, s.pins, freshness))
}
