package turn

import "time"

// Without an owner, the closures of one instance read each other's predicted versions and keep a PUT in flight. A closure of another
// instance needs a GET and a PUT without a commit in between, so it would never win, and it leaves no trace of its wait.
// The instance therefore pauses after a streak. Each streak after which it has lost no race is twice as long as the last.

// A streak lasts for between these multiples of Request.YieldDelay.
const minStreakFactor, maxStreakFactor = 3, 24

// streak is the turns of one key that have followed each other with predicted versions.
type streak struct {
	startedAt, lastTurnAt time.Time
	// factor is 0 for minStreakFactor.
	factor int
}

// recordFirstTurn records that m has no predicted version to read. If m has lost, the turns before it were no
// streak. An instance that paused after those would do so at the same intervals as the winner, and miss all its pauses.
func (s *streak) recordFirstTurn(m *member) {
	if m.HasLost {
		s.startedAt = time.Time{}
	}
}

// checkIsOver records that m is about to read a predicted version, and reports whether it has to yield instead.
func (s *streak) checkIsOver(m *member) bool {
	now := time.Now()
	if m.HasLost {
		s.factor = 0
	}
	if s.startedAt.IsZero() || now.Sub(s.lastTurnAt) > 2*m.YieldDelay {
		s.startedAt = now
	}
	factor := max(s.factor, minStreakFactor)
	if s.lastTurnAt = now; now.Sub(s.startedAt) < time.Duration(factor)*m.YieldDelay {
		return false
	}
	s.startedAt, s.factor = time.Time{}, min(2*factor, maxStreakFactor)
	return true
}

// getPauseDuration returns the pause after a streak. Another instance's scan of a range also loads the nodes that this one has flushed.
func (r *Request) getPauseDuration() time.Duration {
	if len(r.Ranges) > 0 {
		return 2 * r.YieldDelay
	}
	return r.YieldDelay
}
