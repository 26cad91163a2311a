package read

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// barriers has the barriers of one call: see package barrier. No result depends on them, so they may expire or fail to be placed.
type barriers struct {
	reader Reader
	// useTime, if not 0, is for how long the barriers outlast the search.
	useTime time.Duration
	// hasMaxTimeout skips the shorter timeouts, which would expire before many heads have been read.
	hasMaxTimeout bool
	// lastingCount counts the searches with a useTime.
	lastingCount int

	// id is that of the barriers at the owners of ownerStarts.
	id          uint64
	ownerStarts []string
	// largeStarts has those of ownerStarts whose views were too large for a reply.
	largeStarts []string

	// stored is nil, or the last try to store barriers. storedCount counts those.
	stored      *storedBarriers
	storedCount int
}

// storedBarriers is a task that stores barriers and removes them again.
type storedBarriers struct {
	// placed is closed when the barriers are stored or err is set, and due when the next try is.
	placed, due chan struct{}
	err         error
	// views has the revisions that have stored the barriers, once placed is closed.
	views []*partition.View
	// release ends the task.
	release context.CancelFunc
}

func (r Reader) newBarriers() barriers { return barriers{reader: r} }

func (b *barriers) getTimeout() time.Duration {
	store := b.reader.Store
	if b.hasMaxTimeout {
		return store.GetDelay(policy.MaxExclusiveDuration)
	}
	return min(store.GetDelay(policy.BarrierTimeout)<<min(b.storedCount, 16)+2*b.useTime, store.GetDelay(policy.MaxExclusiveDuration))
}

// releaseBarriers ends all barriers in the background. If that fails, they expire.
func (b *barriers) releaseBarriers() {
	r, id := b.reader, b.id
	for _, start := range b.ownerStarts {
		r.Tasks.StartTask(b.getTimeout(), func(ctx context.Context) { _, _ = r.Partitions.Barriers.ReleaseBarriers(ctx, start, id) })
	}
	if b.ownerStarts = nil; b.stored != nil {
		b.stored.release()
	}
}

func limitRanges(keys keyrange.Set) keyrange.Set {
	if len(keys) > policy.MaxBarrierRangeCount {
		return keyrange.Set{keys.GetSpan()}
	}
	return keys
}

// sampleBehindOwnerBarriers samples each target once behind a barrier, and again with its release. If the owners
// are the only writers, the instant between those two stages is valid. Writers wait only for the slowest PUT in flight.
//
// Both samples of a head in largeStarts come from the store, so its release follows the second.
func (q *cutSearch) sampleBehindOwnerBarriers(ctx context.Context) (hasOwners bool, err error) {
	b := &q.barriers
	if hasOwners, err = q.placeOwnerBarriers(ctx); err != nil || !hasOwners {
		b.releaseBarriers()
		return false, err
	}
	starts := b.ownerStarts
	b.ownerStarts = b.largeStarts
	defer b.releaseBarriers()
	q.proposeInstant()
	return q.callOwners(ctx, len(starts), func(ctx context.Context, index int) (*partition.View, error) {
		if slices.Contains(b.largeStarts, starts[index]) {
			return q.reader.Partitions.Barriers.LoadStoredHead(ctx, starts[index])
		}
		return q.reader.Partitions.Barriers.ReleaseBarriers(ctx, starts[index], b.id)
	})
}

