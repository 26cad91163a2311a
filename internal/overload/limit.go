package overload

import (
	"math"
	"time"
)

const (
	// A shortage of CPU never lowers the limit below minCPULimit, because other code may
	// be the cause. An overloaded store never lowers it below minStoreLimit.
	minCPULimit, minStoreLimit = 24, 3
	// A sample changes the limit by one of these shares. The store's pressure lags by several round trips, and quicker steps would make the load oscillate.
	cpuStep, storeStep = 1.0 / 4, 1.0 / 16
	// limitIncrement is added by each sample without an overload. With factors alone, some instances would stay at the lowest limit.
	limitIncrement = 1.0 / 4
	// If no call ends for stallTimeout, the running ones are waiting for something else, possibly for nested calls.
	stallTimeout = 2500 * time.Millisecond
)

// limitSample is what one sampleInterval has shown.
type limitSample struct {
	cpuPressure, storePressure float64
	hasPeers                   bool
	// idleTime is the time since a call last ended.
	idleTime                   time.Duration
	runningCount, waitingCount int
}

// callLimit is the feedback controller of the count of concurrent application calls. Without it, an overloaded
// instance starts every call and finishes few: each waits longer, polls more, and leaves intents that expire.
type callLimit struct {
	// value is +Inf while nothing is limited.
	value float64
	// step is that of the last decrease, at decreasedAt.
	step        float64
	decreasedAt time.Time
}

func newCallLimit() callLimit { return callLimit{value: math.Inf(1)} }

func (l *callLimit) isActive() bool { return !math.IsInf(l.value, 1) }

// needsSamples reports whether a sample can change the limit.
func (l *callLimit) needsSamples(runningCount int, storePressure float64) bool {
	return l.isActive() || runningCount >= minCPULimit || runningCount >= minStoreLimit && storePressure >= 1
}

// applySample moves the limit by one step. It rises faster with each second without an overload.
func (l *callLimit) applySample(s limitSample, now time.Time) {
	running, calmTime := float64(s.runningCount), now.Sub(l.decreasedAt)
	floor, step := float64(minCPULimit), cpuStep
	if s.storePressure >= 1 {
		floor, step = minStoreLimit, storeStep
	} else if s.hasPeers {
		// A member can also refuse its peers' calls and give up units, so a moderate lag, as on a busy host, limits its own calls less.
		floor *= getServedShare(PriorityWait, 2*s.cpuPressure) / minServedShare
	}
	growth := 1 + min(l.step*calmTime.Seconds(), cpuStep)
	switch {
	case running == 0 || s.idleTime > stallTimeout:
		l.value = math.Inf(1)
	case s.storePressure >= 1 || s.cpuPressure >= 1 && running >= math.Floor(floor):
		l.value, l.step, l.decreasedAt = max(min(l.value, running)*(1-step), floor), step, now
	case s.waitingCount == 0 && calmTime > signalMemory:
		l.value = math.Inf(1)
	case s.storePressure >= sparePressure:
		l.value += limitIncrement
	default:
		l.value = min(l.value, max(2*running, minCPULimit))*growth + limitIncrement
	}
}
