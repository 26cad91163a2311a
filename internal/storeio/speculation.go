package storeio

import (
	"sync"

	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// A swap ends when one copy of its PUT has taken effect, and a reply shows that. More copies advance the effect. GETs
// beside them advance the reply, but only on a store that answers a PUT long after its effect.

// pollWinSampleCount is about how many swaps pollStatistics weights.
const pollWinSampleCount = 32

// pollStatistics measures whether the GETs beside a PUT show its effect before its own reply does.
type pollStatistics struct {
	mutex sync.Mutex
	// lossShare is the share of recent swaps with polls that the PUT's reply has ended.
	lossShare    float64
	skippedCount int
}

func (s *pollStatistics) shouldPoll() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if 1-s.lossShare >= policy.MinPollWinShare {
		return true
	}
	s.skippedCount++
	return s.skippedCount%policy.PollProbeInterval == 0
}

func (s *pollStatistics) recordSwap(hasPollWon bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.lossShare -= s.lossShare / pollWinSampleCount; !hasPollWon {
		s.lossShare += 1.0 / pollWinSampleCount
	}
}

// planSwap returns the requests with which swap begins. pollsOwnPut means that the polls follow from swap.Budget.
func (c *Client) planSwap(swap *Swap) (plan policy.Speculation, pollsOwnPut bool) {
	plan = policy.Speculation{CopyCount: 1}
	hasBudget := swap.Budget > 1 && swap.ReportAccepted == nil && len(swap.Body) <= policy.MaxSpeculationSize && !c.WasThrottled()
	if !hasBudget && !swap.PollsObject && !swap.DuplicatesPut || !c.maySpeculate(swap.Name) {
		return plan, false
	}
	if hasBudget {
		plan = policy.PlanSpeculation(swap.Budget, c.polls.shouldPoll(), c.GetRoundTrip())
	}
	if swap.DuplicatesPut && plan.CopyCount == 1 && c.Settings.DuplicateDelay != 0 && c.Overload.TakeToken(overload.PriorityRead, 1) {
		plan.CopyCount++
	}
	if plan.PollCount > 0 {
		return plan, true
	}
	if swap.PollsObject && swap.ReportAccepted == nil && c.Settings.SwapPollInterval > 0 {
		plan.PollCount, plan.PollInterval = policy.MaxSwapPollCount, c.GetDelay(policy.Interval(c.Settings.SwapPollInterval))
	}
	return plan, false
}
