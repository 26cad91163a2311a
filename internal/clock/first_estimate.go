package clock

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// A new member waits for its first selection in rounds, each of which is roundDuration and one reply of the store.
// Unlike a deadline, a count of rounds does not pass during a pause of the process or an outage of the store.
const (
	roundDuration = policy.Timeout(time.Second)
	// maxRoundCount covers the time in which 3,000 members join at once, and their first samples.
	maxRoundCount = 8
	// maxIsolatedRoundCount bounds the rounds in which the other members are unreachable. They may all have crashed.
	maxIsolatedRoundCount = 2
	// selectionRequestTimeout bounds the store requests of one round, and those that follow the last one.
	selectionRequestTimeout = time.Minute
)

// waitForFirstEstimate returns once a new member has measured the references. After the last round, the member uses its own clock.
func (c *Clock) waitForFirstEstimate(ctx context.Context, names Names) {
	f := &c.fleet
	defer f.isInUse.Store(true)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(f.firstSelection, cancel)()
	isolatedRoundCount := 0
	for range maxRoundCount {
		if background.SleepFor(ctx, roundDuration.GetDuration(c.environment.GetRoundTrip())) != nil {
			return
		}
		if f.isIsolated.Swap(false) {
			if isolatedRoundCount++; isolatedRoundCount == maxIsolatedRoundCount {
				return
			}
		}
		c.waitForStoreReply(ctx, names)
	}
}

func (c *Clock) waitForStoreReply(ctx context.Context, names Names) {
	ctx, cancel := context.WithTimeout(ctx, selectionRequestTimeout)
	defer cancel()
	_, _ = c.loadClockVotes(ctx, names) // An error is a reply too.
}
