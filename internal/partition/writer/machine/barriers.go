package machine

import (
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// A barrier is in the memory of the head's owner, or stored in the head. No result depends on either: the reader
// validates its cut. The one statement that a reader relies on is that of a Confirmation.

type placedBarrier struct {
	delivery.Barrier
	expiresAt time.Time
}

// Confirmation is the evidence of a conditional PUT: if the store accepts one, then
// the revision that it replaces was current at some time after the PUT was sent.
type Confirmation struct {
	// Base is the revision that the first PUT after the release replaces, or nil. It is final after WithdrawConfirmation.
	Base *delivery.View
	// Done is closed at the end of that PUT. IsAccepted is final then.
	Done       chan struct{}
	IsAccepted bool
}

// PlaceBarrier adds b. If the running batch has a request that b selects, it returns a channel that is closed at the end of that.
func (m *Machine) PlaceBarrier(now time.Time, b delivery.Barrier) (batchDone <-chan struct{}) {
	m.removeExpiredBarriers(now)
	m.barriers = append(m.barriers, placedBarrier{b, now.Add(b.Timeout)})
	if m.batch == nil || !slices.ContainsFunc(m.batch.entries, func(e batchEntry) bool { return b.DelaysRequest(e.Request, m.batch.Base.Clock) }) {
		return nil
	}
	return m.batch.done
}

// GetBarrierKeys returns the keys of the barriers with id.
func (m *Machine) GetBarrierKeys(now time.Time, id uint64) (keys keyrange.Set) {
	m.removeExpiredBarriers(now)
	for _, b := range m.barriers {
		if b.ID == id {
			keys = append(keys, b.Keys...)
		}
	}
	return keyrange.NewSet(keys...)
}

// ReleaseBarriers removes the barriers with id, and returns the Confirmation of the next PUT.
func (m *Machine) ReleaseBarriers(id uint64) *Confirmation {
	c := &Confirmation{Done: make(chan struct{})}
	m.barriers = slices.DeleteFunc(m.barriers, func(b placedBarrier) bool { return b.ID == id })
	m.confirmations = append(m.confirmations, c)
	m.requestRound()
	return c
}

// WithdrawConfirmation keeps a later PUT from setting c.Base.
func (m *Machine) WithdrawConfirmation(c *Confirmation) {
	m.confirmations = slices.DeleteFunc(m.confirmations, func(other *Confirmation) bool { return other == c })
}

func (m *Machine) removeExpiredBarriers(now time.Time) {
	m.barriers = slices.DeleteFunc(m.barriers, func(b placedBarrier) bool { return !now.Before(b.expiresAt) })
}

// hasBarriers reports whether a barrier is in place, or being released.
func (m *Machine) hasBarriers(now time.Time) bool {
	m.removeExpiredBarriers(now)
	return len(m.barriers)+len(m.confirmations) > 0
}

// applyBarriers returns the requests that may be written now, and the time at which the others may, or zero.
// A request is delayed once, and at most until the barriers that it first met have expired. All delayed requests then pass together.
func (m *Machine) applyBarriers(now time.Time, view *delivery.View, requests []*delivery.Pending) (passed []*delivery.Pending, firstDeadline time.Time) {
	stored := view.ListBarriers()
	for _, p := range requests {
		state := m.getState(p)
		switch wasDelayed, delay := state.barrierDelay != delayNotStarted, m.getBarrierDelay(now, view, stored, p.Request); {
		case wasDelayed && delay <= 0:
			state.barrierDelay = delayEnded
		case !wasDelayed && delay > 0:
			state.barrierDelay, state.barrierDeadline, p.HasWaitedForKeys = delayRunning, now.Add(delay), true
		}
		if state.barrierDelay == delayRunning && (firstDeadline.IsZero() || state.barrierDeadline.Before(firstDeadline)) {
			firstDeadline = state.barrierDeadline
		}
	}
	if !now.Before(firstDeadline) {
		for _, state := range m.states {
			if state.barrierDelay == delayRunning {
				state.barrierDelay = delayEnded
			}
		}
		return requests, time.Time{}
	}
	isTurnDelayed := false
	return slices.DeleteFunc(slices.Clone(requests), func(p *delivery.Pending) bool {
		isDelayed := m.states[p].barrierDelay == delayRunning || p.HasTurn && isTurnDelayed
		isTurnDelayed = isTurnDelayed || isDelayed && p.HasTurn
		return isDelayed
	}), firstDeadline
}

// getBarrierDelay returns the time until all barriers that select request have expired.
func (m *Machine) getBarrierDelay(now time.Time, view *delivery.View, stored []*head.Intent, request *head.Request) (delay time.Duration) {
	for index := range m.barriers {
		if b := &m.barriers[index]; b.DelaysRequest(request, view.Clock) {
			delay = max(delay, b.expiresAt.Sub(now))
		}
	}
	for _, in := range stored {
		if in.DelaysRequest(request, view.Clock) {
			age := time.Duration(m.env.Timing.GetConvergentMicros()-in.CreatedAt) * time.Microsecond
			delay = max(delay, policy.GetStoredBarrierDelay(time.Duration(in.Expiry)*time.Microsecond, age))
		}
	}
	if delay > 0 {
		delay = min(delay, m.env.getDelay(policy.MaxExclusiveDuration))
	}
	return delay
}

// waitForRelease sleeps for at most timeout. Only a GET shows the release of a stored barrier.
func (m *Machine) waitForRelease(now time.Time, view *delivery.View, timeout time.Duration) Action {
	if len(view.ListBarriers()) > 0 {
		interval := m.env.getDelay(policy.HeadRecheckInterval)
		if timeout = min(timeout, interval); now.Sub(view.RequestedAt) >= interval {
			m.effects = append(m.effects, ReloadHead{})
		}
	}
	return m.sleepFor(now, waitForInput, timeout)
}
