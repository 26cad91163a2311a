package workload

import (
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/lab/checker"
	"github.com/nuvola-fleet/ledger/table"
)

func (e *execution) divideFeed(ctx context.Context) (err error) {
	var cursors []string
	for _, cursor := range e.request.Feed.Cursors {
		cursors = append(cursors, cursor.Text)
	}
	e.response.FeedCursors, err = e.db.DivideFeed(ctx, e.request.Feed.Count, cursors...)
	return err
}

func (e *execution) followFeed(ctx context.Context) error {
	feed := e.request.Feed
	options := ledger.FeedOptions{
		After: ledger.Timestamp(feed.After), Until: ledger.Timestamp(feed.Until),
		StartsNow: feed.StartsNow, IsOrdered: feed.IsOrdered, CheckpointInterval: feed.CheckpointInterval,
	}
	if len(feed.Cursors) > 0 {
		options.Cursor = feed.Cursors[0].Text
	}
	settings, defaults := engine.UnwrapHandle(e.db).GetResolver().Settings, config.NewConfig()
	e.response.HasSmallCache = settings.CacheSize < defaults.CacheSize && settings.MinFeedBatchSize < defaults.MinFeedBatchSize
	switch {
	case feed.HasAllKeys:
		return recordBatches(ctx, e, table.FollowDatabase(ctx, e.db, options), convertChanges)
	case feed.Query.Table != "":
		return recordBatches(ctx, e, e.getSchema(feed.Query.Table).records.FollowChanges(ctx, e.db, table.Query{}, options), convertRecords)
	default:
		return recordBatches(ctx, e, e.db.FollowChanges(ctx, convertQuery(feed.Query), options), convertEntries)
	}
}

func recordBatches[Change any](ctx context.Context, e *execution, batches iter.Seq2[ledger.FeedBatch[Change], error], convert func([]Change) []checker.Entry) error {
	feed, response := e.request.Feed, &e.response
	for batch, err := range batches {
		if feed.Count > 0 && len(response.Batches) > 0 && ctx.Err() != nil && errors.Is(err, ctx.Err()) {
			return nil
		}
		if err != nil {
			return err
		}
		changes := convert(batch.Changes)
		if e.feedTimer != nil && response.HasSmallCache && len(changes) > 0 {
			e.feedTimer.Reset(requiredTimeout) // With batches of a few changes, any backlog takes round trips in proportion to its size.
		}
		response.Batches, response.FeedCursors = append(response.Batches, checker.FeedBatch{Changes: changes, Checkpoint: uint64(batch.Checkpoint)}), []string{batch.Cursor}
		if len(response.Batches) == feed.Count || slices.ContainsFunc(changes, func(change checker.Entry) bool { return change.Key == feed.LastKey }) {
			break
		}
	}
	return nil
}

func convertChanges(changes []table.Change) (converted []checker.Entry) {
	for _, change := range changes {
		r := change.Record
		converted = append(converted, newEntry(r.Key[0].(string), r.Exists, string(r.Value), r.Timestamp, r.TransactionID))
	}
	return converted
}
