package feed

import (
	"cmp"
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/registry"
)

// protectionRequest is a result of planProtection. Its timestamp also covers every later cursor of the feed.
type protectionRequest struct {
	plannedAt   time.Time
	sendRequest func(context.Context)
}

func (f *follower) getRegistry() registry.Registry {
	return registry.NewRegistry(f.reader.Store, f.reader.Partitions.Directory.Names)
}

// getNeededTimestamp returns the timestamp above which the last cursor needs all versions. A segment whose changes have all
// been delivered needs only those of later commits. Its position is protected from floors too, as far as planRefreshes lets it age.
func (f *follower) getNeededTimestamp() (timestamp uint64, isRecent bool) {
	now, _ := f.reader.Store.GetConfirmedTime()
	recent := uint64(max(now.Add(-policy.FeedProtectionInterval).UnixMicro(), 0))
	timestamp, lowest := recent, max(f.delivered.getMinTimestamp(), uint64(max(now.Add(-policy.MaxProtectedIdleTime).UnixMicro(), 0)))
	for _, s := range f.segments {
		delivered := f.delivered.selectRange(s.keys).getMinTimestamp()
		if isCurrent := s.revision != 0 && !s.isBusy && delivered >= s.timestamp && time.Since(s.readAt) < policy.FeedProtectionInterval; !isCurrent {
			timestamp = min(timestamp, delivered)
		}
	}
	return min(timestamp, lowest), timestamp == recent
}

// planProtection returns the request that keeps retention policies from overtaking the
// last cursor. Its failure does not end the feed, which finds any removal in the history floors.
func (f *follower) planProtection() (sendRequest func(context.Context)) {
	if _, isKnown := f.reader.Store.GetConfirmedTime(); !isKnown {
		f.protectedAt = time.Now()
		return func(context.Context) {} // Retention needs the store's time.
	}
	timestamp, isRecent := f.getNeededTimestamp()
	f.protectedAt, f.protectsBacklog, f.protectionID = time.Now(), !isRecent, cmp.Or(f.protectionID, f.getRegistry().NewProtectionID())
	id := f.protectionID
	sendRequest = func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, f.reader.Settings.OperationTimeout)
		defer cancel()
		policies, err := f.getRegistry().ProtectFeed(ctx, id, f.selection.Keys, timestamp, isRecent)
		if f.reader.Telemetry.ReportFailure(ctx, "protect timestamp", err); err == nil {
			f.planRefreshes(policies)
		}
	}
	f.lastProtection.Store(&protectionRequest{f.protectedAt, sendRequest})
	return sendRequest
}

// isProtectionDue is also true as soon as a backlog has been delivered.
func (f *follower) isProtectionDue() (isDue bool) {
	if f.protectsBacklog {
		_, isDue = f.getNeededTimestamp()
	}
	return isDue || time.Since(f.protectedAt) >= policy.FeedProtectionInterval
}

// renewProtection sends a request that is due in the background, where it outlasts the feed.
func (f *follower) renewProtection() {
	if f.isProtectionDue() {
		f.reader.Tasks.StartTask(f.reader.Settings.OperationTimeout, f.planProtection())
	}
}

// repeatProtection repeats the last request while the consumer's goroutine is blocked and plans no other.
// It returns when ctx ends or feedDone is closed.
func (f *follower) repeatProtection(ctx context.Context, feedDone <-chan struct{}) {
	for background.SleepUnless(ctx, policy.FeedProtectionInterval, feedDone) == nil && !background.IsClosed(feedDone) {
		if last := f.lastProtection.Load(); last != nil && time.Since(last.plannedAt) > policy.FeedProtectionInterval+f.reader.Settings.PollInterval {
			last.sendRequest(ctx)
		}
	}
}
