package conflict

import (
	"context"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/background"
	"github.com/nuvola-fleet/ledger/internal/head"
	"github.com/nuvola-fleet/ledger/internal/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/telemetry"
	"github.com/nuvola-fleet/ledger/internal/tree"
)

const (
	// woundDelay lets a younger blocker finish, which is cheaper than its retry.
	woundDelay = 120 * time.Millisecond
	// wideWoundAge is the age by which a wide attempt that is not blocked has usually committed.
	wideWoundAge       = 400 * time.Millisecond
	minStatusInterval  = 5 * time.Millisecond
	maxStatusInterval  = 40 * time.Millisecond
	cleanupTimeout     = 30 * time.Second
	maxSuspectCount    = 64
	suspicionRampRatio = 4
)

// ClearBlocker waits until the attempt that blocks waiter in result's head is
// final, aborting it if it is younger (wound-wait) or has expired. It then
// queues the resolution of the blocking intent.
func (r *Resolver) ClearBlocker(ctx context.Context, waiter *head.Owner, result partition.Result) error {
	status, err := r.waitForAttempt(ctx, &result.Blocker, waiter.HasPriorityOver(&result.Blocker))
	if err == nil {
		r.StartResolving(result.View, keyrange.ForKey(result.View.Keys.Start), status)
	}
	return err
}

// WaitForWriters waits until the attempts that are about to write keys, and that isAwaited
// selects, are final. It reports whether one was pending. The caller must hold no intent: it then
// blocks nobody while it waits, and does not read values that are about to change.
func (r *Resolver) WaitForWriters(ctx context.Context, keys []string, freshness partition.Freshness, isAwaited func(*head.Owner) bool) (hasWaited bool, err error) {
	var mutex sync.Mutex
	seen := map[tree.TransactionID]bool{}
	err = background.RunParallel(ctx, len(keys), func(ctx context.Context, index int) error {
		view, err := r.LoadHead(ctx, keys[index], freshness)
		if err != nil {
			return err
		}
		writer := view.FindWriter(keys[index])
		if writer == nil || !isAwaited(&writer.Owner) {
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
		_, err = r.waitForAttempt(ctx, &writer.Owner, false)
		mutex.Lock()
		defer mutex.Unlock()
		hasWaited = true
		return err
	})
	return hasWaited, err
}

// waitForAttempt returns the final status of blocker, which it aborts once that has expired or, if mayWound is set, sooner.
func (r *Resolver) waitForAttempt(ctx context.Context, blocker *head.Owner, mayWound bool) (head.Status, error) {
	r.Telemetry.CountEvent(telemetry.IntentBlocked)
	// The blocker's age comes from another clock, so it can only shorten the wait to a quarter.
	expiry := toDuration(blocker.Expiry)
	timeout := min(max(expiry-r.getAge(blocker), expiry/4), expiry)
	delay := r.ScaleDelay(woundDelay)
	if wideDelay := r.ScaleDelay(wideWoundAge); blocker.IsWide() {
		delay = min(max(delay, wideDelay-r.getAge(blocker)), wideDelay)
	}
	isExpiring := !mayWound || timeout < delay
	if !isExpiring {
		timeout = delay
	}
	deadline := time.Now().Add(timeout)
	status, _, err := r.loadStatus(ctx, blocker.Attempt, r.RequireFresh())
	for interval := minStatusInterval; err == nil && status.State == head.StatePending; interval = min(2*interval, maxStatusInterval) {
		if !time.Now().Before(deadline) {
			var wasPending bool
			if status, wasPending, err = r.AbortAttempt(ctx, blocker.Attempt); wasPending && isExpiring {
				r.startResolvingParticipants(blocker, status)
			}
		} else if err = background.Sleep(ctx, min(interval, time.Until(deadline))); err == nil {
			// The waiters of one process share their GETs.
			status, _, err = r.loadStatus(ctx, blocker.Attempt, partition.Freshness{MaxAge: interval})
		}
	}
	return status, err
}

// PollStatus returns the status of attempt once that is final.
func (r *Resolver) PollStatus(ctx context.Context, attempt head.Attempt) (status head.Status, err error) {
	for err == nil && status.State == head.StatePending {
		if err = background.Sleep(ctx, minStatusInterval); err == nil {
			status, _, err = r.loadStatus(ctx, attempt, partition.Freshness{MaxAge: maxStatusInterval})
		}
	}
	return status, err
}

func toDuration(micros uint64) time.Duration { return time.Duration(micros) * time.Microsecond }

// getAge returns the age of owner's intents by this instance's hint clock. It may be negative.
func (r *Resolver) getAge(owner *head.Owner) time.Duration {
	return toDuration(r.GetHintMicros() - owner.CreatedAt)
}

// noticeExpiredIntents starts the cleanup of intents that look abandoned. Many
// instances read a busy head at once, so each does so with a probability that
// grows with the intent's age and falls with the head's traffic. A head has one
// combiner, which therefore starts early and always.
func (r *Resolver) noticeExpiredIntents(view *partition.View, isCombiner bool) {
	for index := range view.Intents {
		owner := view.Intents[index].Owner
		expiry := toDuration(owner.Expiry)
		overdue := float64(r.getAge(&owner).Abs()-expiry) / float64(suspicionRampRatio*expiry)
		isSuspect := isCombiner && r.getAge(&owner).Abs() > expiry/2 ||
			overdue > 0 && r.Settings.GetRandomFraction() <= overdue*overdue/max(1, view.Load.GetRate())
		if !isSuspect || !r.addSuspect(&owner) {
			continue
		}
		r.Tasks.Start(func(ctx context.Context) {
			ctx, cancel := context.WithTimeout(ctx, cleanupTimeout)
			defer cancel()
			if err := r.cleanUpIntent(ctx, view.Keys.Start, &owner); err != nil && ctx.Err() == nil && !r.Tasks.IsDraining() {
				r.Settings.Logger.WarnContext(ctx, "ledger: cleanup of an abandoned intent failed", "head", r.GetHeadName(view.Keys.Start), "error", err)
			}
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
	if err := background.Sleep(ctx, toDuration(owner.Expiry)); err != nil {
		return err
	}
	view, err := r.LoadHead(ctx, start, r.RequireFresh())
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
	resolution.Send(view)
	result, err := resolution.Wait(ctx)
	if err == nil && (wasPending || result.WasNeeded) {
		r.startResolvingParticipants(owner, status)
	}
	return err
}

func (r *Resolver) startResolvingParticipants(owner *head.Owner, status head.Status) {
	r.Telemetry.CountEvent(telemetry.IntentAbandoned)
	freshness := r.RequireFresh()
	for _, key := range owner.Participants {
		r.Tasks.StartTask(cleanupTimeout, func(ctx context.Context) {
			if view, err := r.LoadHead(ctx, key, freshness); err == nil {
				r.StartResolving(view, keyrange.ForKey(key), status)
			}
		})
	}
}
