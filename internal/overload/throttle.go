package overload

import (
	"sync"
	"sync/atomic"
	"time"
)

// Throttle refuses calls on behalf of a unit that refuses most of them. Each refusal costs its member a
// tenth of a served call, so the retries of a large fleet would otherwise leave that no CPU time to recover.
//
// It sends twice the share of calls that has lately been served, and at least two calls per signalMemory. The zero value is ready for use.
type Throttle struct {
	mutex   sync.Mutex
	targets map[ThrottleTarget]throttleState
	// mayHaveTargets is false only if targets is empty. Calls then need no lock.
	mayHaveTargets atomic.Bool
}

// ThrottleTarget is the calls of one priority to one head or replica.
type ThrottleTarget struct {
	Unit     uint64
	Priority Priority
}

type throttleState struct {
	// refusedShare includes the refusals of the Throttle.
	refusedShare float64
	sentAt       time.Time
}

func (s throttleState) isExpired() bool {
	return s.refusedShare < 1.0/(2*objectSampleCount) || time.Since(s.sentAt) > 2*signalMemory
}

// ShouldSend reports whether a call is sent. If so, RecordReply follows its reply. drawFraction returns a random number in [0, 1).
func (t *Throttle) ShouldSend(target ThrottleTarget, drawFraction func() float64) bool {
	if !t.mayHaveTargets.Load() {
		return true
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state, found := t.targets[target]
	if !found || state.isExpired() {
		delete(t.targets, target)
		t.mayHaveTargets.Store(len(t.targets) > 0)
		return true
	}
	shouldSend := time.Since(state.sentAt) > signalMemory/2 || drawFraction() < 2*(1-state.refusedShare)
	if shouldSend {
		state.sentAt = time.Now()
	} else {
		state.refusedShare = addToShare(state.refusedShare, true, objectSampleCount)
	}
	t.targets[target] = state
	return shouldSend
}

// IsTooLate reports whether a call with deadline would commit at a unit that is refusing transactions, without the time for a slow answer.
func (t *Throttle) IsTooLate(target ThrottleTarget, deadline time.Time) bool {
	if target.Priority != PriorityRunningCommit || deadline.IsZero() || time.Until(deadline) >= maxRequiredTime {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.isRefusingLocked(target) || t.isRefusingLocked(ThrottleTarget{target.Unit, PriorityNewCommit})
}

// isRefusingLocked forgets target once no call has been sent for signalMemory. While
// IsTooLate refuses every call, no reply can show that the unit has recovered.
func (t *Throttle) isRefusingLocked(target ThrottleTarget) bool {
	if time.Since(t.targets[target].sentAt) > signalMemory {
		delete(t.targets, target)
	}
	return !t.targets[target].isExpired()
}

// RecordReply counts a call that was served or refused. Maintenance and commits in doubt are never throttled.
func (t *Throttle) RecordReply(target ThrottleTarget, isRefused bool) {
	if !isRefused && !t.mayHaveTargets.Load() {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state, found := t.targets[target]
	if !found {
		if !isRefused || target.Priority >= PriorityMaintenance {
			return
		}
		if state.sentAt = time.Now(); t.targets == nil {
			t.targets = map[ThrottleTarget]throttleState{}
		}
		if len(t.targets) >= maxObjectCount {
			clear(t.targets)
		}
	}
	state.refusedShare = addToShare(state.refusedShare, isRefused, objectSampleCount)
	t.targets[target] = state
	t.mayHaveTargets.Store(true)
}
