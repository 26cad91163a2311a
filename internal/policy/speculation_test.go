package policy

import "testing"

func TestSpeculationStaysWithinBudget(t *testing.T) {
	for budget := 0.0; budget < 10; budget += 1.0 / 64 {
		for _, mayPoll := range []bool{false, true} {
			plan := PlanSpeculation(budget, mayPoll, ReferenceRoundTrip)
			if cost := float64(plan.CopyCount) + getPrice*float64(plan.PollCount); cost > max(budget, 1) || plan.CopyCount < 1 || !mayPoll && plan.PollCount > 0 {
				t.Errorf("budget=%v mayPoll=%t: plan=%+v cost=%v", budget, mayPoll, plan, cost)
			}
		}
	}
}
