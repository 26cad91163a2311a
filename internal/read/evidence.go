package read

import (
	"context"
	"errors"
	"slices"
	"sort"
	"sync"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// maxSampleCount bounds the retained samples of one head. They cover three round trips.
const maxSampleCount = 3 * policy.MaxRunningRoundCount

// A sparse search retains maxSparseSampleCount samples of one head, and proposes maxSparseAnchorCount anchors per round.
const maxSparseSampleCount, maxSparseAnchorCount = 4, 4

// sample is a revision that was stored before receivedAt, and was current after view.Sequence.
// Both are points in the instance's sequence, which orders its requests and replies without a clock.
type sample struct {
	view       *partition.View
	receivedAt uint64
}

// candidate is an instant between two points of the sequence. If anchor is nil, they are equal.
type candidate struct {
	anchor       *partition.View
	lower, upper uint64
}

// evidence is what one call has learned about some heads, and when.
type evidence struct {
	nodes       tree.Source
	getSequence func() uint64

	// samples has those of each head, oldest first, and headIndexes its index there by start key.
	samples     [][]sample
	headIndexes map[string]int
	sampleCount int
	// allSamples is the result of listSamples, or nil.
	allSamples []sample
	// commits[i] was known to have committed at knownAt[i], which is ascending.
	commits []tree.TransactionID
	knownAt []uint64
	// states has the attempts that are final.
	states map[tree.TransactionID]head.State
	// intents caches selectIntents, which every candidate repeats.
	intents map[*partition.View]map[keyrange.Range][]*head.Intent
	// candidates has the instants that have not been refuted.
	candidates []candidate
	// failedKeys are the keys in one head for which the last candidate has failed.
	failedKeys keyrange.Set
	// isSparse means that the heads are too many to check two instants for each sample. The
	// candidates are then those of proposeInstant, and anchorCount anchors of changed heads since the last of them.
	isSparse    bool
	anchorCount int
}

// minWideSampleCount is the count of samples from which a check of all ranges is too slow for each candidate and reply.
const minWideSampleCount = 256

func (e *evidence) isWide() bool { return e.sampleCount >= minWideSampleCount }

func newEvidence(nodes tree.Source, getSequence func() uint64) evidence {
	return evidence{nodes: nodes, getSequence: getSequence, headIndexes: map[string]int{}, states: map[tree.TransactionID]head.State{}, intents: map[*partition.View]map[keyrange.Range][]*head.Intent{}}
}

// addStatus records a status that was known at sequence, which must not decrease from call to call.
func (e *evidence) addStatus(status *head.Status, sequence uint64) {
	if status.State == head.StatePending || e.isFinal(status.ID) {
		return
	}
	if e.states[status.ID] = status.State; status.State == head.StateCommitted {
		e.commits, e.knownAt = append(e.commits, status.ID), append(e.knownAt, sequence)
	}
}

func (e *evidence) isFinal(id tree.TransactionID) bool { return e.states[id] != head.StatePending }

// addSample records added at sequence. Unless e is sparse, it proposes two instants: one at which that revision was current, and sequence.
func (e *evidence) addSample(added sample, sequence uint64) {
	view := added.view
	sentAt, receivedAt, isKnown := view.Sequence, added.receivedAt, false
	headIndex, hasSamples := e.headIndexes[view.Keys.Start]
	if !hasSamples {
		headIndex, e.samples = len(e.samples), append(e.samples, nil)
		e.headIndexes[view.Keys.Start] = headIndex
	}
	earlier := e.samples[headIndex]
	for _, other := range earlier {
		if other.view.Revision == view.Revision {
			sentAt, receivedAt, isKnown = max(sentAt, other.view.Sequence), min(receivedAt, other.receivedAt), true
		}
	}
	added.receivedAt = receivedAt // One round may replace all samples of a head that has several directory entries.
	if len(earlier) >= maxSampleCount || e.isSparse && len(earlier) >= maxSparseSampleCount {
		delete(e.intents, earlier[0].view)
		earlier, e.sampleCount = slices.Delete(earlier, 0, 1), e.sampleCount-1
	}
	for index := range view.Statuses {
		e.addStatus(&view.Statuses[index], sequence)
	}
	e.samples[headIndex], e.sampleCount, e.allSamples = append(earlier, added), e.sampleCount+1, nil
	switch anchor := (candidate{view, min(sentAt, receivedAt), receivedAt}); {
	case !e.isSparse:
		e.addCandidate(anchor)
		e.addCandidate(candidate{nil, sequence, sequence})
	case hasSamples && !isKnown && e.anchorCount < maxSparseAnchorCount:
		e.anchorCount++
		e.addCandidate(anchor)
	}
}

// listSamples returns a slice that later samples do not change.
func (e *evidence) listSamples() []sample {
	if e.allSamples == nil {
		e.allSamples = slices.Concat(e.samples...)
	}
	return e.allSamples
}

func (e *evidence) hasSample(view *partition.View) bool {
	headIndex, hasSamples := e.headIndexes[view.Keys.Start]
	return hasSamples && slices.ContainsFunc(e.samples[headIndex], func(known sample) bool { return known.view == view })
}

// proposeInstant precedes the requests for a further sample of every head.
func (e *evidence) proposeInstant() {
	if e.isSparse {
		sequence := e.getSequence()
		e.addCandidate(candidate{nil, sequence, sequence})
		e.anchorCount = 0
	}
}

func (e *evidence) addCandidate(added candidate) {
	e.candidates = append(slices.DeleteFunc(e.candidates, func(other candidate) bool {
		return other == added || other.anchor != nil && added.anchor != nil && isSameRevision(other.anchor, added.anchor)
	}), added)
}

// addPredecessors completes c with what precedes instant.
func (e *evidence) addPredecessors(c *cut, instant candidate) {
	c.committed = slices.Clip(e.commits[:sort.Search(len(e.knownAt), func(index int) bool { return e.knownAt[index] > instant.lower })])
	for _, known := range e.listSamples() {
		isAnchor := instant.anchor != nil && isSameRevision(known.view, instant.anchor)
		if isAnchor || known.receivedAt <= instant.lower {
			c.earlier = append(c.earlier, known.view)
		}
		for index := 0; isAnchor && index < len(known.view.Statuses); index++ {
			if status := &known.view.Statuses[index]; status.State == head.StateCommitted {
				c.committed = append(c.committed, status.ID)
			}
		}
	}
}

// listLatestViews returns the samples that have the highest revision of their head.
func (e *evidence) listLatestViews() (views []*partition.View) {
	revisions := map[string]uint64{}
	for _, known := range e.listSamples() {
		revisions[known.view.Keys.Start] = max(revisions[known.view.Keys.Start], known.view.Revision)
	}
	for _, known := range e.listSamples() {
		if known.view.Revision == revisions[known.view.Keys.Start] {
			views = append(views, known.view)
		}
	}
	return views
}

// errTooFewSamples means that later samples may show a cut to be valid.
var errTooFewSamples = errors.New("a head has no sample after the instant")

// selectCut returns the cut of the last candidate from minSequence on that is valid for ranges, or nil. It drops those that are refuted.
func (e *evidence) selectCut(ctx context.Context, ranges keyrange.Set, minSequence uint64) (*cut, error) {
	e.candidates = slices.DeleteFunc(e.candidates, func(instant candidate) bool { return instant.lower < minSequence })
	for index, instant := range slices.Backward(e.candidates) {
		var c *cut
		err := ctx.Err()
		if err == nil && e.isWide() { // Most candidates fail in the same head.
			_, err = e.checkCandidate(ctx, instant, e.failedKeys)
		}
		if err == nil {
			c, err = e.checkCandidate(ctx, instant, ranges)
		}
		if errors.Is(err, errChanged) {
			e.candidates = slices.Delete(e.candidates, index, index+1)
		} else if !errors.Is(err, errTooFewSamples) {
			return c, err
		}
	}
	return nil, nil
}

// checkCandidate is checkCut for the ranges, before any session has read them.
func (e *evidence) checkCandidate(ctx context.Context, instant candidate, ranges keyrange.Set) (*cut, error) {
	c := &cut{anchor: instant.anchor, sequence: instant.upper, samples: e.listSamples()}
	segments, found := c.findSegments(ranges)
	if !found {
		if count := len(segments); count > 0 {
			ranges = ranges.IntersectRange(keyrange.Range{Start: segments[count-1].Keys.End})
		}
		e.failedKeys = keyrange.Set{keyrange.ForKey(ranges[0].Start)}
		return nil, errTooFewSamples
	}
	e.addPredecessors(c, instant)
	for _, segment := range segments {
		for _, in := range e.selectIntents(segment) {
			if err := e.checkIntent(ctx, c, in.Attempt); err != nil {
				e.failedKeys = keyrange.Set{segment.Keys}
				return nil, err
			}
		}
	}
	var firstFailure sync.Once
	err := background.RunParallel(ctx, len(segments), func(ctx context.Context, index int) error {
		err := c.checkVersions(ctx, e.nodes, segments[index].View, segments[index].Keys)
		if err != nil {
			firstFailure.Do(func() { e.failedKeys = keyrange.Set{segments[index].Keys} })
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return c, nil
}

func (e *evidence) selectIntents(segment partition.Segment) []*head.Intent {
	intents, found := e.intents[segment.View][segment.Keys]
	if !found {
		if intents = selectIntents(segment.View, segment.Keys); e.intents[segment.View] == nil {
			e.intents[segment.View] = map[keyrange.Range][]*head.Intent{}
		}
		e.intents[segment.View][segment.Keys] = intents
	}
	return intents
}

// checkIntent returns nil if the samples show whether attempt had committed at c.
func (e *evidence) checkIntent(ctx context.Context, c *cut, attempt head.Attempt) error {
	if e.states[attempt.ID] == head.StateAborted || c.checkCommit(attempt) == nil {
		return nil
	}
	view := c.findStatusView(attempt)
	if view == nil && e.isFinal(attempt.ID) {
		return errChanged
	} else if view == nil {
		return errTooFewSamples
	}
	status, err := view.GetStatus(ctx, e.nodes, attempt)
	if errors.Is(err, failure.ErrReclaimed) {
		return errChanged
	}
	if status.State == head.StateCommitted {
		e.addStatus(&status, e.getSequence()) // It may be in the history tree only.
		return errChanged
	}
	return err
}
