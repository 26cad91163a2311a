package bench

import (
	"fmt"
	"math"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/bench/report"
)

const (
	maxRecoverySeconds, maxEmptyStartSeconds = 15, 30
	// maxUnknownOutcomeShare is relative to the failures of an overload.
	maxUnknownOutcomeShare = 0.01
)

// getRecoveryTargets returns a target for an empty start, for the start and the end of
// each fault, and for each fall of the load. Each is judged until the next disturbance.
func (o *Options) getRecoveryTargets() (targets []report.Target) {
	phases, boundaries := o.getPhases(), o.getBoundaries()
	previousPhases := append([]Phase{{LoadFactor: phases[0].LoadFactor}}, phases...)
	addTarget := func(event string, start time.Duration, nextIndex int, limitSeconds float64) {
		for nextIndex < len(phases) && !phases[nextIndex].isDisturbance(previousPhases[nextIndex]) {
			nextIndex++
		}
		targets = append(targets, report.NewRecoveryTarget(event, int(start.Seconds()), int(math.Ceil(boundaries[nextIndex].Seconds())), limitSeconds))
	}
	if o.IsEmpty {
		addTarget("the empty start", 0, 0, maxEmptyStartSeconds)
	}
	for index, phase := range phases {
		start, previous := boundaries[index], previousPhases[index]
		if phase.HasRestart {
			start += phase.getRestartOffset()
		}
		switch {
		case phase.beginsFault(previous):
			addTarget(fmt.Sprintf("the %s in %s", phase.getFaultName(), phase.Name), start, index+1, maxRecoverySeconds)
		case phase.getFaultName() == "" && (previous.Fault != "" || previous.ClockSkew > 0 || previous.ProfileModifiers != ""):
			addTarget(fmt.Sprintf("the %s of %s", previous.getFaultName(), previous.Name), start, index+1, maxRecoverySeconds)
		case phase.LoadFactor < previous.LoadFactor && phase.LoadFactor <= 1:
			addTarget("the load of "+previous.Name, start, index+1, maxRecoverySeconds)
		}
	}
	return targets
}

// getFaultName returns "" for a phase without a fault to recover from. Random kills and pauses have no common start.
func (p Phase) getFaultName() string {
	switch {
	case p.HasRestart:
		return "restart"
	case p.HasNodeLoss:
		return "node loss"
	case p.HasOwnerKill:
		return "kill-owner"
	case p.Fault != "":
		return string(p.Fault)
	case p.ClockSkew > 0:
		return "skew"
	case p.RollPercent > 0:
		return "roll"
	case p.HasGrowth:
		return "growth"
	case p.ProfileModifiers != "":
		return "degraded store"
	}
	return ""
}

// beginsFault reports whether p has a fault that does not continue that of previous.
func (p Phase) beginsFault(previous Phase) bool {
	return p.getFaultName() != "" && (p.getFaultName() != string(p.Fault) || !p.hasFaultOf(previous))
}

// isDisturbance reports whether p begins or ends a fault, or has kills or more load than previous.
func (p Phase) isDisturbance(previous Phase) bool {
	return p.beginsFault(previous) || !p.hasFaultOf(previous) || p.ProfileModifiers != previous.ProfileModifiers || p.KillPercentPerMinute > 0 || p.LoadFactor > previous.LoadFactor
}

// getFaultTargets returns the targets of a phase that also cover the operations at its faulty instances.
func (p Phase) getFaultTargets() []report.Target {
	if p.Fault != FaultThrottle {
		return nil
	}
	return []report.Target{
		report.NewCombinedTarget("publish", faultySuffix, report.MetricSuccessRatio, 0.999),
		report.NewCombinedTarget("publish", faultySuffix, report.MetricP99, 500),
	}
}
