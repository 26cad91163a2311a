package outbox

import (
	"time"

	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/placement"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// A combiner cannot refuse a request, and a posted Commit that times out has an unknown outcome.
// Senders therefore refuse transactions by the time that their own postings take, whatever delays those.

// delaySampleCount is the count of postings whose median stands for all groups.
const delaySampleCount = 4

// delaySample is the time for which a write has waited for a combiner.
type delaySample struct {
	delay   time.Duration
	endedAt time.Time
}

func (sample delaySample) getRecentDelay() time.Duration {
	if time.Since(sample.endedAt) > time.Duration(policy.CombinerRequestTimeout) {
		return 0
	}
	return sample.delay
}

// getDelayLocked returns for how long p has waited for a running combiner. That excludes a conditional Commit's wait for
// its own Prewrite, the time without a combiner, and the start of one. Those say nothing about the delay of the next write.
func (p *Posting) getDelayLocked() time.Duration {
	if p.awaitsPrewrite {
		return 0
	}
	// Senders that have found no combiner race with a new one for policy.DeliveryTimeout.
	servedDuration := time.Since(p.group.vacantAt) - p.group.store.GetDelay(policy.DeliveryTimeout)
	return max(min(time.Since(p.firstPostedAt), servedDuration), 0)
}

func (p *Posting) recordDelayLocked() {
	if g := p.group; len(p.request.Writes) > 0 {
		copy(g.delays[1:], g.delays[:])
		g.delays[0] = delaySample{p.getDelayLocked(), time.Now()}
	}
}

func (g *group) getLongestWaitLocked() (wait time.Duration) {
	for _, posting := range g.outbox.postings {
		wait = max(wait, posting.getDelayLocked())
	}
	return wait
}

// isLate reports whether the delay of a posting is more than the store's latency explains. The queues of a store that refuses requests explain nothing.
func (s *Service) isLate(delay time.Duration) bool {
	return delay >= time.Duration(policy.DeliveryTimeout) && (s.store.WasThrottled() || delay >= policy.DeliveryTimeout.GetDuration(s.store.GetUsualRoundTrip()))
}

// EstimateDelay returns how long a write that is posted to a group will probably wait for its result, or 0 unless recent postings were late.
func (s *Service) EstimateDelay(number uint64) time.Duration {
	estimate := overload.GetLagTime(s.getCombinerLag(number))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var delays [delaySampleCount]time.Duration
	for index, sample := range s.delays {
		delays[index] = sample.getRecentDelay()
	}
	var longestWait time.Duration
	for _, g := range s.groups {
		wait := g.getLongestWaitLocked()
		if g.number == number {
			estimate = max(estimate, wait)
		}
		// One late group says nothing about the others, but two do.
		estimate, longestWait = max(estimate, min(wait, longestWait)), max(wait, longestWait)
	}
	if estimate = max(estimate, placement.GetMedian(delays[:])); !s.isLate(estimate) {
		return 0
	}
	return estimate
}
