package partition

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// Watcher reports that key ranges may have changed.
type Watcher struct{ manager *Manager }

// Watch is the subscriptions to some reads. The zero value has none, and its user polls.
type Watch struct {
	// Hints receives true once a read may be stale, and false if no member answers. It is nil without subscriptions.
	Hints   chan bool
	cancels []func()
}

// Cancel ends the subscriptions, and makes w the zero value.
func (w *Watch) Cancel() {
	for _, cancel := range w.cancels {
		cancel()
	}
	*w = Watch{}
}

// WatchRange watches one read in the head at start. The hint for a write that bypasses the owner may take maxAge.
func (w Watcher) WatchRange(start string, read head.Read, maxAge time.Duration) Watch {
	if w.manager.Peers == nil {
		return Watch{}
	}
	hints := make(chan bool, 1)
	return Watch{hints, []func(){w.manager.Peers.Subscriber.AddSubscription(start, &peer.Subscription{Read: read, MaxAge: maxAge, Hints: hints})}}
}

// WatchReads watches reads and fences. The commit of a pending intent changes no head of reads, so hasPendingIntent is a hint at once.
func (w Watcher) WatchReads(ctx context.Context, reads []head.Read, fences []head.Fence, hasPendingIntent bool) (watch Watch) {
	m := w.manager
	if m.Peers == nil {
		return watch
	}
	if watch.Hints = make(chan bool, 1); hasPendingIntent {
		watch.Hints <- true
		return watch
	}
	for _, read := range reads {
		start, err := m.Directory.FindStart(ctx, directory.Position{Key: read.Keys.Start})
		if err != nil {
			watch.Cancel()
			break
		}
		watch.cancels = append(watch.cancels, m.Peers.Subscriber.AddSubscription(start, &peer.Subscription{Read: read, Fences: fences, Hints: watch.Hints}))
	}
	return watch
}

// StepRunner calls step, possibly more than once, within the instance's bounds on the work of waits.
type StepRunner interface {
	RunWaitStep(ctx context.Context, step func(context.Context) error) error
}

// RunValidation calls validate with freshness, or with one that accepts a shared GET. polled has the reads for which no hint has arrived.
// It skips the call while the fallback budget has no room for their GET.
func (w Watcher) RunValidation(ctx context.Context, steps StepRunner, polled []head.Read, freshness Freshness, validate func(context.Context, Freshness) error) error {
	step := func(ctx context.Context) error { return validate(ctx, freshness) }
	if w.manager.Peers == nil {
		return w.manager.Tasks.RunUntilClosed(ctx, step) // Only simultaneous polls share their GETs, so steps must not bound them.
	}
	if len(polled) > 0 {
		if view, err := w.pollHead(ctx, polled[0].Keys.Start); view != nil {
			// The step accepts view even after it has queued behind thousands.
			freshness.Sequence, freshness.MaxAge = max(freshness.Sequence, view.Sequence), max(freshness.MaxAge, policy.SubscriptionRenewal)
		} else if err == nil {
			return nil
		}
	}
	return steps.RunWaitStep(ctx, step) // It meets any lasting error of pollHead too.
}

// pollHead returns a recent view of the head that probably owns key, for the waits whose subscriptions no member answers. They share
// one GET, which runs in another goroutine. It returns neither a view nor an error while the fallback budget is spent.
func (w Watcher) pollHead(ctx context.Context, key string) (*View, error) {
	start := w.manager.Directory.FindKnownStart(key)
	select {
	case result := <-w.manager.partialViews.polls.DoChan(start, func() (any, error) {
		return w.manager.bypassOwner(overload.WithPriority(w.manager.Tasks.GetContext(), overload.PriorityWait), start, Freshness{MaxAge: (w.manager.Settings.PollInterval + 1) / 2})
	}):
		return result.Val.(*View), result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
