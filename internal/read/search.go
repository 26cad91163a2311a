package read

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// cutSearch finds the cuts of one call. It samples the heads of ranges, and the status objects of their intents, until
// the samples show the state of one instant. Its steps go from the cheapest for the writers to the most expensive:
//
//  1. Rounds of samples, one after the other.
//  2. Barriers at the owners.
//  3. Overlapping rounds, which bound the time of each commit more narrowly.
//  4. Stored barriers, beside further rounds.
//
// A sparse search has only sequential rounds, and checks its candidates at the end of each.
//
// Only the goroutine of the call uses its fields, apart from the channels and queuedSampleCount.
type cutSearch struct {
	reader  Reader
	options Options
	ranges  keyrange.Set
	// extents adds the keys whose intents a sample must have in order to serve the scans of ranges.
	extents keyrange.Set
	evidence
	// minSequence is the earliest instant that the call accepts.
	minSequence uint64
	// isContended skips the first step.
	isContended bool
	barriers    barriers

	replies                       chan sampleReply
	closed                        chan struct{}
	roundCount, runningRoundCount int
	// queuedSampleCount counts the samples that are being sent to replies.
	queuedSampleCount atomic.Int64
}

// sampleReply is a sample or, if that has no view, the end of round.
type sampleReply struct {
	sample
	round int
	err   error
}

// target is a head that a search samples.
type target struct {
	start string
	// keys is its part of the ranges.
	keys keyrange.Set
	// statusKeys has the primary keys in it of attempts that are not known to be final, and have intents in other heads.
	statusKeys []string
}

// newCutSearch returns a search for the ranges that first has read.
func (r Reader) newCutSearch(ctx context.Context, first *Session, options Options) *cutSearch {
	q := &cutSearch{reader: r, options: options, minSequence: first.pins[0].loadedAt, replies: make(chan sampleReply), closed: make(chan struct{})}
	q.evidence, q.isContended, q.barriers = newEvidence(r.Partitions.Objects, r.Partitions.GetSequence), first.countChangingHeads() > 1, r.newBarriers()
	q.isSparse = len(first.pinIndex) > r.Settings.MaxDenseCutHeadCount
	q.barriers.hasMaxTimeout = q.isSparse
	q.addSession(ctx, first)
	return q
}

// addSession adds what s has read to the ranges and the evidence.
func (q *cutSearch) addSession(ctx context.Context, s *Session) {
	sequence := q.reader.Partitions.GetSequence()
	for _, p := range s.pins {
		q.ranges, q.extents = append(q.ranges, p.reads...), append(append(q.extents, p.reads...), p.scans...)
		for _, known := range append(p.statusObjects, sample{p.view, p.loadedAt}) {
			q.addSample(known, sequence)
		}
		for index := range p.view.Intents {
			q.addStatus(new(p.statuses[p.view.Intents[index].ID]), sequence)
		}
	}
	q.ranges, q.extents = keyrange.NewSet(q.ranges...), keyrange.NewSet(q.extents...)
	q.addCachedHeads(ctx, s)
}

// addCachedHeads adds the heads that the status lookups and the second pass of s have left in the cache.
func (q *cutSearch) addCachedHeads(ctx context.Context, s *Session) {
	addHead := func(key string) {
		if view := q.reader.Partitions.FindCachedHead(ctx, key); view != nil && !q.hasSample(view) {
			q.receiveSample(sample{view, q.reader.Partitions.GetSequence()})
		}
	}
	for _, p := range s.pins {
		addHead(p.view.Keys.Start)
		for index := range p.view.Intents {
			if _, wasLookedUp := p.statuses[p.view.Intents[index].ID]; wasLookedUp {
				addHead(p.view.Intents[index].PrimaryKey)
			}
		}
	}
}

// receiveSample is addSample with the final statuses that the instance knows for the intents of received.
func (q *cutSearch) receiveSample(received sample) {
	var statuses []head.Status
	for index := range received.view.Intents {
		if status, found := q.reader.Resolver.FindFinalStatus(received.view.Intents[index].Attempt); found {
			statuses = append(statuses, status)
		}
	}
	sequence := q.reader.Partitions.GetSequence()
	for index := range statuses {
		q.addStatus(&statuses[index], sequence)
	}
	q.addSample(received, sequence)
}

// readAtCut calls use with a session at a cut of the ranges. It does so again at a later
// cut, with the ranges that use has read too, for as long as use returns errChanged.
func (q *cutSearch) readAtCut(ctx context.Context, use func(*Session) error) error {
	r := q.reader
	defer close(q.closed)
	defer q.barriers.releaseBarriers()
	for failureCount := 0; ; failureCount++ {
		c, err := q.findCut(ctx)
		if err != nil {
			return err
		}
		if q.barriers.useTime == 0 {
			q.barriers.releaseBarriers()
		}
		s, startedAt := r.newReadOnlySession(partition.Freshness{Sequence: c.sequence}, q.options), time.Now()
		s.cut = c
		if err = use(s); !errors.Is(err, errChanged) {
			return err
		}
		r.Telemetry.CountEvent(telemetry.RetrySecondPass)
		if q.barriers.releaseBarriers(); failureCount > 0 {
			// The keys that use reads may depend on values that keep changing.
			q.barriers.useTime = time.Since(startedAt) + 1
		}
		q.minSequence = r.Partitions.GetSequence()
		q.addSession(ctx, s)
	}
}

