package outbox

import (
	"context"
	"errors"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// watchLease reads the lease while postings are waiting, and takes over if it is free or stalled.
func (g *group) watchLease(ctx context.Context) {
	isVacant := true
	for pause := time.Duration(0); g.continueWatching(background.SleepFor(ctx, pause)); {
		requestedAt, timeout := time.Now(), g.getLeaseTimeout()
		stepContext, cancel := context.WithTimeout(overload.WithPriority(ctx, overload.PriorityRead), g.store.GetDelay(policy.CombinerRequestTimeout))
		current, err := g.store.GetObject(stepContext, g.names.GetLeaseName(g.number), objectstore.NoETag)
		if err == nil || errors.Is(err, objectstore.ErrNotFound) {
			lease := decodeContent(codec.KindLease, current.Body)
			if current.ETag != g.leaseETag || g.leaseSeenAt.IsZero() {
				g.leaseETag, g.leaseSeenAt = current.ETag, time.Now()
				g.updateState(func() { g.combinerLag, g.lagReadAt = lease.getLag(), time.Now() })
			}
			if isVacant = isVacant && lease.owner == 0; isVacant {
				g.updateState(func() { g.vacantAt = time.Now() })
			}
			if timeout = g.getLeaseTimeout(); lease.owner == 0 {
				timeout = g.getYieldDuration()
			}
			if err = nil; max(requestedAt.Sub(g.leaseSeenAt), 0) >= timeout {
				err, timeout = g.takeOver(stepContext, current.ETag), g.getLeaseTimeout()
			}
		}
		pause = max(min(timeout-time.Since(g.leaseSeenAt), g.store.GetDelay(policy.LeaseTimeout)), g.store.GetDelay(policy.PollInterval))
		if err != nil {
			g.reportFailure(ctx, "acquire lease", err)
			pause = g.store.GetDelay(policy.CombinerRequestTimeout)
		}
		cancel()
	}
}

// getLeaseTimeout allows for a store that refuses requests. It delays the combiner's renewals too, and would delay those of a successor.
func (g *group) getLeaseTimeout() time.Duration {
	if g.store.WasThrottled() {
		return g.extendTimeout(g.number, policy.DeliveryTimeout)
	}
	return g.extendTimeout(g.number, policy.LeaseTimeout)
}

// getCombinerLag returns the lag that a group's lease has lately shown.
func (s *Service) getCombinerLag(number uint64) (lag time.Duration) {
	s.updateState(func() {
		if g := s.getGroupLocked(number); time.Since(g.lagReadAt) < s.store.GetDelay(policy.UnattendedRequestTimeout) {
			lag = g.combinerLag
		}
	})
	return lag
}

// extendTimeout adds the time that a group's combiner waits for its CPU. Taking over from a combiner that is only
// late, posting again or writing beside it would all add to its load, or to that of its successor.
func (s *Service) extendTimeout(number uint64, timeout policy.Timeout) time.Duration {
	return s.store.GetDelay(timeout) + overload.GetLagTime(s.getCombinerLag(number))
}

func (g *group) continueWatching(err error) (isWatching bool) {
	g.updateState(func() {
		g.isWatching = err == nil && g.role == nil && len(g.outbox.postings) > 0
		isWatching = g.isWatching
	})
	return isWatching
}

func (g *group) takeOver(ctx context.Context, eTag objectstore.ETag) error {
	if g.Settings.DeclineCombinerRole || !g.store.IsLongLived() || g.Tasks.IsDraining() {
		g.updateState(func() { g.unservedAt = time.Now() })
		g.host.WakeQueues()
		return nil
	}
	eTag, isOwn, err := g.swapLease(ctx, eTag, g.instanceID)
	if !isOwn {
		return err
	}
	g.Telemetry.CountEvent(telemetry.CombineTakeover)
	r := newRole(g)
	g.updateState(func() { g.role = r })
	g.host.WakeQueues()
	g.Tasks.BeginTask() // Close waits for the resignation.
	g.Tasks.StartGoroutine(func(ctx context.Context) {
		defer g.Tasks.EndTask()
		r.keepLease(ctx, eTag)
	})
	return nil
}

func (g *group) swapLease(ctx context.Context, eTag objectstore.ETag, owner uint64) (objectstore.ETag, bool, error) {
	ctx, cancel := context.WithTimeout(ctx, g.store.GetDelay(policy.CombinerRequestTimeout))
	defer cancel()
	current, isOwn, err := g.store.SwapObject(ctx, storeio.Swap{
		Name: g.names.GetLeaseName(g.number), Body: encodeContent(g.store, codec.KindLease, owner, nil), ExpectedETag: eTag,
		IsShared: g.CombinesGroup(g.number),
	})
	return current.ETag, isOwn, err
}

func (r *role) isIdle() (isIdle bool) {
	r.updateState(func() { isIdle = r.getIdleDurationLocked() >= 2*r.store.GetDelay(policy.GroupIdleDelay) })
	return isIdle
}

// keepLease runs the role until another instance takes over, the group is idle, or the instance closes or is short of CPU.
func (r *role) keepLease(ctx context.Context, eTag objectstore.ETag) {
	defer r.Overload.WatchLag()()
	roleContext, stop := context.WithCancel(ctx)
	r.Tasks.StartGoroutine(func(context.Context) {
		r.pollOutboxes(roleContext, overload.WithPriority(ctx, overload.PriorityRunningCommit))
	})
	isOwn := true
	for isOwn && background.SleepFor(ctx, policy.LeaseRenewalPause) == nil && r.checkCPU() && !r.Tasks.IsDraining() && !r.isIdle() {
		var err error
		eTag, isOwn, err = r.swapLease(ctx, eTag, r.instanceID)
		r.reportFailure(ctx, "renew lease", err) // A writer takes over.
	}
	stop()
	r.updateState(func() { r.role = nil })
	r.host.WakeQueues()
	if isOwn {
		_, _, err := r.swapLease(ctx, eTag, 0)
		r.reportFailure(ctx, "release lease", err) // The lease stalls.
	}
}
