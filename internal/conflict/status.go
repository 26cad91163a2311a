// Package conflict decides what becomes of the intents that readers and writers
// find: it looks up, pushes, aborts and resolves their attempts.
package conflict

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/instance"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

const finalStatusCacheSize = 4096

// Resolver is one instance's access to the status of attempts.
type Resolver struct {
	instance.Services
	Store      *storeio.Client
	Partitions *partition.Manager

	finalStatuses *lru.Cache[head.Attempt, head.Status]
	// waitStarts has the time of the first wait for each lease, so that the waits of short calls add up.
	waitStarts *lru.Cache[leaseID, time.Time]
	// batchableCount counts the committed intents of this instance that isBatchable has accepted.
	batchableCount atomic.Uint64

	mutex sync.Mutex
	// expiryChecks has the attempts whose intents are being checked for abandonment.
	expiryChecks map[tree.TransactionID]bool
}

// NewResolver returns a Resolver that cleans up the abandoned intents that manager loads.
func NewResolver(manager *partition.Manager) *Resolver {
	r := &Resolver{Services: manager.Services, Store: manager.Store, Partitions: manager, expiryChecks: map[tree.TransactionID]bool{}}
	r.finalStatuses, _ = lru.New[head.Attempt, head.Status](finalStatusCacheSize) // Fails only for a size below 1.
	r.waitStarts, _ = lru.New[leaseID, time.Time](finalStatusCacheSize)
	manager.OnHeadLoaded = r.noticeExpiredIntents
	manager.Appends.ComputeBound = r.computeSharedBound
	manager.OnFinalStatus = func(status head.Status) { r.RememberStatus(status) }
	return r
}

// RememberStatus caches status if it is final, and returns it.
func (r *Resolver) RememberStatus(status head.Status) head.Status {
	if status.State != head.StatePending && !status.IsPresumed {
		cached := head.Status{Attempt: status.Attempt, State: status.State, Timestamp: status.Timestamp}
		cached.PrimaryKey = strings.Clone(cached.PrimaryKey) // Not a part of a head's payload.
		r.finalStatuses.Add(cached.Attempt, cached)
	}
	return status
}

// FindFinalStatus returns the status of attempt if RememberStatus has cached it.
func (r *Resolver) FindFinalStatus(attempt head.Attempt) (head.Status, bool) {
	return r.finalStatuses.Peek(attempt)
}

// readStatus returns the status of attempt in view, which owns its primary key, or in a later view.
func (r *Resolver) readStatus(ctx context.Context, view *partition.View, attempt head.Attempt) (status head.Status, source *partition.View, err error) {
	err = r.Partitions.ReadTrees(ctx, view, attempt.PrimaryKey, func(view *partition.View) (err error) {
		status, err = view.GetStatus(ctx, r.Partitions.Objects, attempt)
		source = view
		return err
	})
	return r.RememberStatus(status), source, err
}

// loadStatus returns the status of attempt. The view is nil if the status is final and was cached.
func (r *Resolver) loadStatus(ctx context.Context, attempt head.Attempt, freshness partition.Freshness) (head.Status, *partition.View, error) {
	if status, found := r.finalStatuses.Get(attempt); found {
		return status, nil, nil
	}
	r.Telemetry.CountEvent(telemetry.IntentLookedUp)
	view, err := r.Partitions.LoadExtent(ctx, head.Extent{Keys: keyrange.ForKey(attempt.PrimaryKey), Attempt: attempt}, freshness)
	if err != nil {
		return head.Status{}, nil, err
	}
	return r.readStatus(ctx, view, attempt)
}

// GetStatus returns the status of the owner of an intent in intentView. A pending
// attempt was not serialized before the time at which intentView was current.
func (r *Resolver) GetStatus(ctx context.Context, intentView *partition.View, owner *head.Owner) (head.Status, error) {
	return r.GetStatusFrom(ctx, intentView, intentView, owner)
}

