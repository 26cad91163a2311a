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

// getRecoveryTargets returns a target for an empty start, and for each restart,
// node loss, end of an instance fault and fall of the load. Each is judged until the next disturbance.
func (o *Options) getRecoveryTargets() (targets []report.Target) {
	phases, boundaries := o.getPhases(), o.getBoundaries()
	addTarget := func(event string, start time.Duration, nextIndex int, limitSeconds float64) {
		for nextIndex < len(phases) && !phases[nextIndex].isDisturbance(phases[max(0, nextIndex-1)]) {
			nextIndex++
		}
		targets = append(targets, report.NewRecoveryTarget(event, int(start.Seconds()), int(math.Ceil(boundaries[nextIndex].Seconds())), limitSeconds))
	}
	if o.IsEmpty {
		addTarget("the empty start", 0, 0, maxEmptyStartSeconds)
	}
	for index, phase := range phases {
		switch start := boundaries[index]; {
		case phase.HasRestart:
			addTarget("the restart in "+phase.Name, start+phase.getRestartOffset(), index+1, maxRecoverySeconds)
		case phase.HasNodeLoss:
			addTarget("the node loss in "+phase.Name, start, index+1, maxRecoverySeconds)
		case index > 0 && phases[index-1].Fault != "" && phase.Fault == "":
			addTarget(fmt.Sprintf("the %s of %s", phases[index-1].Fault, phases[index-1].Name), start, index+1, maxRecoverySeconds)
		case index > 0 && phase.LoadFactor < phases[index-1].LoadFactor && phase.LoadFactor <= 1:
			addTarget("the load of "+phases[index-1].Name, start, index+1, maxRecoverySeconds)
		}
	}
	return targets
}

// isDisturbance reports whether p has a fault, or more load than previous.
func (p Phase) isDisturbance(previous Phase) bool {
	return p.HasRestart || p.HasNodeLoss || p.Fault != "" || p.KillPercentPerMinute > 0 || p.LoadFactor > previous.LoadFactor
}
