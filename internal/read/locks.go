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
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// maxLockCount bounds what one read adds to a head. More ranges are locked as their span.
const maxLockCount = 64

// readLocks keeps new writers out of some ranges, so that a cut can be valid. The locks are
// advisory: no result depends on them, so they may expire, be aborted or fail to be placed.
//
// The locks in each head are the intent of an attempt that never commits, and whose status
// object is that same head. One PUT therefore releases them and ends the wait of blocked writers.
type readLocks struct {
	reader   Reader
	priority uint64
	expiry   time.Duration

	parts      []*lockPart
	acquiredAt time.Time
	// isDenied means that the store has rejected a PUT, as it does for read-only credentials.
	isDenied bool
}

// lockPart is the locks in one head.
type lockPart struct {
	view     *partition.View
	request  *head.Request
	isPlaced bool
}

func (r Reader) newReadLocks() *readLocks {
	return &readLocks{reader: r, priority: r.Store.GetConvergentMicros(), expiry: r.Store.GetDelay(policy.Timeout(r.Settings.IntentExpiry))}
}

// acquireLocks tries to lock the parts of ranges that are not locked, and reports whether
// it has added a lock. It waits for no writer. The reads that follow report errors.
func (l *readLocks) acquireLocks(ctx context.Context, ranges []keyrange.Range) bool {
	r := l.reader
	if l.isDenied {
		_ = background.SleepBeforeRetry(ctx, r.Settings.AddJitter(r.Store.GetDelay(policy.DeniedLockBackoff)))
		return false
	}
	if len(l.parts) > 0 && time.Since(l.acquiredAt) >= l.expiry {
		// A read that keeps failing leaves half of the time to the writers.
		l.releaseLocks()
		_ = background.SleepBeforeRetry(ctx, r.Settings.AddJitter(l.expiry))
	}
	ctx, cancel := context.WithTimeout(ctx, l.expiry)
	defer cancel()
	parts, err := l.planParts(ctx, ranges)
	if err != nil {
		return false
	}
	if len(l.parts) == 0 {
		r.Telemetry.CountEvent(telemetry.RetrySnapshot)
		l.acquiredAt = time.Now()
	}
	l.parts = append(l.parts, parts...)
	err = background.RunParallel(ctx, len(parts), func(ctx context.Context, index int) error {
		p := parts[index]
		result, err := r.Partitions.SubmitRequest(ctx, p.view, p.request)
		p.isPlaced = err == nil && result.Code == head.CodeDone
		return err
	})
	l.isDenied = errors.Is(err, objectstore.ErrRejected)
	return slices.ContainsFunc(parts, func(p *lockPart) bool { return p.isPlaced })
}

// planParts returns one Prewrite for each head in which a part of ranges is not locked.
func (l *readLocks) planParts(ctx context.Context, ranges []keyrange.Range) (parts []*lockPart, err error) {
	r := l.reader
	// The base revisions must be well above the watermarks.
	freshness := partition.Freshness{MaxAge: r.Store.GetDelay(policy.Timeout(r.Settings.ResultRetention / 4))}
	segments := make([][]partition.Segment, len(ranges))
	err = background.RunParallel(ctx, len(ranges), func(ctx context.Context, index int) (err error) {
		segments[index], err = r.Partitions.LoadRangePartialViews(ctx, ranges[index], freshness)
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, segment := range slices.DeleteFunc(slices.Concat(segments...), l.isLocked) {
		if count := len(parts); count == 0 || !parts[count-1].view.Keys.ContainsRange(segment.Keys) {
			parts = append(parts, l.newPart(segment))
		}
		request := parts[len(parts)-1].request
		request.Span = request.Span.ExtendRange(segment.Keys)
		if request.Locks = append(request.Locks, head.Lock{Keys: segment.Keys, IsAdvisory: true}); len(request.Locks) > maxLockCount {
			request.Locks = []head.Lock{{Keys: request.Span, IsAdvisory: true}}
		}
	}
	return parts, ctx.Err()
}

func (l *readLocks) isLocked(segment partition.Segment) bool {
	return slices.ContainsFunc(l.parts, func(p *lockPart) bool {
		return p.isPlaced && slices.ContainsFunc(p.request.Locks, func(lock head.Lock) bool { return lock.Keys.ContainsRange(segment.Keys) })
	})
}

func (l *readLocks) newPart(segment partition.Segment) *lockPart {
	owner := head.Owner{
		Attempt:  head.Attempt{PrimaryKey: segment.Keys.Start, BaseRevision: segment.View.Revision},
		Priority: l.priority, CreatedAt: l.reader.Store.GetConvergentMicros(), Expiry: uint64(l.expiry.Microseconds()),
	}
	l.reader.Settings.FillRandom(owner.ID[:])
	return &lockPart{view: segment.View, request: &head.Request{
		Kind: head.KindPrewrite, BaseRevision: owner.BaseRevision, RoutingKey: owner.PrimaryKey, Span: segment.Keys, Owner: owner,
	}}
}

// releaseLocks aborts the attempts in the background, including those whose Prewrite may
// still apply. If that fails, the locks expire.
func (l *readLocks) releaseLocks() {
	r := l.reader
	for _, p := range l.parts {
		r.Tasks.StartTask(policy.CleanupTimeout, func(ctx context.Context) {
			owner := p.request.Owner
			if result, err := r.Partitions.SubmitRequest(ctx, p.view, owner.NewStatusRequest(head.KindAbort)); err == nil {
				// This sends a PUT only after a split, or if the watermark has refused the Abort.
				r.Resolver.StartResolving(result.View, p.request.Span, head.Status{Attempt: owner.Attempt, State: head.StateAborted})
			}
		})
	}
	l.parts = nil
}
