package removal_test

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// One policy trims both partitions. The position of the feed is between their floors.
func TestMergeKeepsFloorFromKeysOfNeighbor(t *testing.T) {
	for idleKey, busyKey := range map[string]string{"jobs/b": "jobs/n", "jobs/n": "jobs/b"} {
		runInDatabase(t, func(t *testing.T, d *database) {
			ctx, partitions := t.Context(), engine.UnwrapHandle(d.db).GetResolver().Partitions
			putKey := func(key string) ledger.Timestamp {
				return d.commitWrites(func(tx *ledger.Tx) { tx.PutValue(key, []byte("value")) }).Timestamp
			}
			putKey(idleKey)
			putKey(busyKey)
			d.splitAt("jobs/m")
			position := putKey(idleKey)
			putKey(busyKey)
			putKey(busyKey)
			d.requireError(d.db.DeclareRetention("jobs/", ledger.Retention{HistoryAge: time.Hour}), nil)
			time.Sleep(2 * time.Hour)
			upper, err := partitions.LoadHead(ctx, keyrange.UserNamespace+"jobs/m", partitions.RequireFresh())
			d.requireError(err, nil)
			d.requireError(partitions.MergeHead(ctx, upper), nil)

			options := ledger.FeedOptions{After: position, Until: putKey(idleKey)}
			countChanges := func(key string) (count int, err error) {
				for batch, err := range d.db.FollowChanges(ctx, ledger.Query{Prefix: key}, options) {
					if err != nil {
						return count, err
					}
					count += len(batch.Changes)
				}
				return count, nil
			}
			if count, err := countChanges(idleKey); count != 1 || err != nil {
				t.Errorf("key=%q count=%d err=%v, expected 1 change", idleKey, count, err)
			}
			_, err = countChanges(busyKey)
			d.requireError(err, ledger.ErrHistoryUnavailable)
			_, err = d.db.GetValue(ctx, idleKey, ledger.AsOf(position))
			d.requireError(err, nil)
			_, err = d.db.GetValue(ctx, busyKey, ledger.AsOf(position))
			d.requireError(err, ledger.ErrHistoryUnavailable)
		})
	}
}
