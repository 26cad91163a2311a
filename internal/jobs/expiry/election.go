package expiry

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// See journal/record-expiry.md.
const (
	passInterval      = time.Second
	heartbeatInterval = 2 * time.Second
	// leaderTimeout is the age of the heartbeat at which another instance takes over.
	leaderTimeout = 5 * time.Second
	// fleetProbeInterval is the mean time between two probes of all followers together.
	fleetProbeInterval = 2 * time.Second
	// A follower's interval grows by at most maxProbeIntervalGrowth per probe, up to maxProbeInterval.
	maxProbeIntervalGrowth = 4
	maxProbeInterval       = 2 * time.Hour
	// resignationTimeout bounds the delay of Close while the store is unavailable.
	resignationTimeout = 2 * time.Second
)

// electionState is the content of the object that names the leader of one index: the instance that runs its passes.
type electionState struct {
	// leaderID is 0 after a resignation.
	leaderID uint64
	// heartbeatMicros is the leader's confirmed time. A leader whose clock is behind, and delays the expiry, so looks dead.
	heartbeatMicros int64
	// probeCount counts the probes of all followers.
	probeCount uint64
	// followerMicros sums, over the probes since probeCount was sumStartCount, the time since the follower's previous counted probe.
	// It so grows at the rate of the count of followers that exist at once. Version 0.5 drops it, which restarts the sum.
	followerMicros, sumStartCount uint64
	// isProvisional means that the leader has sent no heartbeat, and has just started or has failed its last pass.
	// It may be a short-lived process, or unable to delete.
	isProvisional bool
}

// candidate is one instance's part in the election.
//
// The followers probe the object to detect a dead leader. Each finds the count of the others' probes since its own last one, and sets
// its interval so that all together probe once per fleetProbeInterval. The request rate so does not depend on the count of instances.
// New followers probe more often, so the interval is also at most fleetProbeInterval for each follower that exists at once.
type candidate struct {
	*sweeper
	store *storeio.Client
	name  string
	id    uint64

	probeInterval time.Duration
	// probed is the state after the last probe, at probedAt. heartbeatSeenAt is when its heartbeat was first read.
	probed                    electionState
	probedAt, heartbeatSeenAt time.Time
	// countedAt is the time up to which followerMicros includes this follower.
	countedAt, declaredAt time.Time
	// hasFailed means that a pass has failed, and that no probe has found a working leader since.
	hasFailed bool
}

// declaredIndexes has the names of the objects of the instance's candidates.
type declaredIndexes struct{ names sync.Map }

// DeclareExpiry makes the instance take part in the expiry by index until it is closed.
func DeclareExpiry(e *engine.Engine, index *catalog.IndexDeclaration) error {
	s, err := newSweeper(e, index)
	if err != nil {
		return err
	}
	store := e.GetResolver().Store
	if store.Tasks.IsDraining() {
		return failure.ErrClosed
	}
	name := e.GetResolver().Partitions.Directory.Names.GetScheduleName(head.GetID("expiry " + index.Table.Name + " " + index.Name))
	if _, isDeclared := engine.GetExtensionState[declaredIndexes](e).names.LoadOrStore(name, true); isDeclared {
		return fmt.Errorf("%w: an expiry is already declared for %v", failure.ErrInvalidArgument, index)
	}
	c := &candidate{sweeper: s, store: store, name: name, id: max(store.Settings.GetRandom(), 1), probeInterval: fleetProbeInterval, countedAt: time.Now(), declaredAt: time.Now()}
	store.Tasks.StartGoroutine(c.runUntilClosed)
	return nil
}

func (c *candidate) runUntilClosed(ctx context.Context) {
	defer c.store.Telemetry.ObserveGauge(telemetry.ExpiryLag, c.index.Table.Name, c.getLagSeconds)()
	for tasks := c.store.Tasks; !tasks.IsDraining(); {
		isLeader, err := c.probeLeader(ctx)
		if isLeader {
			err = c.runAsLeader(ctx)
			c.countedAt, c.hasFailed = time.Now(), err != nil
		}
		// After a failed pass, the lag grows until a probe finds that another instance works.
		if err == nil {
			c.oldestDueTime.Store(nil)
		}
		c.reportFailure(ctx, err)
		_ = background.SleepUnless(ctx, c.store.Settings.AddJitter(c.probeInterval), tasks.GetDraining()) // ctx ends only during Close.
	}
}

func (c *candidate) reportFailure(ctx context.Context, err error) {
	if !errors.Is(err, failure.ErrReadOnly) {
		c.store.Telemetry.ReportFailure(ctx, "expire records", err, slog.String("table", c.index.Table.Name))
	}
}

// updateState stores the result of edit with one conditional PUT, and returns the state that follows the one that edit has received.
func (c *candidate) updateState(ctx context.Context, edit func(*electionState) bool) (state electionState, isStored bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, c.store.Settings.OperationTimeout)
	defer cancel()
	object, err := c.store.GetObject(ctx, c.name, objectstore.NoETag)
	if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
		return state, false, err
	}
	if state = decodeState(object.Body); !edit(&state) {
		return state, false, nil
	}
	var e codec.Encoder
	e.PutUint(state.leaderID)
	e.PutInt(state.heartbeatMicros)
	e.PutUint(state.probeCount)
	e.PutUint(c.store.Settings.GetRandom())
	e.PutUint(state.followerMicros)
	e.PutUint(state.sumStartCount)
	e.PutBool(state.isProvisional)
	object, isStored, err = c.store.SwapObject(ctx, storeio.Swap{Name: c.name, Body: codec.SealEnvelope(codec.KindSchedule, e.Bytes), ExpectedETag: object.ETag})
	if !isStored {
		state = decodeState(object.Body)
	}
	return state, isStored, err
}

