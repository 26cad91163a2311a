package read

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/conflict"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// Wait is the reads of a session, without its revisions.
type Wait struct {
	resolver *conflict.Resolver
	reads    []head.Read
	fences   []head.Fence
	// isAwaited selects the keys whose changes end the wait.
	isAwaited func(key string) bool
	// trustsHint lets a notification end the wait without validation.
	trustsHint bool
	// hasPendingIntent means that a commit may change the reads without changing their heads, so the wait has to poll.
	hasPendingIntent bool
	// Freshness accepts the requests that follow the reads, so the waits that one commit ends can share theirs.
	Freshness partition.Freshness
	watch     partition.Watch
}

// NewWait returns a wait after which the caller repeats the session's reads. It may end although they are unchanged.
// WaitForChange must follow. NewWait subscribes for it, so that the stack of its goroutine need not grow.
func (s *Session) NewWait(ctx context.Context) Wait {
	reads := s.GetReads()
	for index, read := range reads {
		reads[index].Keys = read.Keys.CloneBounds()
	}
	hasPendingIntent := slices.ContainsFunc(s.pins, func(p *pin) bool { return len(p.statuses) > len(p.observed) })
	isActive := !slices.ContainsFunc(s.pins, func(p *pin) bool { return !p.view.IsActive() })
	w := Wait{
		resolver: s.reader.Resolver, reads: reads, fences: s.Fences, isAwaited: head.IsVisibleKey, trustsHint: isActive && !hasPendingIntent, hasPendingIntent: hasPendingIntent,
		Freshness: partition.Freshness{Sequence: s.reader.Partitions.GetSequence(), MaxAge: s.reader.Settings.PollInterval * 3 / 4, SharesCalls: true},
	}
	w.startWatch(ctx)
	return w
}

// HasViewBefore reports whether the session has read from a request that was sent before sequence.
func (s *Session) HasViewBefore(sequence uint64) bool {
	return slices.ContainsFunc(s.pins, func(p *pin) bool { return p.view.Sequence < sequence })
}

// OpenWait returns a wait that ends when a transaction that commits after the call's first GET has written one of keys that isAwaited accepts.
func (r Reader) OpenWait(ctx context.Context, keys keyrange.Range, isAwaited func(key string) bool, fences []head.Fence) (Wait, error) {
	s := r.NewSession(r.Partitions.RequireFresh(), tree.TransactionID{})
	s.Fences = fences
	segments, err := r.loadSegments(ctx, Scan{Keys: keys, Limit: 1}, s.freshness)
	if err == nil {
		err = s.pinSegments(ctx, segments)
	}
	if errors.Is(err, partition.ErrIntentOutdated) {
		return r.OpenWait(ctx, keys, isAwaited, fences)
	}
	if err != nil {
		return Wait{}, err
	}
	w := s.NewWait(ctx)
	w.isAwaited, w.trustsHint = isAwaited, false
	return w, nil
}

// IsOpen returns false for the zero value.
func (w *Wait) IsOpen() bool { return w.isAwaited != nil }

// HasSeveralKeys reports whether w has read more than one key. A change of the others does not replace the view that the subscriber has of the first.
func (w *Wait) HasSeveralKeys() bool {
	return len(w.reads) > 1 || len(w.reads) == 1 && !w.reads[0].Keys.IsSingleKey()
}

// ReplaceFences lets w continue after ErrFenced.
func (w *Wait) ReplaceFences(fences []head.Fence) { w.fences = fences }

// WaitForChange returns when a read of w is stale, or ctx ends, or the instance is closed.
func (w *Wait) WaitForChange(ctx context.Context, steps partition.StepRunner) error {
	isNotified := w.waitForNotification(ctx)
	if isNotified && w.trustsHint {
		return nil
	}
	return w.validateUntilChanged(ctx, steps, isNotified)
}

// validateUntilChanged continues WaitForChange after its first hint.
//
// Without an owner it polls. All waiters then wake at multiples of the interval
// and accept each other's GETs, so a process polls each head once per interval.
func (w *Wait) validateUntilChanged(ctx context.Context, steps partition.StepRunner, isNotified bool) error {
	r := w.resolver
	interval, subscribedAt := r.Settings.PollInterval, time.Now()
	// A pending intent and a frozen head count as a notification in each round, so the pauses between those grow.
	for pause := time.Duration(0); !isNotified || !w.trustsHint; pause = min(max(2*pause, policy.NotificationInterval), interval) {
		delay := interval - r.Store.GetUptime()%interval
		if isNotified {
			if delay = pause - time.Since(subscribedAt); delay < -interval {
				pause = 0
			}
		}
		if err := background.SleepUnless(ctx, delay, r.Tasks.GetContext().Done()); err != nil {
			return err
		}
		if isCurrent, err := classifyCheck(w.validateReads(ctx, steps, isNotified)); !isCurrent {
			return err
		}
		if isNotified {
			w.Freshness.Sequence = r.Partitions.GetSequence() // A shared request may have preceded the change.
		}
		subscribedAt = time.Now()
		isNotified = w.waitForNotification(ctx)
	}
	return nil
}

// validateReads runs renewReads.
func (w *Wait) validateReads(ctx context.Context, steps partition.StepRunner, isNotified bool) error {
	polled := w.reads
	if isNotified {
		polled = nil
	}
	return w.resolver.Partitions.Watcher.RunValidation(ctx, steps, polled, w.Freshness, w.renewReads)
}

// renewReads returns errChanged if a read of w is stale. Otherwise it moves the reads to the checked revisions, and
// cuts them at the bounds of their heads. Splits, and the changes that w ignores, then cause no further notification.
func (w *Wait) renewReads(ctx context.Context, freshness partition.Freshness) error {
	checker, reads := readChecker{reader: NewReader(w.resolver), fences: w.fences, isAwaited: w.isAwaited}, w.reads
	var mutex sync.Mutex
	var parts []head.Read
	hasPendingIntent := false
	err := background.RunParallel(ctx, len(reads), func(ctx context.Context, index int) error {
		read := reads[index]
		return checker.checkParts(ctx, read, freshness, func(view *partition.View, keys keyrange.Range) {
			part := head.Read{Keys: keys.CloneBounds(), Revision: max(read.Revision, view.Revision), Observed: read.Observed}
			mutex.Lock()
			defer mutex.Unlock()
			parts = append(parts, part)
			hasPendingIntent = hasPendingIntent || slices.ContainsFunc(checker.selectUnseenIntents(view, part), func(in *head.Intent) bool {
				return in.HasSelectedWriteIn(keys, w.isAwaited)
			})
		})
	})
	if err == nil {
		slices.SortFunc(parts, func(first, second head.Read) int { return strings.Compare(first.Keys.Start, second.Keys.Start) })
		w.reads, w.hasPendingIntent = parts, hasPendingIntent
	}
	return err
}

func (w *Wait) startWatch(ctx context.Context) {
	w.watch = w.resolver.Partitions.Watcher.WatchReads(ctx, w.reads, w.fences, w.hasPendingIntent)
}

// waitForNotification returns true for a possible change in the reads of w, and false if no member answers for one of them.
func (w *Wait) waitForNotification(ctx context.Context) (isNotified bool) {
	if w.watch.Hints == nil {
		w.startWatch(ctx)
	}
	if w.watch.Hints == nil {
		return false
	}
	select {
	case isNotified = <-w.watch.Hints:
	case <-ctx.Done():
	case <-w.resolver.Tasks.GetContext().Done():
	}
	w.watch.Cancel()
	return isNotified
}
