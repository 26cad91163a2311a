package removal_test

import (
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

func (d *database) putKey(key string) ledger.Timestamp {
	return d.commitWrites(func(tx *ledger.Tx) { tx.PutValue(key, []byte("value")) }).Timestamp
}

func (d *database) mergeAt(key string) {
	partitions := engine.UnwrapHandle(d.db).GetResolver().Partitions
	upper, err := partitions.LoadHead(d.t.Context(), keyrange.UserNamespace+key, partitions.RequireFresh())
	d.requireError(err, nil)
	d.requireError(partitions.Maintenance.MergeHead(d.t.Context(), upper), nil)
}

func (d *database) countChanges(prefix string, options ledger.FeedOptions) (count int, err error) {
	for batch, err := range d.db.FollowChanges(d.t.Context(), ledger.Query{Prefix: prefix}, options) {
		if err != nil {
			return count, err
		}
		count += len(batch.Changes)
	}
	return count, nil
}

// One policy trims both partitions. The position of the feed is between their floors.
func TestMergeKeepsFloorFromKeysOfNeighbor(t *testing.T) {
	for idleKey, busyKey := range map[string]string{"jobs/b": "jobs/n", "jobs/n": "jobs/b"} {
		runInDatabase(t, func(t *testing.T, d *database) {
			ctx := t.Context()
			d.putKey(idleKey)
			d.putKey(busyKey)
			d.splitAt("jobs/m")
			position := d.putKey(idleKey)
			d.putKey(busyKey)
			d.putKey(busyKey)
			d.trimJobs()
			d.mergeAt("jobs/m")

			options := ledger.FeedOptions{After: position, Until: d.putKey(idleKey)}
			if count, err := d.countChanges(idleKey, options); count != 1 || err != nil {
				t.Errorf("key=%q count=%d err=%v, expected 1 change", idleKey, count, err)
			}
			_, err := d.countChanges(busyKey, options)
			d.requireError(err, ledger.ErrHistoryUnavailable)
			_, err = d.db.GetValue(ctx, idleKey, ledger.AsOf(position))
			d.requireError(err, nil)
			_, err = d.db.GetValue(ctx, busyKey, ledger.AsOf(position))
			d.requireError(err, ledger.ErrHistoryUnavailable)
		})
	}
}
