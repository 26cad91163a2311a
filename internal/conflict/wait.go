package conflict

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

const (
	// woundDelay lets a younger blocker finish, which is cheaper than its retry.
	woundDelay         = 120 * time.Millisecond
	cleanupTimeout     = 30 * time.Second
	maxSuspectCount    = 64
	suspicionRampRatio = 4
)

// WaitForBlocker returns the final status of blocker, whose intent conflicts with
// waiter. It aborts blocker if that has expired or is younger (wound-wait).
//
// Most wide blockers are about to commit and are costly to repeat, so one is wounded
// only once it has a hold. It records that when it waits for an older attempt, as
// the youngest member of every deadlock does.
func (r *Resolver) WaitForBlocker(ctx context.Context, waiter, blocker *head.Owner) (head.Status, error) {
	woundAt := time.Now().Add(r.Store.ScaleDelay(woundDelay))
	return r.waitForAttempt(ctx, blocker, getPollInterval(waiter.IsWide()), func(pending head.Status) bool {
		if blocker.IsWide() {
			return waiter.HasPriorityOver(blocker) && pending.IsHold()
		}
		return waiter.HasPriorityOver(blocker) && !time.Now().Before(woundAt)
	})
}

// WaitForWriters waits until the attempts that are about to write keys are final. It
// reports whether one was pending. The caller must hold no intent: it then blocks
// nobody while it waits, and does not read values that are about to change.
func (r *Resolver) WaitForWriters(ctx context.Context, keys []string, freshness partition.Freshness) (hasWaited bool, err error) {
	var mutex sync.Mutex
	seen := map[tree.TransactionID]bool{}
	err = background.RunParallel(ctx, len(keys), func(ctx context.Context, index int) error {
		view, err := r.Partitions.PreviewKey(ctx, keys[index], freshness)
		if err != nil {
			return err
		}
		writer := view.FindWriter(keys[index])
		if writer == nil {
			return nil
		}
		mutex.Lock()
		isSeen := seen[writer.ID]
		seen[writer.ID] = true
		mutex.Unlock()
		if isSeen {
			return nil
		}
		status, err := r.GetStatus(ctx, view, &writer.Owner)
		if err != nil || status.State != head.StatePending {
			return err
		}
		_, err = r.waitForAttempt(ctx, &writer.Owner, getPollInterval(len(keys) >= head.WideParticipantCount), func(head.Status) bool { return false })
		mutex.Lock()
		defer mutex.Unlock()
		hasWaited = true
		return err
	})
	return hasWaited, err
}

// waitForAttempt returns the final status of blocker, which it aborts once that has expired or shouldWound is true.
func (r *Resolver) waitForAttempt(ctx context.Context, blocker *head.Owner, interval time.Duration, shouldWound func(pending head.Status) bool) (head.Status, error) {
	r.Telemetry.CountEvent(telemetry.IntentBlocked)
	// The blocker's age comes from another clock, so it can only shorten the wait to a quarter.
	expiry, waited := toDuration(blocker.Expiry), time.Duration(0)
	if startedAt, found, _ := r.waitStarts.PeekOrAdd(blocker.ID, time.Now()); found {
		waited = time.Since(startedAt)
	}
	expiresAt := time.Now().Add(min(max(expiry-r.getAge(blocker), expiry/4-waited), expiry-waited))
	isExpired := false
	status, err := r.pollStatus(ctx, blocker.Attempt, interval, func(pending head.Status) bool {
		isExpired = !time.Now().Before(expiresAt)
		return isExpired || shouldWound(pending)
	})
	if err != nil || status.State != head.StatePending {
		return status, err
	}
	status, wasPending, err := r.AbortAttempt(ctx, blocker.Attempt)
	if wasPending && isExpired {
		r.startResolvingParticipants(blocker, status)
	}
	return status, err
}

func toDuration(micros uint64) time.Duration { return time.Duration(micros) * time.Microsecond }

// getAge returns the age of owner's intents by this instance's hint clock. It may be negative.
func (r *Resolver) getAge(owner *head.Owner) time.Duration {
	return toDuration(r.Store.GetHintMicros() - owner.CreatedAt)
}

// noticeExpiredIntents starts the cleanup of intents that look abandoned. Many
// instances read a busy head at once, so each does so with a probability that
// grows with the intent's age and falls with the head's traffic. A head has one
// combiner, which therefore starts early and always.
func (r *Resolver) noticeExpiredIntents(view *partition.View, isCombiner bool) {
	for index := range view.Intents {
		owner := view.Intents[index].Owner
		if _, isDeferred := r.Partitions.FindDeferredStatus(view, owner.Attempt); isDeferred {
			continue
		}
		expiry := toDuration(owner.Expiry)
		overdue := float64(r.getAge(&owner).Abs()-expiry) / float64(suspicionRampRatio*expiry)
		isSuspect := isCombiner && r.getAge(&owner).Abs() > expiry/2 ||
			overdue > 0 && r.Settings.GetRandomFraction() <= overdue*overdue/max(1, view.Load.GetRate())
		if !isSuspect || !r.addSuspect(&owner) {
			continue
		}
		r.Tasks.StartGoroutine(func(ctx context.Context) {
			ctx, cancel := context.WithTimeout(ctx, cleanupTimeout)
			defer cancel()
			err := r.cleanUpIntent(ctx, view.Keys.Start, &owner)
			r.Telemetry.ReportFailure(ctx, "resolve abandoned intent", err, slog.String("head", r.Partitions.GetHeadName(view.Keys.Start)))
			r.mutex.Lock()
			defer r.mutex.Unlock()
			delete(r.suspects, owner.ID)
		})
	}
}

func (r *Resolver) addSuspect(owner *head.Owner) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.suspects) >= maxSuspectCount || r.suspects[owner.ID] {
		return false
	}
	r.suspects[owner.ID] = true
	return true
}

// cleanUpIntent clears all intents of owner, if the one in the head at start
// outlasts another expiry on the local clock. A wrong wall clock therefore
// never makes a reader abort a running transaction.
func (r *Resolver) cleanUpIntent(ctx context.Context, start string, owner *head.Owner) error {
	if err := background.SleepFor(ctx, toDuration(owner.Expiry)); err != nil {
		return err
	}
	view, err := r.Partitions.LoadHead(ctx, start, r.Partitions.RequireFresh())
	if err != nil || view.FindIntent(owner.ID) == nil {
		return err
	}
	return r.ClearIntent(ctx, view, owner)
}

// ClearIntent aborts owner if it is pending, and resolves its intent in view's
// head. If that was still necessary, it resolves the other participants in the background.
func (r *Resolver) ClearIntent(ctx context.Context, view *partition.View, owner *head.Owner) error {
	status, wasPending, err := r.AbortAttempt(ctx, owner.Attempt)
	if err != nil {
		return err
	}
	resolution := r.NewResolution(view.Keys.Start, status)
	resolution.SendRequest(view)
	result, err := resolution.WaitForOutcome(ctx)
	if err == nil && (wasPending || result.WasNeeded) {
		r.startResolvingParticipants(owner, status)
	}
	return err
}

func (r *Resolver) startResolvingParticipants(owner *head.Owner, status head.Status) {
	r.Telemetry.CountEvent(telemetry.IntentAbandoned)
	freshness := r.Partitions.RequireFresh()
	for _, key := range owner.Participants {
		r.Tasks.StartTask(cleanupTimeout, func(ctx context.Context) {
			if view, err := r.Partitions.LoadHead(ctx, key, freshness); err == nil {
				r.StartResolving(view, keyrange.ForKey(key), status)
			}
		})
	}
}
