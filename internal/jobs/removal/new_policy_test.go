package removal_test

import (
	"iter"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

func TestNewPolicyKeepsBacklogOfRunningFeed(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		first := d.putValue("a/1", "first")
		d.putValue("a/1", "second")
		time.Sleep(time.Hour)
		getBatch, stopFeed := iter.Pull2(d.db.FollowChanges(t.Context(), ledger.Query{Prefix: "a/"}, ledger.FeedOptions{}))
		defer stopFeed()
		_, _, _ = getBatch()
		for range 2 {
			d.applyRetention("a/", shortHistory)
			time.Sleep(policy.FeedProtectionInterval)
		}
		if batch, err, _ := getBatch(); err != nil || len(batch.Changes) != 2 {
			t.Fatalf("changes=%v err=%v, expected both", batch.Changes, err)
		}
		stopFeed()
		time.Sleep(policy.ProtectionDuration + time.Minute)
		d.applyRetention("a/", shortHistory)
		d.requireError(d.getReadError("a/1", ledger.AsOf(first)), ledger.ErrHistoryUnavailable)
	})
}
