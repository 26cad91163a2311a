package removal_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/partitiontest"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/table"
)

// followKeys returns the changes and gaps of prefix within duration, and the last cursor.
func followKeys(ctx context.Context, db *ledger.DB, prefix string, options ledger.FeedOptions, duration time.Duration) (changes []string, cursor string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	for batch, err := range db.FollowChanges(ctx, ledger.Query{Prefix: prefix}, options) {
		if err == nil {
			changes, cursor = append(changes, formatBatch(batch)...), batch.Cursor
		} else if ctx.Err() == nil {
			return changes, cursor, err
		}
	}
	return changes, cursor, nil
}

func (d *database) splitAt(key string) {
	d.t.Helper()
	partitions := engine.UnwrapHandle(d.db).GetResolver().Partitions
	d.requireError(partitions.Maintenance.SplitHead(d.t.Context(), partitiontest.LoadHead(d.t, partitions, key), []string{keyrange.UserNamespace + key}), nil)
}

func formatBatch(batch ledger.FeedBatch[ledger.Entry]) (changes []string) {
	for _, change := range batch.Changes {
		changes = append(changes, fmt.Sprintf("%s=%s%s", change.Key, change.Value, change.Removal))
	}
	for _, gap := range batch.Gaps {
		changes = append(changes, "gap "+gap.Keys.Start)
	}
	return changes
}

func TestFeedDropsBufferedChangesThatWereErased(t *testing.T) {
	for _, acceptsRemovals := range []bool{true, false} {
		runInDatabase(t, func(t *testing.T, d *database) {
			d.splitAt("z")
			ctx, done := t.Context(), make(chan struct{})
			go func() {
				defer close(done)
				changes, _, err := followKeys(ctx, d.openInstance().DB, "", ledger.FeedOptions{IsOrdered: true, CheckpointInterval: 40 * time.Second, AcceptsRemovals: acceptsRemovals}, time.Minute)
				expected, expectedErr := []string{"a=erased", "c=kept", "a=", "gap b/"}, error(nil)
				if !acceptsRemovals {
					expected, expectedErr = nil, ledger.ErrHistoryUnavailable
				}
				if !slices.Equal(changes, expected) || !errors.Is(err, expectedErr) {
					t.Errorf("changes=%q err=%v, expected %q and %v", changes, err, expected, expectedErr)
				}
			}()
			time.Sleep(2 * time.Second)
			d.putValue("a", "secret")
			d.putValue("b/secret", "secret")
			d.putValue("c", "kept")
			time.Sleep(3 * time.Second)
			d.requireError(d.db.EraseKey(ctx, "a", jobtest.WithNewID()), nil)
			if acceptsRemovals {
				d.requireError(d.db.EraseRange(ctx, ledger.KeyRange{Prefix: "b/"}, jobtest.WithNewID()), nil)
			}
			<-done
		})
	}
}

func TestCursorOutlastsRetentionOnlyWhileItIsProtected(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		ctx, retention := t.Context(), ledger.Retention{HistoryAge: time.Second}
		d.applyRetention("a/", retention)
		d.putValue("a/1", "first")
		_, cursor, err := followKeys(ctx, d.db, "a/", ledger.FeedOptions{StartsNow: true}, 2*policy.ProtectionDuration)
		d.requireError(err, nil)
		for _, downtime := range []time.Duration{10 * time.Minute, 20 * time.Minute} {
			d.putValue("a/1", "second")
			d.putValue("a/1", "third")
			time.Sleep(downtime)
			d.applyRetention("a/", retention)
			var changes []string
			if changes, cursor, err = followKeys(ctx, d.db, "a/", ledger.FeedOptions{Cursor: cursor}, 5*time.Second); downtime > policy.ProtectionDuration {
				d.requireError(err, ledger.ErrHistoryUnavailable)
			} else if err != nil || len(changes) != 2 {
				t.Fatalf("changes=%q err=%v, expected both", changes, err)
			}
		}
	})
}