// decodeState returns the zero state for a missing or damaged object.
func decodeState(body []byte) electionState {
	d, err := codec.OpenEnvelope(codec.KindSchedule, body)
	if err != nil {
		return electionState{}
	}
	state := electionState{leaderID: d.GetUint(), heartbeatMicros: d.GetInt(), probeCount: d.GetUint()}
	d.GetUint() // The nonce.
	if state.sumStartCount = state.probeCount; d.GetRemainingSize() > 0 {
		state.followerMicros, state.sumStartCount, state.isProvisional = d.GetUint(), d.GetUint(), d.GetBool()
	}
	return state
}

func (c *candidate) getConfirmedMicros() int64 {
	now, _ := c.store.GetConfirmedTime()
	return now.UnixMicro()
}

// probeLeader counts a probe, and reports whether the instance has replaced a leader that has resigned, looks dead or is provisional.
// The first probe of a follower only reads, unless the last heartbeat or takeover is older than leaderTimeout.
// Short-lived processes so take over at most once in that time, and do not compete with the others' PUTs.
func (c *candidate) probeLeader(ctx context.Context) (isLeader bool, err error) {
	startedAt, isFirst := time.Now(), c.probedAt.IsZero()
	isProvisional := c.hasFailed || startedAt.Sub(c.declaredAt) < leaderTimeout
	state, isStored, err := c.updateState(ctx, func(state *electionState) bool {
		now := c.getConfirmedMicros()
		// The monotonic clock ends a heartbeat that is in the future by this instance's clocks.
		isUnchanged := state.heartbeatMicros == c.probed.heartbeatMicros && time.Since(c.heartbeatSeenAt) > leaderTimeout
		if state.leaderID == 0 && !isFirst || now-state.heartbeatMicros > leaderTimeout.Microseconds() || isUnchanged || state.isProvisional && !isProvisional {
			state.leaderID, state.heartbeatMicros, state.isProvisional = c.id, now, isProvisional
		} else if isFirst {
			return false
		}
		state.probeCount++
		state.followerMicros += uint64(startedAt.Sub(c.countedAt).Microseconds())
		return true
	})
	if err != nil {
		return false, err
	}
	if isStored {
		c.countedAt = startedAt
	}
	if !isFirst {
		c.adaptProbeInterval(state, isStored)
	}
	c.hasFailed = c.hasFailed && (state.leaderID == 0 || state.isProvisional)
	if state.heartbeatMicros != c.probed.heartbeatMicros {
		c.heartbeatSeenAt = time.Now()
	}
	c.probed, c.probedAt = state, time.Now()
	return state.leaderID == c.id, nil
}

// adaptProbeInterval scales the interval by the probes between c.probed and state. isStored is false if the last one has lost its PUT.
func (c *candidate) adaptProbeInterval(state electionState, isStored bool) {
	if state.probeCount <= c.probed.probeCount {
		return
	}
	elapsed := max(time.Since(c.probedAt), time.Microsecond)
	growth := float64(state.probeCount-c.probed.probeCount) * float64(fleetProbeInterval) / float64(elapsed)
	interval := float64(c.probeInterval) * min(growth, maxProbeIntervalGrowth)
	if !isStored && growth > maxProbeIntervalGrowth {
		// Above the rate that one object takes, the sum misses followers. At a lower rate, a lost PUT is a coincidence.
		interval = 2 * float64(c.probeInterval)
	} else if state.sumStartCount == c.probed.sumStartCount {
		followerCount := float64(state.followerMicros-c.probed.followerMicros) / float64(elapsed.Microseconds())
		interval = min(interval, followerCount*float64(fleetProbeInterval))
	}
	c.probeInterval = min(max(time.Duration(interval), fleetProbeInterval), maxProbeInterval)
}

// runAsLeader runs passes until one fails, another instance takes over, or Close begins. Heartbeats
// follow only the rounds that succeed, so an instance that cannot delete does not stay the leader.
func (c *candidate) runAsLeader(ctx context.Context) error {
	tasks := c.store.Tasks
	tasks.BeginTask() // Close waits for the resignation.
	defer tasks.EndTask()
	defer c.resignLeadership(ctx)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tasks.StartGoroutine(func(context.Context) {
		defer cancel()
		select {
		case <-tasks.GetDraining():
		case <-ctx.Done():
		}
	})

	isLeader, heartbeatAt := true, time.Now()
	renewLeadership := func() bool {
		if startedAt := time.Now(); startedAt.Sub(heartbeatAt) >= heartbeatInterval {
			state, isStored, err := c.updateState(ctx, func(state *electionState) bool {
				state.heartbeatMicros, state.isProvisional = c.getConfirmedMicros(), false
				return state.leaderID == c.id
			})
			if isLeader = err == nil && state.leaderID == c.id; isStored {
				heartbeatAt = startedAt
			}
		}
		return isLeader
	}
	for {
		startedAt := time.Now()
		if err := c.runPass(ctx, renewLeadership); err != nil || !isLeader {
			return err
		}
		c.reportFailure(ctx, c.skipErr)
		if err := background.SleepFor(ctx, passInterval-time.Since(startedAt)); err != nil {
			return err
		}
	}
}

// resignLeadership saves the successor the wait for leaderTimeout. Its failure has no other effect.
func (c *candidate) resignLeadership(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, resignationTimeout)
	defer cancel()
	_, _, _ = c.updateState(ctx, func(state *electionState) bool {
		isLeader := state.leaderID == c.id
		state.leaderID = 0
		return isLeader
	})
}
