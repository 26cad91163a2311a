package scenario_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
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
	for _, size := range []int{4000, 5000, 64 << 10} {
		requireEqual(t, fmt.Sprintf("refusedCount at %d bytes", size), countRefusedCommits(t, rewriteValue(size)), 0)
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
	requireEqual(t, "refusedCount beside adds to another key", countRefusedCommits(t, mixAdds("a/other")), 0)
	requireEqual(t, "refusedCount beside adds to the same key", countRefusedCommits(t, mixAdds("a")), 0)
}

// countRefusedReads reads keys in turn.
func (f *cutFleet) countRefusedReads(readCount int, interval time.Duration, keys ...string) int {
	return f.countRefusedCalls([]*member{f.caller}, readCount, interval, func(ctx context.Context, m *member, index int) error {
		_, err := m.GetValue(ctx, keys[index%len(keys)])
		return err
	})
}

func TestBurstOfReadsSharesOneReservationDuringPeerCut(t *testing.T) {
	runCutScenario(t, func(f *cutFleet) { requireEqual(f.t, "refusedCount", f.countRefusedReads(3000, 0, "a/flushed"), 0) })
}

// Two busy heads of 900 kB exceed the budget for downloads of a member in a fleet of 4, which is 150 times that in a fleet of 600.
func TestReadsAreAnsweredDuringPeerCut(t *testing.T) {
	runCutScenario(t, func(f *cutFleet) {
		bug, random := knownbug.ExpectFailure(f.t, "peer-cut-refuses-reads"), rand.NewChaCha8([32]byte{})
		for _, prefix := range []string{"a", "b"} {
			pairs := []string{"c" + prefix + "=1"}
			for _, key := range formatKeys(prefix+"/%03d", 450) {
				value := make([]byte, 2000)
				_, _ = random.Read(value) // It never fails. Compression must not reduce the size of the head.
				pairs = append(pairs, key+"="+string(value))
			}
			paused := f.openInstance(withDedicatedStatus, withLongExpiry).pauseBeforeFlip(putValues(pairs...))
			defer func() { paused.resumeFlip().requireCommit() }()
		}
		if refusedCount := f.countRefusedReads(400, 10*time.Millisecond, "a/flushed", "b/taken"); refusedCount > 0 {
			bug.Errorf("refusedCount=%d of 400 reads on a healthy store, expected 0", refusedCount)
		}
	})
}
