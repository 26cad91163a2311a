package feed_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
)

func TestNewFeedOfManyPartitionsIsNotifiedWithinOneSecond(t *testing.T) {
	const partitionCount, changeCount = 400, 20
	synctest.Test(t, func(t *testing.T) {
		peers := loadDatabase(t, partitionCount, partitionCount).OpenPeers(2)
		ctx, cancel := context.WithCancel(t.Context())
		deliveredCount := 0
		var consumer sync.WaitGroup
		consumer.Go(func() {
			for batch, err := range peers[0].FollowChanges(ctx, ledger.Query{}, ledger.FeedOptions{StartsNow: true}) {
				if err != nil && ctx.Err() == nil {
					t.Error(err)
				}
				deliveredCount += len(batch.Changes)
			}
		})
		time.Sleep(time.Second)
		for index := range changeCount {
			writeKeys(t, peers[1].DB, index*partitionCount/changeCount)
		}
		time.Sleep(time.Second)
		cancel()
		if consumer.Wait(); deliveredCount != changeCount {
			t.Errorf("deliveredCount=%d 1 s after the last commit, expected %d", deliveredCount, changeCount)
		}
	})
}

// Each checkpoint takes a PUT in every partition.
func TestOrderedFeedOfManyPartitionsLagsAtMostTwoSeconds(t *testing.T) {
	const partitionCount, changeCount, maxLag, maxPutRate = 1500, 30, 2 * time.Second, 2200
	synctest.Test(t, func(t *testing.T) {
		peers := loadDatabase(t, partitionCount, partitionCount).OpenPeers(2)
		consumer, writer := peers[0], peers[1]
		for _, peer := range peers {
			peer.SetProfile(faultstore.Profile{MinLatency: 20 * time.Millisecond, MaxLatency: 80 * time.Millisecond})
		}
		countPuts := func() float64 {
			return float64(consumer.GetRequestCounts().PutCount + writer.GetRequestCounts().PutCount)
		}
		var writes sync.WaitGroup
		defer writes.Wait()
		var startedAt time.Time
		var initialPutCount float64
		deliveredCount := 0
		for batch, err := range consumer.FollowChanges(t.Context(), ledger.Query{}, ledger.FeedOptions{StartsNow: true, IsOrdered: true}) {
			requireNoError(t, err)
			if startedAt.IsZero() {
				startedAt, initialPutCount = time.Now(), countPuts()
				writes.Go(func() {
					time.Sleep(2 * time.Second)
					for index := range changeCount {
						time.Sleep(100 * time.Millisecond)
						writeKeys(t, writer.DB, index)
					}
				})
			}
			for _, change := range batch.Changes {
				if lag := time.Since(change.Timestamp.GetTime()); lag > maxLag {
					t.Errorf("key=%q lag=%v, expected at most %v", change.Key, lag, maxLag)
				}
			}
			if deliveredCount += len(batch.Changes); deliveredCount == changeCount {
				break
			}
		}
		if putRate := (countPuts() - initialPutCount) / time.Since(startedAt.Add(2*time.Second)).Seconds(); putRate > maxPutRate {
			t.Errorf("putRate=%.0f per second, expected at most %d", putRate, maxPutRate)
		}
	})
}