// placeOwnerBarriers reports whether it has placed a barrier at the owner of each target.
func (q *cutSearch) placeOwnerBarriers(ctx context.Context) (bool, error) {
	b, owners := &q.barriers, q.reader.Partitions.Barriers
	b.id, b.largeStarts = q.reader.Settings.GetRandom(), nil
	delaysCommits := map[string]bool{}
	// The samples of one stage may have intents with further status objects.
	for {
		targets, err := q.listTargets(ctx, q.ranges)
		targets = slices.DeleteFunc(targets, func(t target) bool {
			isComplete, isPlaced := delaysCommits[t.start]
			return isComplete || isPlaced && len(t.statusKeys) == 0
		})
		if err != nil || slices.ContainsFunc(targets, func(t target) bool { return !owners.CanPlaceBarrier(t.start) }) {
			return false, err
		}
		if len(targets) == 0 {
			return true, nil
		}
		for _, t := range targets {
			if delaysCommits[t.start] = len(t.statusKeys) > 0; !slices.Contains(b.ownerStarts, t.start) {
				b.ownerStarts = append(b.ownerStarts, t.start)
			}
		}
		isFromStore := make([]bool, len(targets))
		isPlaced, err := q.callOwners(ctx, len(targets), func(ctx context.Context, index int) (view *partition.View, err error) {
			t := targets[index]
			placed := partition.Barrier{ID: b.id, Keys: limitRanges(t.keys), DelaysCommits: len(t.statusKeys) > 0, Timeout: b.getTimeout()}
			view, isFromStore[index], err = owners.PlaceBarrier(ctx, t.start, placed)
			return view, err
		})
		if !isPlaced {
			return false, err
		}
		for index, t := range targets {
			if isFromStore[index] && !slices.Contains(b.largeStarts, t.start) {
				b.largeStarts = append(b.largeStarts, t.start)
			}
		}
	}
}

// callOwners makes count calls in parallel and adds their views to the evidence. It reports whether all have returned an active head.
func (q *cutSearch) callOwners(ctx context.Context, count int, callOwner func(ctx context.Context, index int) (*partition.View, error)) (bool, error) {
	// The step's timeout is no deadline, because owners and the backoff would then refuse the whole read for its lack of time.
	callContext, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(q.reader.Store.GetDelay(policy.MaxExclusiveDuration), cancel).Stop()
	views, errs := make([]*partition.View, count), make([]error, count)
	_ = background.RunParallel(callContext, count, func(ctx context.Context, index int) error {
		views[index], errs[index] = callOwner(ctx, index)
		return nil // A failure must not cancel the release of other barriers.
	})
	// Only its lower neighbor tells whether a frozen head is current.
	views = slices.DeleteFunc(views, func(view *partition.View) bool { return view == nil || !view.IsActive() })
	for _, view := range views {
		q.receiveSample(sample{view, q.reader.Partitions.GetSequence()})
	}
	// A release has the priority of a Commit, so it may be shed even if its call must not be. That continues with the next step.
	if err := errors.Join(errs...); errors.Is(err, overload.ErrShed) && overload.MayShed(ctx) {
		return false, overload.ErrShed
	}
	return len(views) == count, ctx.Err()
}

// placeLastingBarriers places barriers that outlast the search, and refutes the instants before them.
func (q *cutSearch) placeLastingBarriers(ctx context.Context) error {
	b := &q.barriers
	hasOwners, err := false, error(nil)
	if b.lastingCount++; b.lastingCount <= policy.CutTryCount {
		hasOwners, err = q.placeOwnerBarriers(ctx)
	}
	if err == nil && !hasOwners {
		if b.stored != nil {
			err = background.SleepUnless(ctx, policy.RoundTimeout, b.stored.due)
		}
		b.startStoring(ctx, q.ranges)
		err = errors.Join(err, background.SleepUnless(ctx, policy.RoundTimeout, b.stored.placed))
	}
	q.minSequence = q.reader.Partitions.GetSequence()
	q.addCandidate(candidate{nil, q.minSequence, q.minSequence})
	return err
}