// GetStatusFrom is GetStatus for the time at which source was current. It sends no lookup if source has the status.
func (r *Resolver) GetStatusFrom(ctx context.Context, source, intentView *partition.View, owner *head.Owner) (status head.Status, err error) {
	freshness := r.Partitions.RequireFresh()
	isValid := true
	err = background.RunParallel(ctx, 1+min(len(owner.UnlockedReads), 1), func(ctx context.Context, index int) (err error) {
		switch {
		case index == 1:
			_, isValid, err = r.ValidateUnlockedReads(ctx, owner, freshness)
		case source.OwnsStatusOf(owner.Attempt):
			status, _, err = r.readStatus(ctx, source, owner.Attempt)
		default:
			status, _, err = r.loadStatus(ctx, owner.Attempt, freshness)
		}
		return err
	})
	if err == nil && status.IsPresumed {
		return r.ConfirmAbort(ctx, intentView, status)
	}
	if r.mayAwaitBatch(intentView, intentView.FindIntent(owner.ID)) && r.Partitions.Planner.NeedsCleanup(intentView, err == nil && status.State == head.StatePending) {
		r.noticeExpiredIntent(intentView, *owner, false)
	}
	if err != nil || isValid || status.State != head.StatePending {
		return status, err
	}
	// The attempt may have validated before the change. If it went on to commit,
	// it would precede a commit that has already been acknowledged.
	status, _, err = r.AbortAttempt(ctx, owner.Attempt)
	return status, err
}

// ValidateUnlockedReads reports whether owner's unlocked reads are unchanged and
// have no write intent or new fence. It returns the heads that show this.
func (r *Resolver) ValidateUnlockedReads(ctx context.Context, owner *head.Owner, freshness partition.Freshness) (views []*partition.View, isValid bool, err error) {
	views = make([]*partition.View, len(owner.UnlockedReads))
	changed := make([]bool, len(views))
	err = background.RunParallel(ctx, len(views), func(ctx context.Context, index int) error {
		read := owner.UnlockedReads[index]
		view, err := r.Partitions.LoadExtent(ctx, head.Extent{Keys: read.Keys}, freshness)
		if err != nil {
			return err
		}
		return r.Partitions.ReadTrees(ctx, view, read.Keys.Start, func(view *partition.View) (err error) {
			views[index] = view
			_, isFenced := view.FindViolatedFence(owner.Fences)
			changed[index] = isFenced || !view.Keys.ContainsRange(read.Keys) || slices.ContainsFunc(view.Intents, func(in head.Intent) bool {
				return in.HasWriteIn(read.Keys) && !slices.Contains(read.Observed, in.ID)
			})
			if !changed[index] {
				changed[index], err = view.HasChanged(ctx, r.Partitions.Objects, read)
			}
			return err
		})
	})
	return views, !slices.Contains(changed, true), err
}

// PushAttempt returns the status of attempt. If that is pending, the attempt
// can only commit above timestamp. A presumed abort comes with an error, which ConfirmAbort may overrule.
func (r *Resolver) PushAttempt(ctx context.Context, attempt head.Attempt, timestamp uint64) (head.Status, error) {
	status, err := r.pushStatusObject(ctx, attempt, timestamp)
	if status.IsPresumed {
		err = errAbortUnconfirmed
	}
	return status, err
}

// PushAttemptFrom is PushAttempt that sends no request if source, of any age, has attempt as pending at a clock of at least timestamp.
func (r *Resolver) PushAttemptFrom(ctx context.Context, source *partition.View, attempt head.Attempt, timestamp uint64) (head.Status, error) {
	if source.Clock >= timestamp && source.OwnsStatusOf(attempt) {
		if status, _, err := r.readStatus(ctx, source, attempt); err != nil || status.State == head.StatePending {
			return status, err
		}
	}
	return r.PushAttempt(ctx, attempt, timestamp)
}

