package sim

import (
	"fmt"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/sim/workload"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// routeFault is a refusal on one route of a process, beside a copy without a reply on another.
type routeFault struct {
	// rejectedAt is when the process receives the last rejection of an outbox.
	rejectedAt time.Time
	// The calls for the head called headName get no reply until silenceEnd.
	headName   string
	silenceEnd time.Time
}

// planRouteFaultLocked reports whether it has changed plan. The store rejects the PUT of an outbox after a delay. If the
// process writes a head meanwhile, that PUT takes effect, and the head's replies are delayed for longer than a round of its queue.
func (p *process) planRouteFaultLocked(r workload.Random, method, name string, plan *callPlan) bool {
	s, fault, now := p.simulation, &p.routeFault, time.Now()
	if method == "PUT" && strings.Contains(name, "/heads/") && now.Before(fault.rejectedAt) && now.After(fault.silenceEnd) && s.drawFaultLocked(r, 0.5, "unanswered_head") {
		fault.headName, fault.silenceEnd = name, now.Add(policy.RoundTimeout+time.Second)
	}
	switch {
	case name == fault.headName && now.Before(fault.silenceEnd):
		plan.replyDelay += fault.silenceEnd.Sub(now)
	case s.outboxRejectionRate > 0 && method == "PUT" && strings.Contains(name, "/outboxes/") && s.drawFaultLocked(r, s.outboxRejectionRate, "outbox_rejection"):
		plan.isDropped, plan.err = true, fmt.Errorf("simulated fault: %w", objectstore.ErrRejected)
		plan.replyDelay += r.DrawDuration(time.Millisecond, 300*time.Millisecond)
		fault.rejectedAt = now.Add(plan.replyDelay)
	default:
		return false
	}
	return true
}