// startStoring stores barriers on ranges in the background, unless the last try
// is still running, or the store has rejected its PUT, as it does for read-only credentials.
func (b *barriers) startStoring(ctx context.Context, ranges []keyrange.Range) {
	if last := b.stored; last != nil && (!background.IsClosed(last.due) || errors.Is(last.err, objectstore.ErrRejected)) {
		return
	}
	r, timeout, keys := b.reader, b.getTimeout(), keyrange.NewSet(ranges...)
	if b.storedCount++; b.storedCount == 1 {
		r.Telemetry.CountEvent(telemetry.RetrySnapshot)
	}
	var extraPause time.Duration
	if b.hasMaxTimeout { // A further try has no longer timeout, and stops the writers of many heads again.
		extraPause = 2 * timeout * time.Duration(1<<min(2*(b.storedCount-1), 8)-1)
	}
	ctx, release := context.WithCancel(ctx)
	task := &storedBarriers{placed: make(chan struct{}), due: make(chan struct{}), release: release}
	b.stored = task
	r.Tasks.BeginTask()
	r.Tasks.StartGoroutine(func(context.Context) {
		defer r.Tasks.EndTask()
		defer close(task.due)
		defer release()
		var parts []barrierPart
		if parts, task.err = r.planBarriers(ctx, keys, timeout); task.err == nil {
			task.views, task.err = background.MapParallel(ctx, len(parts), func(ctx context.Context, index int) (*partition.View, error) {
				result, err := r.Partitions.SubmitRequest(ctx, parts[index].view, parts[index].request)
				return result.View, err
			})
		}
		close(task.placed)
		// A read that keeps failing leaves half of the time to the writers.
		_ = background.SleepFor(ctx, 2*timeout)
		if !errors.Is(task.err, objectstore.ErrRejected) {
			r.startRemoving(parts)
		}
		_ = background.SleepFor(ctx, extraPause)
	})
}

// receiveBarrierViews waits until the barriers are stored, and adds those revisions to the evidence, which saves a round.
func (q *cutSearch) receiveBarrierViews(ctx context.Context) {
	task := q.barriers.stored
	if background.SleepUnless(ctx, q.barriers.getTimeout(), task.placed) != nil || !background.IsClosed(task.placed) || task.err != nil {
		return
	}
	for _, view := range task.views {
		if view.IsActive() && !q.hasSample(view) {
			q.receiveSample(sample{view, q.reader.Partitions.GetSequence()})
		}
	}
	task.views = nil
}

// barrierPart is the barrier in one head.
type barrierPart struct {
	view    *partition.View
	request *head.Request
}

func (r Reader) planBarriers(ctx context.Context, keys keyrange.Set, timeout time.Duration) (parts []barrierPart, err error) {
	// The base revisions must be well above the watermarks.
	freshness := partition.Freshness{MaxAge: r.Store.GetDelay(policy.Timeout(r.Settings.ResultRetention / 4))}
	groups, err := background.MapParallel(ctx, len(keys), func(ctx context.Context, index int) ([]partition.Segment, error) {
		return r.Partitions.LoadRangeIntents(ctx, keys[index], freshness)
	})
	if err != nil {
		return nil, err
	}
	now := r.Store.GetConvergentMicros()
	for segments := slices.Concat(groups...); len(segments) > 0; {
		view, owned := segments[0].View, keyrange.Set{}
		for ; len(segments) > 0 && view.Keys.ContainsRange(segments[0].Keys); segments = segments[1:] {
			owned = append(owned, segments[0].Keys)
		}
		owner := head.Owner{Attempt: head.Attempt{BaseRevision: view.Revision}, Priority: now, CreatedAt: now, Expiry: uint64(timeout.Microseconds())}
		r.Settings.FillRandom(owner.ID[:])
		parts = append(parts, barrierPart{view, head.NewBarrierRequest(owner, limitRanges(owned))})
	}
	return parts, nil
}

// startRemoving aborts the attempts of parts in the background, including those whose Prewrite may still apply.
func (r Reader) startRemoving(parts []barrierPart) {
	for _, p := range parts {
		r.Tasks.StartTask(policy.CleanupTimeout, func(ctx context.Context) {
			attempt := p.request.Owner.Attempt
			if result, err := r.Partitions.SubmitRequest(ctx, p.view, attempt.NewStatusRequest(head.KindAbort)); err == nil {
				// This sends a PUT only after a split, or if the watermark has refused the Abort.
				r.Resolver.StartResolving(result.View, p.request.Span, head.Status{Attempt: attempt, State: head.StateAborted})
			}
		})
	}
}
