package partition

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/atomicmax"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/clock"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// MaxClockLead is clock.MaxLead in microseconds.
const MaxClockLead = uint64(clock.MaxLead / time.Microsecond)

// errTimestampReached ends the search of WaitUntilReached.
var errTimestampReached = errors.New("a head has reached the timestamp")

// observedClocks has the maximum over all heads that the instance has decoded, and all timestamps that it has selected.
type observedClocks struct {
	clock atomicmax.Uint64
	// selected is not nil while a new member selects its clock, and is closed then.
	selected atomic.Pointer[chan struct{}]
}

// RunClockSelection calls selectClock. A member has to join first, so it does that in the background, and whatever takes a time calls WaitForClock.
func (m *Manager) RunClockSelection(ctx context.Context, selectClock func(context.Context)) {
	if m.Peers == nil {
		selectClock(ctx)
		return
	}
	selected := make(chan struct{})
	m.observed.selected.Store(&selected)
	m.Tasks.StartGoroutine(func(ctx context.Context) {
		defer close(selected)
		defer m.observed.selected.Store(nil)
		selectClock(ctx)
	})
}

// IsSelectingClock reports whether WaitForClock would wait.
func (m *Manager) IsSelectingClock() bool { return m.observed.selected.Load() != nil }

// WaitForClock returns at once, except in a new member that has not measured the fleet's clocks yet.
func (m *Manager) WaitForClock(ctx context.Context) error {
	if selected := m.observed.selected.Load(); selected != nil {
		select {
		case <-*selected:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// GetMaxWallMicros returns the highest known reading of any instance's wall clock. It is
// not extrapolated, so a wrong clock stops affecting it once the real time has passed that reading.
func (m *Manager) GetMaxWallMicros() uint64 {
	return max(m.Settings.GetWallMicros(), m.Store.GetStoredWallMicros())
}

// AdvanceClock returns a view of key's head whose clock is at least timestamp. It
// waits for a timestamp in the near future, and returns ErrInvalidArgument for a later one.
func (m *Manager) AdvanceClock(ctx context.Context, view *View, key string, timestamp uint64) (*View, error) {
	return m.advanceClock(ctx, view, key, timestamp, false)
}

// AdvanceContendedClock is AdvanceClock for a clock that other instances probably advance
// at the same time. It polls the head during its PUT, since their PUTs usually suffice.
func (m *Manager) AdvanceContendedClock(ctx context.Context, view *View, key string, timestamp uint64) (*View, error) {
	return m.advanceClock(ctx, view, key, timestamp, true)
}

func (m *Manager) advanceClock(ctx context.Context, view *View, key string, timestamp uint64, isLatencyCritical bool) (*View, error) {
	if view.Clock < timestamp {
		// A cached revision is often behind a clock that needs no PUT.
		freshness := Freshness{MaxAge: m.Store.GetDelay(policy.Timeout(policy.MaxWriteBaseAge))}
		if !m.isTimestampReached(timestamp) {
			freshness = m.RequireFresh()
		}
		current, err := m.loadPosition(ctx, directory.Position{Key: key}, demand{freshness, getWideExtent(view)})
		if err != nil {
			return nil, err
		}
		view = current
	}
	if view.Clock >= timestamp {
		return view, nil
	}
	if err := m.WaitUntilReached(ctx, timestamp); err != nil {
		return nil, err
	}
	// Advancing to the wall time serves the readers that follow, too.
	request := &head.Request{Kind: head.KindAdvanceClock, RoutingKey: key, MinTimestamp: timestamp, Timestamp: m.Settings.GetWallMicros()}
	result, err := m.submitRequest(ctx, view, request, isLatencyCritical)
	return result.View, err
}

// isTimestampReached reports whether the wall clock, or the clock of any head, is known to be at or above timestamp.
func (m *Manager) isTimestampReached(timestamp uint64) bool {
	reached := max(m.GetMaxWallMicros(), m.observed.clock.GetValue()+1)
	if reached > m.Settings.GetWallMicros()+MaxClockLead {
		reached += MaxClockLead // The database is ahead, and may have later commits in other heads.
	}
	return timestamp <= reached
}

// RecordReachedTimestamp keeps WaitUntilReached from refusing a timestamp that the instance has selected, after its wall clock has stepped back.
func (m *Manager) RecordReachedTimestamp(timestamp uint64) { m.observed.clock.RaiseValue(timestamp) }

// WaitForOracleFloor returns once a wall clock has reached floor, unless that is more than MaxClockLead ahead. No commit above
// floor may be visible earlier: a release that ignores the oracle could read it, and then commit below floor in another head.
func (m *Manager) WaitForOracleFloor(ctx context.Context, floor uint64) error {
	maxWallTime := m.GetMaxWallMicros()
	if floor <= maxWallTime || floor > m.Settings.GetWallMicros()+MaxClockLead {
		return nil
	}
	return background.SleepFor(ctx, time.Duration(min(floor-maxWallTime, MaxClockLead))*time.Microsecond)
}

// WaitUntilReached keeps a read from moving the timestamps of later commits into the future.
func (m *Manager) WaitUntilReached(ctx context.Context, timestamp uint64) error {
	if err := m.WaitForClock(ctx); err != nil {
		return err
	}
	wallTime := m.Settings.GetWallMicros()
	if timestamp <= wallTime || m.isTimestampReached(timestamp) {
		return nil
	}
	if lead := timestamp - wallTime; lead <= MaxClockLead {
		return background.SleepFor(ctx, time.Duration(lead)*time.Microsecond)
	}
	// timestamp may be that of a commit. Any head can be ahead, whatever the store:
	// an import and format 1 keep the timestamps of wrong wall clocks.
	err := m.VisitHeads(ctx, keyrange.Set{{}}, func(_ context.Context, view *View, _ keyrange.Set) (*View, error) {
		if m.isTimestampReached(timestamp) {
			return nil, errTimestampReached
		}
		return view, nil
	})
	if errors.Is(err, errTimestampReached) {
		return nil
	}
	if err != nil {
		return err
	}
	return fmt.Errorf("%w: timestamp %d is in the future: the current time is %d", failure.ErrInvalidArgument, timestamp, wallTime)
}
