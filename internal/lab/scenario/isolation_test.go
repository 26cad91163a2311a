package scenario_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// slowUploads is a store whose PUTs transfer 50 MB per second.
type slowUploads struct{ objectstore.Store }

func (s slowUploads) PutObject(ctx context.Context, name string, body []byte, expectedETag objectstore.ETag) (objectstore.ETag, error) {
	if err := background.SleepFor(ctx, time.Duration(len(body))*20*time.Nanosecond); err != nil {
		return objectstore.NoETag, err
	}
	return s.Store.PutObject(ctx, name, body, expectedETag)
}

// measureNeighbors returns the p99 latency of 100 commits per second to 99 orgs, in the 5 s
// in which another org of their head makes transactionCount commits of transactionSize bytes at once.
func measureNeighbors(t *testing.T, transactionCount, transactionSize int) time.Duration {
	const valueSize, commitCount, warmUpCount = 4000, 500, 200
	latencies := make([]time.Duration, warmUpCount+commitCount)
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Second) }) // Uploads outlast the instances.
		f := newCluster(t, slowUploads{memstore.NewStore()}).openFleet(4)
		var group sync.WaitGroup
		commit := func(m *member, run closure) {
			if _, err := m.RunTransaction(t.Context(), run); err != nil {
				t.Error(err)
			}
		}
		for index := range latencies {
			group.Go(func() {
				startedAt := time.Now()
				commit(f.members[index%3], putValues(fmt.Sprintf("org/%02d/%d=%s", (51+index%99)%100, index, mediumValue)))
				latencies[index] = time.Since(startedAt)
			})
			for number := 0; index == warmUpCount && number < transactionCount; number++ {
				values := make([]byte, transactionSize)
				_, _ = rand.NewChaCha8([32]byte{byte(number)}).Read(values) // It never fails.
				group.Go(func() {
					commit(f.members[3], func(tx *ledger.Tx) error {
						for offset := 0; offset+valueSize <= len(values); offset += valueSize {
							tx.PutValue(fmt.Sprintf("org/50/%d/%d", offset, number), values[offset:offset+valueSize])
						}
						return nil
					})
				})
			}
			time.Sleep(10 * time.Millisecond)
		}
		group.Wait()
	})
	return slices.Sorted(slices.Values(latencies[warmUpCount:]))[commitCount*99/100]
}

func TestLargeWritesOfOneOrgDoNotStallItsNeighbors(t *testing.T) {
	baseline := measureNeighbors(t, 0, 0)
	for transactionCount, transactionSize := range map[int]int{1: 15 << 20, 12: 400 << 10} {
		latency := measureNeighbors(t, transactionCount, transactionSize)
		// The commits above the split wait for the creation of their new head.
		if limit := baseline + 3*scenario.RoundTrip; latency > limit {
			t.Errorf("transactionCount=%d transactionSize=%d: p99=%v, expected at most %v", transactionCount, transactionSize, latency, limit)
		}
	}
}