func (r *Resolver) pushStatusObject(ctx context.Context, attempt head.Attempt, timestamp uint64) (head.Status, error) {
	status, view, err := r.loadStatus(ctx, attempt, partition.Freshness{})
	if err != nil || status.State != head.StatePending || view.Clock >= timestamp {
		return status, err
	}
	r.Telemetry.CountEvent(telemetry.IntentPushed)
	if view, err = r.Partitions.AdvanceContendedClock(ctx, view, attempt.PrimaryKey, timestamp); err != nil {
		return status, err
	}
	status, _, err = r.readStatus(ctx, view, attempt)
	return status, err
}

// AbortAttempt returns the final status of attempt, which is committed if the
// abort came too late. wasPending reports whether this call may have aborted it.
func (r *Resolver) AbortAttempt(ctx context.Context, attempt head.Attempt) (status head.Status, wasPending bool, err error) {
	status, view, err := r.loadStatus(ctx, attempt, r.Partitions.GetWriteBaseFreshness(r.Settings.ResultRetention/8, true))
	if err != nil || status.State != head.StatePending {
		return status, false, err
	}
	r.Telemetry.CountEvent(telemetry.IntentAborted)
	submission := r.Partitions.NewSubmission(attempt.NewStatusRequest(head.KindAbort), partition.Freshness{})
	submission.AcceptPartialView()
	submission.JoinTrace(ctx)
	submission.SendRequest(view)
	result, err := submission.WaitForOutcome(ctx)
	if err != nil {
		return status, false, err
	}
	status, _, err = r.readStatus(ctx, result.View, attempt)
	return status, result.WasNeeded, err
}

// NewResolution returns the Submission that applies a final status to the intent in key's head.
func (r *Resolver) NewResolution(key string, status head.Status) *partition.Submission {
	status.Rejection = head.Rejection{}
	return r.Partitions.NewSubmission(&head.Request{Kind: head.KindResolve, RoutingKey: key, Status: status}, partition.Freshness{})
}

// StartResolving queues the resolution of an attempt's intent in view's head
// before it returns. In the background, it continues in the heads that keys has been split into.
func (r *Resolver) StartResolving(view *partition.View, keys keyrange.Range, status head.Status) {
	submission := r.NewResolution(keys.Start, status)
	submission.AllowDeferral()
	submission.SendRequest(view)
	r.Tasks.StartTask(policy.CleanupTimeout, func(ctx context.Context) {
		result, err := submission.WaitForOutcome(ctx)
		r.Telemetry.ReportFailure(ctx, "resolve intent", err)
		if err != nil || result.View.Keys.ContainsRange(keys) {
			return // Whoever finds the intent later resolves it.
		}
		keys.Start = result.View.Keys.End
		r.reloadAndResolve(ctx, keys, status)
	})
}

func (r *Resolver) reloadAndResolve(ctx context.Context, keys keyrange.Range, status head.Status) {
	view, err := r.Partitions.LoadExtent(ctx, head.Extent{Keys: keyrange.ForKey(keys.Start)}, r.Partitions.RequireFresh())
	if err != nil {
		r.Telemetry.ReportFailure(ctx, "resolve intent", err)
		return
	}
	r.StartResolving(view, keys, status)
}

// StartResolvingLater is StartResolving for an attempt whose waiters are about to write
// its heads, and would lose races against its PUTs. It reloads the head, which they may have resolved.
func (r *Resolver) StartResolvingLater(view *partition.View, keys keyrange.Range, status head.Status) {
	delay := r.Partitions.Planner.GetContendedResolveDelay(view)
	if delay == 0 {
		r.StartResolving(view, keys, status)
		return
	}
	r.Tasks.StartTask(policy.CleanupTimeout, func(ctx context.Context) {
		if background.SleepUnless(ctx, delay, r.Tasks.GetDraining()) != nil {
			return
		}
		r.reloadAndResolve(ctx, keys, status)
	})
}