func TestFeedProtectsItsBacklog(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.applyRetention("a/", shortHistory)
		d.putValue("a/1", "first")
		d.putValue("a/1", "second")
		time.Sleep(time.Hour)
		getBatch, stopFeed := iter.Pull2(d.db.FollowChanges(t.Context(), ledger.Query{}, ledger.FeedOptions{}))
		defer stopFeed()
		_, _, _ = getBatch()
		d.applyRetention("a/", shortHistory)
		if batch, err, _ := getBatch(); err != nil || len(batch.Changes) != 2 {
			t.Fatalf("changes=%v err=%v, expected both", batch.Changes, err)
		}
	})
}

func TestFailingConsumerDelaysRetentionForBoundedTime(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.applyRetention("a/", shortHistory)
		first := d.putValue("a/1", "first")
		d.putValue("a/1", "second")
		for _, expected := range []error{nil, ledger.ErrHistoryUnavailable} {
			time.Sleep(policy.MaxRemovalDelay * 3 / 5)
			for _, err := range d.db.FollowChanges(t.Context(), ledger.Query{}, ledger.FeedOptions{}) {
				d.requireError(err, nil)
				break
			}
			d.applyRetention("a/", shortHistory)
			d.requireError(d.getReadError("a/1", ledger.AsOf(first)), expected)
		}
	})
}

// Each run is shorter than policy.FeedProtectionInterval, or much longer.
func TestIdleFeedDoesNotStopRetention(t *testing.T) {
	for _, runTime := range []time.Duration{10 * time.Second, 10 * time.Minute} {
		runInDatabase(t, func(t *testing.T, d *database) {
			d.splitAt("xz")
			d.applyRetention("x", shortHistory)
			first := d.putValue("x/1", "first")
			d.putValue("x/1", "second")
			for range 3 {
				_, _, err := followKeys(t.Context(), d.db, "xz", ledger.FeedOptions{}, runTime)
				d.requireError(err, nil)
				time.Sleep(10*time.Minute - runTime)
			}
			d.applyRetention("x", shortHistory)
			d.requireError(d.getReadError("x/1", ledger.AsOf(first)), ledger.ErrHistoryUnavailable)
		})
	}
}

func TestFeedRefusesCursorThatIsAheadOfCopiedDatabase(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		ctx, copied := t.Context(), ledgertest.NewDatabase(t)
		d.putValue("a", "kept")
		page, err := d.GetStore().ListObjects(ctx, "", "")
		d.requireError(err, nil)
		for _, info := range page.Objects {
			object, getErr := d.GetStore().GetObject(ctx, info.Name, objectstore.NoETag)
			_, err := copied.GetStore().PutObject(ctx, info.Name, object.Body, objectstore.NoETag)
			d.requireError(errors.Join(getErr, err), nil)
		}
		d.putValue("a", "lost")
		time.Sleep(time.Minute)
		for _, options := range []ledger.FeedOptions{{}, {After: ledger.Timestamp(time.Now().UnixMicro())}} {
			_, cursor, err := followKeys(ctx, d.db, "", options, time.Second)
			d.requireError(err, nil)
			for db, expected := range map[*ledger.DB]error{d.db: nil, copied.OpenInstance().DB: ledger.ErrInvalidArgument} {
				_, _, err = followKeys(ctx, db, "", ledger.FeedOptions{Cursor: cursor}, time.Second)
				d.requireError(err, expected)
			}
		}
	})
}

func TestFeedFromStartHasRecordsOfBulkLoad(t *testing.T) {
	database, load := ledgertest.NewDatabase(t), table.NewBulkLoad(table.BulkLoadOptions{JobID: jobtest.NewID(), TemporaryDirectory: t.TempDir()}, members)
	defer load.Close()
	if err := errors.Join(members.StageRecord(load, memberKey{"acme", 1}, member{}), load.CreateDatabase(t.Context(), database.GetStore())); err != nil {
		t.Fatal(err)
	}
	for batch, err := range members.FollowChanges(t.Context(), database.OpenInstance().DB, table.Query{}, ledger.FeedOptions{}) {
		if err != nil {
			t.Fatal(err)
		}
		if len(batch.Changes) > 0 {
			return
		}
	}
}
