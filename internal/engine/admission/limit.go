package admission

import (
	"math"
	"time"
)

const (
	// A shortage of CPU never lowers the limit below minCPULimit, because other code may
	// be the cause. An overloaded store never lowers it below minStoreLimit.
	minCPULimit, minStoreLimit = 24, 8
	// Each probe multiplies the limit by one of these factors. The store's signal lags
	// by several round trips, and quicker steps would make the load oscillate.
	cpuDecrease, fastIncrease    = 7.0 / 8, 9.0 / 8
	storeDecrease, storeIncrease = 31.0 / 32, 129.0 / 128
	// storeMemory is the time after the store's last signal for which fastIncrease does not apply.
	storeMemory = 5 * time.Second
	// limitExpiry is the time after the last signal from which an idle limit ends.
	limitExpiry = time.Second
	// If the store's load stays above significantFall of its value for toleranceDelay, with
	// under 1.5 minStoreLimit operations, those are not the cause, and the tolerance rises.
	toleranceDelay  = 3 * time.Second
	significantFall = 0.75
	// The tolerance falls with the store's load, to 1, so that it is at most maxToleranceRatio times that.
	maxToleranceRatio = 4
	// Below idleShare of the tolerance, the limit rises as fast as it falls.
	idleShare = 0.5
)

// probe is what one probeInterval has shown.
type probe struct {
	isShortOfCPU bool
	// isStalled means that no operation has ended for stallTimeout.
	isStalled                  bool
	runningCount, waitingCount int
}

// concurrencyLimit is the feedback controller of a Controller.
type concurrencyLimit struct {
	// value is +Inf while nothing is limited.
	value float64
	// storeLoad is the last result of Controller.getStoreLoad. It is an overload from tolerance on.
	storeLoad, tolerance float64

	cpuSignalAt, storeSignalAt time.Time
	// referenceAt and referenceLoad are of the last probe that found many operations or a falling load.
	referenceAt   time.Time
	referenceLoad float64
}

func newConcurrencyLimit() concurrencyLimit {
	return concurrencyLimit{value: math.Inf(1), tolerance: 1}
}

func (l *concurrencyLimit) isActive() bool          { return !math.IsInf(l.value, 1) }
func (l *concurrencyLimit) isStoreOverloaded() bool { return l.storeLoad >= l.tolerance }

func (l *concurrencyLimit) setStoreLoad(storeLoad float64) {
	l.storeLoad, l.tolerance = storeLoad, max(min(l.tolerance, maxToleranceRatio*storeLoad), 1)
}

// needsProbes reports whether a probe can change the limit.
func (l *concurrencyLimit) needsProbes(runningCount int) bool {
	return l.isActive() || runningCount >= minCPULimit || runningCount >= minStoreLimit && l.isStoreOverloaded()
}

func (l *concurrencyLimit) applyProbe(p probe, now time.Time) {
	running := float64(p.runningCount)
	l.updateTolerance(running, now)
	isCPUOverloaded := p.isShortOfCPU && running >= minCPULimit
	switch {
	case p.runningCount == 0:
		l.value = math.Inf(1)
	case p.isStalled:
		l.value *= fastIncrease
	case isCPUOverloaded || l.isStoreOverloaded():
		if l.value = min(l.value, running); isCPUOverloaded {
			l.value, l.cpuSignalAt = max(l.value*cpuDecrease, min(l.value, minCPULimit)), now
		}
		if l.isStoreOverloaded() {
			l.value, l.storeSignalAt = max(l.value*storeDecrease, minStoreLimit), now
		}
	case p.waitingCount == 0 && now.Sub(l.cpuSignalAt) > limitExpiry && now.Sub(l.storeSignalAt) > limitExpiry:
		l.value = math.Inf(1)
	default:
		l.value = min(l.value, max(2*running, minCPULimit)) * l.selectIncrease(now)
	}
}

func (l *concurrencyLimit) selectIncrease(now time.Time) float64 {
	switch {
	case now.Sub(l.storeSignalAt) > storeMemory:
		return fastIncrease
	case l.storeLoad < idleShare*l.tolerance:
		return 1 / storeDecrease
	default:
		return storeIncrease
	}
}

func (l *concurrencyLimit) updateTolerance(running float64, now time.Time) {
	isLoadFalling := l.storeLoad < l.referenceLoad*significantFall
	if running >= 1.5*minStoreLimit || isLoadFalling {
		l.referenceAt, l.referenceLoad = now, l.storeLoad
	} else if l.isStoreOverloaded() && now.Sub(l.referenceAt) > toleranceDelay {
		l.tolerance, l.referenceAt, l.storeSignalAt = 2*l.storeLoad, now, time.Time{}
	}
}