// findCut returns a cut at which the ranges pass checkCut.
func (q *cutSearch) findCut(ctx context.Context) (c *cut, err error) {
	if q.barriers.useTime > 0 {
		err = q.placeLastingBarriers(ctx)
	} else {
		c, err = q.checkCandidates(ctx)
	}
	if c == nil && err == nil && !q.reader.Settings.StoresBarriersAtOnce {
		c, err = q.findCutWithoutPuts(ctx)
	}
	for c == nil && err == nil {
		if q.barriers.startStoring(ctx, q.ranges); q.isSparse {
			q.receiveBarrierViews(ctx)
		}
		c, err = q.runRound(ctx, policy.MaxRunningRoundCount/4)
	}
	return c, err
}

// findCutWithoutPuts takes the first three steps, and returns nil if they fail.
func (q *cutSearch) findCutWithoutPuts(ctx context.Context) (c *cut, err error) {
	isOpen, hasBarriers := func() bool { return c == nil && err == nil }, q.barriers.useTime > 0
	for count := 0; isOpen() && (!q.isContended || hasBarriers) && count < policy.CutTryCount; count++ {
		c, err = q.runRound(ctx, isSequential)
	}
	for count, hasOwners := 0, true; isOpen() && hasOwners && !hasBarriers && count < policy.CutTryCount; count++ {
		if hasOwners, err = q.sampleBehindOwnerBarriers(ctx); err == nil {
			c, err = q.checkCandidates(ctx)
		}
	}
	for endAt := time.Now().Add(q.reader.Store.GetDelay(policy.RecentCommitAge)); isOpen() && !q.isSparse && time.Now().Before(endAt); {
		c, err = q.runRound(ctx, 1)
	}
	return c, err
}

// isSequential is the spacing of a round that the next one does not overlap.
const isSequential = 0

