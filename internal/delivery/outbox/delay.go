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

// delaySample is the time for which a write has stayed in an outbox.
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

func (p *Posting) recordDelayLocked() {
	if g := p.group; len(p.request.Writes) > 0 {
		copy(g.delays[1:], g.delays[:])
		g.delays[0] = delaySample{time.Since(p.firstPostedAt), time.Now()}
	}
}

// EstimateDelay returns how long a write that is posted to a group will probably wait for its result, or 0 without recent evidence.
func (s *Service) EstimateDelay(number uint64) time.Duration {
	estimate := overload.GetLagTime(s.getCombinerLag(number))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	g := s.getGroupLocked(number)
	var delays [delaySampleCount]time.Duration
	for index, sample := range s.delays {
		delays[index] = sample.getRecentDelay()
	}
	for _, posting := range g.outbox.postings {
		if len(posting.request.Writes) > 0 {
			estimate = max(estimate, time.Since(posting.firstPostedAt))
		}
	}
	return max(estimate, placement.GetMedian(delays[:]))
}
