package feed_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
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