// runRound starts to sample all targets. It returns as soon as a cut is valid, or with nil once
// the next round is due: at the end of this one, or after policy.GetSampleInterval.
func (q *cutSearch) runRound(ctx context.Context, spacing int) (*cut, error) {
	r := q.reader
	targets, err := q.listTargets(ctx, q.extents)
	if err != nil {
		return nil, err
	}
	var due <-chan time.Time
	q.proposeInstant()
	freshness := r.Partitions.RequireFresh()
	if spacing != isSequential && !q.isSparse && q.runningRoundCount < policy.MaxRunningRoundCount && !r.Overload.IsOverloaded() {
		interval := r.Store.GetDelay(policy.GetSampleInterval(len(targets), spacing))
		due, freshness = time.After(interval), partition.Freshness{Sequence: q.minSequence, MaxAge: interval * 3 / 4} // The instance's reads share their GETs.
	}
	for round, hasNewSample := q.startRound(ctx, targets, freshness), false; ; {
		select {
		case reply := <-q.replies:
			if reply.view == nil {
				if q.runningRoundCount--; reply.err == nil && q.isSparse {
					return q.checkCandidates(ctx)
				} else if reply.err != nil || reply.round == round && due == nil {
					return nil, reply.err
				}
				continue
			}
			if !q.hasSample(reply.view) { // One reply ends all earlier rounds.
				q.receiveSample(reply.sample)
				hasNewSample = true
			}
			if isFollowed := q.queuedSampleCount.Add(-1) > 0; !hasNewSample || q.isSparse || isFollowed && q.isWide() {
				continue
			}
			hasNewSample = false
			if c, err := q.checkCandidates(ctx); c != nil || err != nil {
				return c, err
			}
		case <-due:
			return nil, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// startRound sends the samples of targets to q.replies, and then the end of the round.
func (q *cutSearch) startRound(ctx context.Context, targets []target, freshness partition.Freshness) (round int) {
	partitions, extents := q.reader.Partitions, slices.Clone(q.extents)
	q.roundCount++
	round = q.roundCount
	sendReply := func(reply sampleReply) {
		select {
		case q.replies <- reply:
		case <-q.closed:
		case <-q.reader.Tasks.GetContext().Done(): // Close does not wait for a running closure.
		}
	}
	q.runningRoundCount++
	q.reader.Tasks.StartGoroutine(func(lifetime context.Context) {
		// Cancelling a GET would close its connection, and fail the other readers that share it.
		deadline, _ := ctx.Deadline()
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), max(time.Until(deadline), policy.RoundTimeout))
		defer cancel()
		defer context.AfterFunc(lifetime, cancel)()
		err := background.RunParallel(ctx, len(targets), func(ctx context.Context, index int) error {
			return targets[index].loadViews(ctx, partitions, extents, freshness, func(view *partition.View) {
				q.queuedSampleCount.Add(1)
				sendReply(sampleReply{sample: sample{view, partitions.GetSequence()}})
			})
		})
		if errors.Is(ctx.Err(), context.DeadlineExceeded) {
			err = nil
		}
		sendReply(sampleReply{round: round, err: err})
	})
	return round
}

// loadViews passes the heads that own the keys of t to visit. The directory may lack a split.
//
// It may also list a merged head, as the first key of a page stays. A cut needs one sample with all intents in a head's part of extents.
func (t target) loadViews(ctx context.Context, partitions *partition.Manager, extents keyrange.Set, freshness partition.Freshness, visit func(*partition.View)) (err error) {
	rest := slices.Clone(t.keys)
	for _, key := range t.statusKeys {
		rest = append(rest, keyrange.ForKey(key))
	}
	for rest = keyrange.NewSet(rest...); len(rest) > 0; {
		var view *partition.View
		if len(t.statusKeys) > 0 {
			view, err = partitions.LoadAllIntents(ctx, rest[0].Start, freshness)
		} else {
			view, err = partitions.LoadExtent(ctx, head.NewExtent(rest.GetSpan()), freshness)
		}
		if err != nil {
			return err
		}
		visit(view)
		if owned := extents.IntersectRange(view.Keys); slices.ContainsFunc(owned, func(keys keyrange.Range) bool { return !view.HasIntentsIn(keys) }) {
			wider, err := partitions.LoadExtent(ctx, head.NewExtent(owned.GetSpan()), freshness)
			if err != nil {
				return err
			}
			visit(wider)
		}
		if view.Keys.End == "" {
			break
		}
		rest = rest.IntersectRange(keyrange.Range{Start: view.Keys.End})
	}
	return nil
}

// listTargets returns the heads of sampled and the status objects of the intents in the ranges, in key order.
func (q *cutSearch) listTargets(ctx context.Context, sampled keyrange.Set) (targets []target, err error) {
	heads, byStart := q.reader.Partitions.Directory, map[string]*target{}
	findTarget := func(key string) *target {
		start, findErr := heads.FindStart(ctx, directory.Position{Key: key})
		if err = errors.Join(err, findErr); byStart[start] == nil {
			byStart[start] = &target{start: start}
		}
		return byStart[start]
	}
	for _, rest := range sampled {
		starts, err := heads.ListStarts(ctx, rest)
		if err != nil {
			return nil, err
		}
		for index, start := range starts {
			keys := keyrange.Range{Start: start, End: rest.End}
			if index+1 < len(starts) {
				keys.End = starts[index+1]
			}
			t := findTarget(start)
			t.keys = append(t.keys, keys)
		}
	}
	isListed := map[tree.TransactionID]bool{}
	for _, view := range q.listLatestViews() {
		ranges := q.ranges.IntersectRange(view.Keys)
		for index := range view.Intents {
			if in := &view.Intents[index]; !isListed[in.ID] && !q.isFinal(in.ID) && !view.Keys.ContainsKey(in.PrimaryKey) && slices.ContainsFunc(ranges, in.HasWriteIn) {
				t := findTarget(in.PrimaryKey)
				t.statusKeys, isListed[in.ID] = append(t.statusKeys, in.PrimaryKey), true
			}
		}
	}
	for _, start := range slices.Sorted(maps.Keys(byStart)) {
		targets = append(targets, *byStart[start])
	}
	return targets, err
}

// checkCandidates returns a cut that the evidence shows to be valid, or nil.
func (q *cutSearch) checkCandidates(ctx context.Context) (*cut, error) {
	return q.selectCut(ctx, q.ranges, q.minSequence)
}

// countChangingHeads estimates on how many heads the recent commits in the ranges that s has read have flipped. It affects only speed.
func (s *Session) countChangingHeads() int {
	r := s.reader
	starts := map[string]bool{}
	recent := r.Partitions.GetMaxWallMicros() - uint64(r.Store.GetDelay(policy.RecentCommitAge).Microseconds())
	for _, p := range s.pins {
		for _, keys := range p.reads {
			if keys.IsSingleKey() {
				continue
			}
			intents := selectIntents(p.view, keys)
			for _, in := range intents {
				if status := p.statuses[in.ID]; status.State == head.StateCommitted && status.Timestamp >= recent || status.State == head.StatePending && in.MinTimestamp >= recent {
					starts[r.Partitions.Directory.FindKnownStart(in.PrimaryKey)] = true
				}
			}
			if len(intents) == 0 && slices.ContainsFunc(tree.SelectEntries(p.view.Live, keys), func(entry tree.Entry) bool { return entry.Timestamp >= recent }) {
				starts[p.view.Keys.Start] = true
			}
		}
	}
	return len(starts)
}
