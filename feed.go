package ledger

import (
	"context"
	"fmt"
	"iter"
	"time"

	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/feed"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/tuple"
)

// FeedOptions configures a change feed. The zero value starts before the first commit and never ends.
type FeedOptions struct {
	// Cursor, if set, is a FeedBatch.Cursor of the same query or a result of DB.DivideFeed. The
	// feed continues from there, on any instance, and ignores After and StartsNow.
	Cursor string
	// After omits the commits at or below it. With the timestamp of a snapshot, the feed continues that snapshot.
	After Timestamp
	// StartsNow omits the commits that were acknowledged before the call. It takes requests to every partition of the feed.
	StartsNow bool
	// Until, if set, omits the commits above it. The feed ends once its checkpoint has reached it.
	// As with AsOf, an After or Until more than 2 s in the future gives ErrInvalidArgument.
	Until Timestamp
	// IsOrdered delivers no change above the checkpoint, so all changes come in timestamp order. A transaction
	// is in one batch, unless its changes exceed 8 MiB, or the database was loaded with over 20 MiB at its timestamp.
	// Each batch takes a PUT in each idle partition.
	IsOrdered bool
	// CheckpointInterval, if set, is the time between the checkpoints that take a PUT in each idle partition,
	// even while nothing changes. By default a feed that is not ordered waits 0.5 s per idle partition after a change.
	CheckpointInterval time.Duration
	// AcceptsRemovals continues where an erasure or a retention policy has removed changes, instead of returning
	// ErrHistoryUnavailable. An erased value is then a change with RemovalErased, and missing changes are in FeedBatch.Gaps.
	AcceptsRemovals bool
	// MaxChangeCount limits the changes in a batch. The default of 250 lets one transaction write 16 keys or index entries
	// for each. An ordered batch exceeds it only if the whole transactions of a single timestamp do.
	MaxChangeCount int
	// SplitsTransactions lets any transaction span the batches of an ordered feed, so that none exceeds MaxChangeCount.
	SplitsTransactions bool
	// Name is the attribute "feed" of the metric ledger.feed.lag. It has no other effect.
	Name string
}

// FeedBatch is one step of a change feed. The first has no changes, and later ones may have none.
type FeedBatch[Change any] struct {
	// Changes are versions as in a history, sorted by timestamp, transaction ID and key. A range deletion is a deletion
	// of each key that had a value. Across batches, the changes of one key, and the appends to one prefix, are in order.
	Changes []Change
	// Gaps is empty without FeedOptions.AcceptsRemovals.
	Gaps []FeedGap
	// Checkpoint means that every change at or below it is in this batch or an earlier one. It never decreases.
	Checkpoint Timestamp
	// Cursor continues the feed after this batch, with no gap and no duplicate. It is not secret, and contains keys.
	Cursor string
}

// FeedGap says that changes at or below Timestamp may be missing. A consumer that keeps a copy
// applies the changes of the batch, and then reads those keys again. Later batches may repeat the gap.
type FeedGap struct {
	// Keys has the affected keys of this package. It is the zero value for the records of package table.
	Keys KeyRange
	// Collection and Prefix are the name of the group or collection, and the first key elements,
	// that all affected records of package table have in common. Either may be empty.
	Collection string
	Prefix     tuple.Tuple
	Timestamp  Timestamp
}

// FollowChanges yields every committed change of the keys of query, which must have no Reverse and no Limit. It
// waits for further changes until ctx ends, options.Until is reached or an error occurs.
func (db *DB) FollowChanges(ctx context.Context, query Query, options FeedOptions) iter.Seq2[FeedBatch[Entry], error] {
	return engine.NewIterator(ctx, db.getEngine(), "feed", func(ctx context.Context, yield func(FeedBatch[Entry]) bool) error {
		scan, err := query.getScan()
		if err != nil {
			return err
		}
		if query.Reverse || query.Limit != 0 {
			return fmt.Errorf("%w: the query of a feed has Reverse or Limit", ErrInvalidArgument)
		}
		selection := feed.Selection{
			Keys: keyrange.NewSet(scan.Keys), SelectsKey: keyrange.Pattern{Records: keyrange.WithoutRecords}.MatchesKey,
			SelectsFloor: func(floor head.HistoryFloor) bool { return floor.Pattern.Records != keyrange.OnlyRecords },
		}
		return feed.FollowChanges(ctx, db.getEngine().GetReader(), selection, feed.Options[Timestamp](options), func(batch feed.Batch) bool {
			exported := FeedBatch[Entry]{Changes: make([]Entry, len(batch.Changes)), Checkpoint: Timestamp(batch.Checkpoint), Cursor: batch.Cursor}
			for index, change := range batch.Changes {
				exported.Changes[index] = exportVersion(change)
			}
			for _, gap := range batch.Gaps {
				start, end := gap.GetUserKeys()
				exported.Gaps = append(exported.Gaps, FeedGap{Keys: KeyRange{Start: start, End: end}, Timestamp: Timestamp(gap.Timestamp)})
			}
			return yield(exported)
		})
	})
}

// DivideFeed returns count cursors that together continue cursors, or one per partition if those are fewer. Each has
// its own keys and checkpoints. cursors belong to one feed of this package or of package table, and have no key in common.
func (db *DB) DivideFeed(ctx context.Context, count int, cursors ...string) (parts []string, err error) {
	err = db.getEngine().RunOperation(ctx, "divide_feed", func(ctx context.Context) (err error) {
		parts, err = feed.DivideCursors(ctx, db.getEngine().GetReader().Partitions, count, cursors)
		return err
	})
	return parts, err
}
