package txn

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/partitiontest"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// slowLink delays each PUT by latency, and divides 2 MB/s equally among the PUTs in flight.
type slowLink struct {
	objectstore.Store
	latency               time.Duration
	activeCount, sentSize atomic.Int64
}

func (l *slowLink) PutObject(ctx context.Context, name string, body []byte, eTag objectstore.ETag) (objectstore.ETag, error) {
	const stepDuration, stepSize = 10 * time.Millisecond, 20_000
	l.sentSize.Add(int64(len(body)))
	l.activeCount.Add(1)
	for rest := int64(len(body)); rest > 0 && ctx.Err() == nil; rest -= stepSize / l.activeCount.Load() {
		time.Sleep(stepDuration)
	}
	l.activeCount.Add(-1)
	time.Sleep(l.latency)
	return l.Store.PutObject(ctx, name, body, eTag)
}

func TestDistantWriterCommitsBesideBusyOne(t *testing.T) {
	for _, busyCount := range []int{1, 3} {
		synctest.Test(t, func(t *testing.T) {
			store := partitiontest.CreateStore(t)
			near, distant := openRunners(t, store, 1)[0], openRunners(t, &slowLink{Store: store, latency: 6 * roundTrip}, 1)[0]
			var group sync.WaitGroup
			var isStopped atomic.Bool
			for range busyCount {
				group.Go(func() {
					for !isStopped.Load() {
						_ = commitWithin(t, near, 600, rewriteKeys(nil, "near"))
					}
				})
			}
			time.Sleep(10 * time.Second)
			if err := commitWithin(t, distant, 200, rewriteKeys(nil, "distant")); err != nil {
				t.Errorf("busyCount=%d: %v", busyCount, err)
			}
			isStopped.Store(true)
			group.Wait()
		})
	}
}

func TestValuesCrossSlowLinkOnce(t *testing.T) {
	const valueCount = 12
	synctest.Test(t, func(t *testing.T) {
		link, value := &slowLink{Store: partitiontest.CreateStore(t)}, make([]byte, MaxValueSize)
		_, _ = rand.Read(value) // It never fails.
		err := commitWithin(t, openRunners(t, link, 1)[0], 200, func(_ context.Context, t *Transaction) error {
			for index := range valueCount {
				t.AddWrite(head.Write{Key: fmt.Sprint(keyrange.UserNamespace, index), Value: string(value)})
			}
			return nil
		})
		if sentSize := link.sentSize.Load(); err != nil || sentSize > (valueCount+2)*MaxValueSize {
			t.Errorf("err=%v sentSize=%d, expected a commit after about %d bytes", err, sentSize, valueCount*MaxValueSize)
		}
	})
}
