package conflict

import (
	"context"
	"log/slog"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

const maxExpiryCheckCount = 64

// noticeExpiredIntents starts the cleanup of intents that look abandoned. Many
// instances read a busy head at once, so each does so with a probability that
// grows with the intent's age and falls with the head's traffic. A head has one
// combiner, which therefore starts early and always.
func (r *Resolver) noticeExpiredIntents(view *partition.View, isCombiner bool) {
	if !view.IsActive() {
		return // Its intents stay, so each check would start the next.
	}
	deferred := r.Partitions.Writers.ListDeferredAttempts(view)
	for index := range view.Intents {
		owner := view.Intents[index].Owner
		if slices.Contains(deferred, owner.Attempt) {
			continue
		}
		if isCombiner || !r.mayAwaitBatch(view, &view.Intents[index]) {
			r.noticeExpiredIntent(view, owner, isCombiner)
		}
	}
}

func (r *Resolver) noticeExpiredIntent(view *partition.View, owner head.Owner, isCombiner bool) {
	expiry := toDuration(owner.Expiry)
	overdue := float64(r.getAge(owner.CreatedAt).Abs()-expiry) / float64(policy.MaxLeaseFactor*expiry)
	needsCheck := isCombiner && r.getAge(owner.CreatedAt).Abs() > expiry/2 ||
		overdue > 0 && r.Settings.GetRandomFraction() <= overdue*overdue/max(1, view.Load.GetRate())
	if !needsCheck || !r.beginExpiryCheck(&owner) {
		return
	}
	r.Tasks.StartGoroutine(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, policy.CleanupTimeout)
		defer cancel()
		err := r.cleanUpIntent(ctx, view.Keys.Start, &owner)
		r.Telemetry.ReportFailure(ctx, "resolve abandoned intent", err, slog.String("head", r.Partitions.GetHeadName(view.Keys.Start)))
		r.mutex.Lock()
		defer r.mutex.Unlock()
		delete(r.expiryChecks, owner.ID)
	})
}

func (r *Resolver) beginExpiryCheck(owner *head.Owner) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.expiryChecks) >= maxExpiryCheckCount || r.expiryChecks[owner.ID] {
		return false
	}
	r.expiryChecks[owner.ID] = true
	return true
}

// cleanUpIntent clears all intents of owner, if the one in the head at start
// outlasts another expiry on the local clock. A wrong wall clock therefore
// never makes a reader abort a running transaction.
func (r *Resolver) cleanUpIntent(ctx context.Context, start string, owner *head.Owner) error {
	if err := background.SleepFor(ctx, toDuration(owner.Expiry)); err != nil {
		return err
	}
	view, err := r.Partitions.LoadExtent(ctx, head.Extent{Keys: keyrange.ForKey(start), Attempt: owner.Attempt}, r.Partitions.RequireFresh())
	if err != nil || view.FindIntent(owner.ID) == nil {
		return err
	}
	status, _, err := r.loadStatus(ctx, owner.Attempt, r.Partitions.RequireFresh())
	if err != nil || status.IsHold() && r.hasLease(owner, status) {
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
	resolution.AcceptPartialView() // After a stall, an owner answers thousands of these at once.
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
		r.Tasks.StartTask(policy.CleanupTimeout, func(ctx context.Context) {
			if view, err := r.Partitions.LoadExtent(ctx, head.Extent{Keys: keyrange.ForKey(key)}, freshness); err == nil {
				r.StartResolving(view, keyrange.ForKey(key), status)
			}
		})
	}
}
