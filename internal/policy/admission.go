package policy

import (
	"math"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
)

// Admission of application calls.
const (
	// AdmissionSampleInterval is between two steps of a ConcurrencyLimit.
	AdmissionSampleInterval = 25 * time.Millisecond
	// If no operation ends for AdmissionStallTimeout, the running ones are waiting for something
	// other than the CPU, possibly for nested operations. The limit then rises.
	AdmissionStallTimeout = 2500 * time.Millisecond
	// SheddingDuration is how long the newest operation is admitted first, after a wait has ended in a refusal.
	SheddingDuration = time.Second
	// MaxRequiredTime bounds GetRequiredTime.
	MaxRequiredTime = 2 * time.Second

	// A shortage of CPU never lowers the limit below MinCPULimit, because other code may
	// be the cause. An overloaded store never lowers it below MinStoreLimit.
	MinCPULimit, MinStoreLimit = 24, 3
	// Each sample multiplies the limit by one of these factors. The store's signal lags
	// by several round trips, and quicker steps would make the load oscillate.
	cpuDecrease, fastIncrease = 7.0 / 8, 9.0 / 8
	storeDecrease             = 31.0 / 32
	// Near saturation, each sample adds storeIncrement. With a factor, some instances would stay at the lowest limit.
	storeIncrement = 1.0 / 8
	// storeMemory is the time after the store's last signal for which fastIncrease does not apply.
	storeMemory = 5 * time.Second
	// limitExpiry is the time after the last signal from which an idle limit ends.
	limitExpiry = time.Second
	// If the saturation stays above significantFall of its value for toleranceDelay, with
	// under 1.5 MinStoreLimit operations, those are not the cause, and the tolerance rises.
	toleranceDelay  = 3 * time.Second
	significantFall = 0.75
	// The tolerance falls with the saturation, to 1, so that it is at most maxToleranceRatio times that.
	maxToleranceRatio = 4
	// Below idleShare of the tolerance, the limit rises as fast as it falls.
	idleShare = 0.5
)

// GetAdmissionDelay returns the scheduling delay from which an instance limits its calls. In peer mode it first
// gives up its heads: its own calls are a small part of an owner's load, and a limit would make them wait for seconds.
func GetAdmissionDelay(settings *config.Config) time.Duration {
	if settings.Peers != nil {
		return 4 * min(settings.MaxSchedulingDelay, time.Hour)
	}
	return settings.MaxSchedulingDelay
}

// GetMaxAdmissionWait returns how long an operation may wait. Quicker refusals cost more CPU time in retries than they save.
func GetMaxAdmissionWait(remaining time.Duration) time.Duration { return remaining / 2 }

// GetRequiredTime returns the remaining time below which an operation is admitted last while load is shed.
func GetRequiredTime(meanDuration time.Duration) time.Duration {
	return min(8*meanDuration, MaxRequiredTime)
}

// AdmissionSample is what one AdmissionSampleInterval has shown.
type AdmissionSample struct {
	IsShortOfCPU bool
	// IsStalled means that no operation has ended for AdmissionStallTimeout.
	IsStalled                  bool
	RunningCount, WaitingCount int
}

// ConcurrencyLimit is the feedback controller of the count of concurrent operations.
type ConcurrencyLimit struct {
	// value is +Inf while nothing is limited.
	value float64
	// saturation is the last result of GetSaturation. It is an overload from tolerance on.
	saturation, tolerance float64

	cpuSignalAt, storeSignalAt time.Time
	// referenceAt and referenceSaturation are of the last sample that found many operations or a falling saturation.
	referenceAt         time.Time
	referenceSaturation float64
}

// NewConcurrencyLimit returns a limit that allows any count.
func NewConcurrencyLimit() ConcurrencyLimit {
	return ConcurrencyLimit{value: math.Inf(1), tolerance: 1}
}

func (l *ConcurrencyLimit) isActive() bool          { return !math.IsInf(l.value, 1) }
func (l *ConcurrencyLimit) isStoreOverloaded() bool { return l.saturation >= l.tolerance }

// AllowsCount reports whether runningCount operations may run at once.
func (l *ConcurrencyLimit) AllowsCount(runningCount int) bool {
	return float64(runningCount) <= l.value
}

// SetSaturation records a result of GetSaturation.
func (l *ConcurrencyLimit) SetSaturation(saturation float64) {
	l.saturation, l.tolerance = saturation, max(min(l.tolerance, maxToleranceRatio*saturation), 1)
}

// NeedsSamples reports whether a sample can change the limit.
func (l *ConcurrencyLimit) NeedsSamples(runningCount int) bool {
	return l.isActive() || runningCount >= MinCPULimit || runningCount >= MinStoreLimit && l.isStoreOverloaded()
}

// ApplySample moves the limit by one step.
func (l *ConcurrencyLimit) ApplySample(p AdmissionSample, now time.Time) {
	running := float64(p.RunningCount)
	l.updateTolerance(running, now)
	isCPUOverloaded := p.IsShortOfCPU && running >= MinCPULimit
	switch {
	case p.RunningCount == 0:
		l.value = math.Inf(1)
	case p.IsStalled:
		l.value *= fastIncrease
	case isCPUOverloaded || l.isStoreOverloaded():
		if l.value = min(l.value, running); isCPUOverloaded {
			l.value, l.cpuSignalAt = max(l.value*cpuDecrease, min(l.value, MinCPULimit)), now
		}
		if l.isStoreOverloaded() {
			l.value, l.storeSignalAt = max(l.value*storeDecrease, MinStoreLimit), now
		}
	case p.WaitingCount == 0 && now.Sub(l.cpuSignalAt) > limitExpiry && now.Sub(l.storeSignalAt) > limitExpiry:
		l.value = math.Inf(1)
	default:
		l.value = l.increaseValue(min(l.value, max(2*running, MinCPULimit)), now)
	}
}

func (l *ConcurrencyLimit) increaseValue(value float64, now time.Time) float64 {
	switch isIdle := l.saturation < idleShare*l.tolerance; {
	case (isIdle || l.tolerance > 1) && now.Sub(l.storeSignalAt) > storeMemory:
		return value * fastIncrease
	case isIdle:
		return value / storeDecrease
	default:
		return value + storeIncrement
	}
}

func (l *ConcurrencyLimit) updateTolerance(running float64, now time.Time) {
	isFalling := l.saturation < l.referenceSaturation*significantFall
	if l.isStoreOverloaded() {
		l.tolerance = 1 // A saturation that has reached a raised tolerance does depend on the load.
	}
	if running >= 1.5*MinStoreLimit || isFalling || !l.isStoreOverloaded() {
		l.referenceAt, l.referenceSaturation = now, l.saturation
	} else if now.Sub(l.referenceAt) > toleranceDelay {
		l.tolerance, l.referenceAt, l.storeSignalAt = 2*l.saturation, now, time.Time{}
	}
}

// Refusals.
const (
	// MinRefusalTime keeps a caller that retries without a delay from spinning.
	MinRefusalTime = 10 * time.Millisecond
)
