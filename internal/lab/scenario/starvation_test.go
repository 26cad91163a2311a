package scenario_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// countRefusedCalls makes callCount calls on members, one in each interval. It returns how many were refused or have reached their timeout of 5 s.
func (c *cluster) countRefusedCalls(members []*member, callCount int, interval time.Duration, makeCall func(ctx context.Context, m *member, index int) error) int {
	var group sync.WaitGroup
	var refusedCount atomic.Int64
	for index := range callCount {
		group.Go(func() {
			ctx, cancel := context.WithTimeout(c.t.Context(), 5*time.Second)
			defer cancel()
			if err := makeCall(ctx, members[index%len(members)], index); errors.Is(err, ledger.ErrRetryable) || errors.Is(err, context.DeadlineExceeded) {
				refusedCount.Add(1)
			} else if err != nil {
				c.t.Errorf("call %d: %v", index, err)
			}
		})
		time.Sleep(interval)
	}
	group.Wait()
	return int(refusedCount.Load())
}

// countRefusedCommits runs 1,000 transactions in 10 s on a new fleet.
func countRefusedCommits(t *testing.T, selectClosure func(index int) closure) (refusedCount int) {
	runScenario(t, threePartitions, func(c *cluster) {
		refusedCount = c.countRefusedCalls(c.openFleet(4).members, 1000, 10*time.Millisecond, func(ctx context.Context, m *member, index int) error {
			_, err := m.RunTransaction(ctx, selectClosure(index))
			return err
		})
	}, withFixedLayout)
	return refusedCount
}

func TestContendedClosuresCommitLargeValue(t *testing.T) {
	rewriteValue := func(size int) func(int) closure {
		return func(int) closure {
			return func(tx *ledger.Tx) error {
				_, err := readValue(tx, "a")
				tx.PutValue("a", []byte(strings.Repeat("x", size)))
				return err
			}
		}
	}
	bug := knownbug.ExpectFailure(t, "hot-record-collapses")
	requireEqual(t, "refusedCount at 4,000 bytes", countRefusedCommits(t, rewriteValue(4000)), 0)
	if refusedCount := countRefusedCommits(t, rewriteValue(5000)); refusedCount > 0 {
		bug.Errorf("refusedCount=%d at 5,000 bytes, expected 0", refusedCount)
	}
}

func TestContendedClosuresCommitBesideAdds(t *testing.T) {
	mixAdds := func(addedKey string) func(int) closure {
		return func(index int) closure {
			if index%3 == 0 {
				return incrementValues(addedKey)
			}
			return func(tx *ledger.Tx) error {
				defer time.Sleep(4 * time.Millisecond)
				return rewriteCounters("a")(tx)
			}
		}
	}
	bug := knownbug.ExpectFailure(t, "hot-record-collapses")
	requireEqual(t, "refusedCount beside adds to another key", countRefusedCommits(t, mixAdds("a/other")), 0)
	if refusedCount := countRefusedCommits(t, mixAdds("a")); refusedCount > 0 {
		bug.Errorf("refusedCount=%d beside adds to the same key, expected 0", refusedCount)
	}
}

// The burst exceeds the budget for downloads of a member in a fleet of 4, which is 150 times that in a fleet of 600.
func TestReadsAreAnsweredDuringPeerCut(t *testing.T) {
	runCutScenario(t, func(f *cutFleet) {
		bug := knownbug.ExpectFailure(f.t, "peer-cut-refuses-reads")
		refusedCount := f.countRefusedCalls([]*member{f.caller}, 3000, 0, func(ctx context.Context, m *member, _ int) error {
			_, err := m.GetValue(ctx, "a/flushed")
			return err
		})
		if refusedCount > 0 {
			bug.Errorf("refusedCount=%d of 3,000 reads on a healthy store, expected 0", refusedCount)
		}
	})
}

func TestCommitDuringStoreOutageHasKnownOutcome(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		bug, f := knownbug.ExpectFailure(c.t, "outage-leaves-unknown-outcomes"), c.openFleet(3)
		_, caller := f.selectRoles("a")
		caller.commitValues("a=1")
		for _, m := range f.members {
			m.SuspendRequests(scenario.MatchAll)
		}
		if err := caller.commitWithTimeout(2*time.Second, incrementValues("a")); errors.Is(err, ledger.ErrUnknownOutcome) {
			bug.Errorf("err=%v, expected ErrRetryable", err)
		} else {
			requireErrorIs(c.t, err, ledger.ErrRetryable)
		}
	})
}
