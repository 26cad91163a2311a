package policy

import "testing"

func TestSpeculationStaysWithinBudget(t *testing.T) {
	for budget := 0.0; budget < 10; budget += 1.0 / 64 {
		for _, mayPoll := range []bool{false, true} {
			plan := PlanSpeculation(budget, 1, mayPoll, ReferenceRoundTrip)
			if cost := float64(plan.CopyCount) + getPrice*float64(plan.PollCount); cost > max(budget, 1) || plan.CopyCount < 1 || !mayPoll && plan.PollCount > 0 {
				t.Errorf("budget=%v mayPoll=%t: plan=%+v cost=%v", budget, mayPoll, plan, cost)
			}
		}
	}
}

func TestCopiesOfLargeHeadStayWithinTotalSize(t *testing.T) {
	for bodySize, expectedCopyCount := range map[int]int{256 << 10: 3, 300 << 10: 3, 400 << 10: 2, MaxSpeculationSize: 2} {
		if plan := PlanSpeculation(10, bodySize, true, ReferenceRoundTrip); plan.CopyCount != expectedCopyCount || plan.PollCount != maxPollCount {
			t.Errorf("bodySize=%d: plan=%+v, expected %d copies and %d polls", bodySize, plan, expectedCopyCount, maxPollCount)
		}
		if plan := PlanSpeculation(10, bodySize, false, ReferenceRoundTrip); plan.CopyCount < 2 || plan.CopyCount*bodySize > maxTotalCopySize {
			t.Errorf("bodySize=%d: plan=%+v without polls, expected 2 copies or more within %d bytes", bodySize, plan, maxTotalCopySize)
		}
	}
}
