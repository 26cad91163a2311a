package outbox

import (
	"context"
	"errors"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

const (
	// The combiner rewrites its lease heartbeatPause after each reply. A writer
	// takes over a lease that it has seen unchanged for takeoverDelay on its own clock.
	heartbeatPause = 20 * time.Millisecond
	takeoverDelay  = 220 * time.Millisecond
	watchInterval  = 40 * time.Millisecond
	leaseTimeout   = 2 * time.Second
	// A combiner that gets no request from others for soloDelay returns heads to
	// their writers, and after idleDelay it resigns.
	soloDelay = 1500 * time.Millisecond
	idleDelay = 2500 * time.Millisecond
	// A combiner whose timers are late on average is short of CPU, and resigns. A
	// handover delays requests too, so that happens at most once per minTenure.
	latenessSmoothing = 32
	minTenure         = 15 * time.Second
	// For resignationMemory afterwards it leaves a free lease to others, until that has stalled.
	resignationMemory = time.Minute
)

// watchLease reads the lease while postings are waiting, and takes over if it is free or stalled.
func (g *group) watchLease(ctx context.Context) {
	for pause := time.Duration(0); g.continueWatching(background.SleepFor(ctx, pause)); {
		requestedAt := time.Now()
		stepContext, cancel := context.WithTimeout(ctx, leaseTimeout)
		current, err := g.store.GetObject(stepContext, g.names.GetLeaseName(g.number), objectstore.NoETag)
		if err == nil || errors.Is(err, objectstore.ErrNotFound) {
			if current.ETag != g.leaseETag || g.leaseSeenAt.IsZero() {
				g.leaseETag, g.leaseSeenAt = current.ETag, time.Now()
			}
			isStalled := requestedAt.Sub(g.leaseSeenAt) >= g.store.ScaleDelay(takeoverDelay)
			if err = nil; isStalled || decodeContent(codec.KindLease, current.Body).owner == 0 && !g.wasStarved() {
				err = g.takeOver(stepContext, current.ETag)
			}
		}
		pause = max(g.store.ScaleDelay(takeoverDelay)-time.Since(g.leaseSeenAt), watchInterval)
		if err != nil {
			g.reportFailure(ctx, "acquire lease", err)
			pause = leaseTimeout
		}
		cancel()
	}
}

func (s *Service) wasStarved() (wasStarved bool) {
	s.updateState(func() { wasStarved = !s.starvedAt.IsZero() && time.Since(s.starvedAt) < resignationMemory })
	return wasStarved
}

func (g *group) continueWatching(err error) (isWatching bool) {
	g.updateState(func() {
		g.isWatching = err == nil && g.role == nil && len(g.outbox.postings) > 0
		isWatching = g.isWatching
	})
	return isWatching
}

func (g *group) takeOver(ctx context.Context, eTag objectstore.ETag) error {
	if g.Settings.DeclineCombinerRole || g.Tasks.IsDraining() {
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
	ctx, cancel := context.WithTimeout(ctx, leaseTimeout)
	defer cancel()
	current, isOwn, err := g.store.SwapObject(ctx, storeio.Swap{
		Name: g.names.GetLeaseName(g.number), Body: g.encodeContent(codec.KindLease, owner, nil), ExpectedETag: eTag,
	})
	return current.ETag, isOwn, err
}

// waitForHeartbeat reports whether the instance should stay the combiner.
func (r *role) waitForHeartbeat(ctx context.Context) bool {
	dueAt := time.Now().Add(heartbeatPause)
	if background.SleepFor(ctx, heartbeatPause) != nil {
		return false
	}
	// One long pause is over by now, and says little about the next seconds.
	r.meanLateness += (min(time.Since(dueAt), 4*r.Settings.MaxSchedulingDelay) - r.meanLateness) / latenessSmoothing
	if r.meanLateness < r.Settings.MaxSchedulingDelay || time.Since(r.startedAt) < minTenure {
		return true
	}
	r.Telemetry.CountEvent(telemetry.CombineStarved)
	r.updateState(func() { r.starvedAt = time.Now() })
	return false
}

// keepLease runs the role until another instance takes over, the group is idle, or the instance closes or is short of CPU.
func (r *role) keepLease(ctx context.Context, eTag objectstore.ETag) {
	roleContext, stop := context.WithCancel(ctx)
	r.Tasks.StartGoroutine(func(context.Context) { r.pollOutboxes(roleContext, ctx) })
	isOwn := true
	for isOwn && r.waitForHeartbeat(ctx) && !r.Tasks.IsDraining() && r.getIdleDuration() < r.store.ScaleDelay(idleDelay) {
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
