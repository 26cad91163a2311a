package removal_test

import (
	"fmt"
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

func TestFeedKeepsProtectionWhileConsumerIsBlocked(t *testing.T) {
	for _, batchCount := range []int{1, 2} {
		t.Run(fmt.Sprint("batchCount=", batchCount), func(t *testing.T) {
			runInDatabase(t, func(t *testing.T, d *database) {
				d.applyRetention("a/", shortHistory)
				getBatch, stopFeed := iter.Pull2(d.db.FollowChanges(t.Context(), ledger.Query{Prefix: "a/"}, ledger.FeedOptions{StartsNow: true}))
				defer stopFeed()
				var undelivered ledger.Timestamp
				for range batchCount {
					_, err, _ := getBatch()
					d.requireError(err, nil)
					undelivered = d.putValue("a/1", "first")
				}
				d.putValue("a/1", "second")
				time.Sleep(3 * policy.ProtectionDuration)
				d.applyRetention("a/", shortHistory)
				batch, err, _ := getBatch()
				if expected := []string{"a/1=first", "a/1=second"}; err != nil || !slices.Equal(formatBatch(batch), expected) {
					t.Fatalf("changes=%q err=%v, expected %q", formatBatch(batch), err, expected)
				}
				stopFeed()
				time.Sleep(policy.ProtectionDuration + time.Minute)
				d.applyRetention("a/", shortHistory)
				d.requireError(d.getReadError("a/1", ledger.AsOf(undelivered)), ledger.ErrHistoryUnavailable)
			})
		})
	}
}

// The feed has two partitions. One is idle, and the other has only changes of a key outside the feed.
func TestOrderedFeedWithoutChangesDoesNotStopRetention(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.splitAt("x/feed/m")
		d.applyRetention("x/", shortHistory)
		var cursor string
		feedErr := make(chan error, 1)
		go func() {
			var err error
			_, cursor, err = followKeys(t.Context(), d.db, "x/feed/", ledger.FeedOptions{IsOrdered: true, StartsNow: true}, 2*policy.ProtectionDuration)
			feedErr <- err
		}()
		time.Sleep(time.Minute)
		first := d.putValue("x/a", "first")
		d.putValue("x/a", "second")
		d.requireError(<-feedErr, nil)
		d.applyRetention("x/", shortHistory)
		d.requireError(d.getReadError("x/a", ledger.AsOf(first)), ledger.ErrHistoryUnavailable)
		d.putValue("x/feed/a", "new")
		changes, _, err := followKeys(t.Context(), d.db, "x/feed/", ledger.FeedOptions{IsOrdered: true, Cursor: cursor}, 10*time.Second)
		if expected := []string{"x/feed/a=new"}; err != nil || !slices.Equal(changes, expected) {
			t.Fatalf("changes=%q err=%v, expected %q", changes, err, expected)
		}
	})
}
