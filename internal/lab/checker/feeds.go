package checker

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

// RuleFeed is broken by a change feed that differs from the histories, or whose checkpoint is false.
const RuleFeed Rule = "feed"

// Names in Report.Counters.
const (
	CounterFeedChange   = "feed_change"
	CounterResumedFeed  = "resumed_feed"
	CounterDividedFeed  = "divided_feed"
	CounterJoinedFeed   = "joined_feed"
	CounterCompleteFeed = "complete_feed"
)

// FeedRequest is the arguments of KindFollowFeed and KindDivideFeed.
type FeedRequest struct {
	// Query selects the keys, unless HasAllKeys is set.
	Query      Query `json:",omitzero"`
	HasAllKeys bool  `json:",omitzero"`
	// Cursors are those that the request continues. At most one request with StatusOK continues each.
	Cursors []FeedCursor `json:",omitzero"`

	After, Until         uint64        `json:",omitzero"`
	StartsNow, IsOrdered bool          `json:",omitzero"`
	CheckpointInterval   time.Duration `json:",omitzero"`
	// Count, if set, is the most batches to take, or the most cursors to return. With it, a timeout is no failure of a feed.
	Count int `json:",omitzero"`
	// LastKey, if set, ends the feed after a change of that key.
	LastKey string `json:",omitzero"`
}

// FeedCursor is the element Index of the Response.FeedCursors of a request.
type FeedCursor struct {
	RequestID, Index int
	Text             string
}

// FeedBatch is one step of a feed.
type FeedBatch struct {
	Changes    []Entry `json:",omitzero"`
	Checkpoint uint64
}

// feed is what all consumers of one feed have received.
type feed struct {
	first *Operation
	// undelivered has the remaining versions of each of its keys.
	undelivered map[string][]version
	// lastAppends has the last delivered key of each prefix.
	lastAppends map[string]string
	// checkpoints has the cursors that no request has continued.
	checkpoints map[FeedCursor]uint64
}

// checkFeeds checks that each feed has delivered a prefix of every history after its start, once and in order,
// that no change follows a checkpoint at or above it, and that nothing is missing below its last checkpoints.
func (c *checker) checkFeeds() {
	var feeds []*feed
	feedsByRequest := map[int]*feed{}
	for _, operation := range c.operations {
		request, response := operation.Request.Feed, &operation.Response
		if request == nil || response.Status != StatusOK {
			continue
		}
		var f *feed
		checkpoint := uint64(math.MaxUint64)
		for _, cursor := range request.Cursors {
			f = feedsByRequest[cursor.RequestID]
			checkpoint = min(checkpoint, f.checkpoints[cursor])
			delete(f.checkpoints, cursor)
		}
		switch {
		case f == nil:
			f, checkpoint = c.startFeed(operation)
			feeds = append(feeds, f)
		case len(request.Cursors) > 1:
			c.report.Counters[CounterJoinedFeed]++
		case len(response.FeedCursors) > 1:
			c.report.Counters[CounterDividedFeed]++
		default:
			c.report.Counters[CounterResumedFeed]++
		}
		for _, batch := range response.Batches {
			c.checkBatch(f, operation, batch, checkpoint)
			checkpoint = batch.Checkpoint
		}
		if request.Count == 0 && checkpoint < request.Until {
			c.addViolation(RuleFeed, listOperations(operation), "the feed ended at checkpoint %d, expected %d", checkpoint, request.Until)
		}
		feedsByRequest[operation.Request.ID] = f
		for _, cursor := range operation.ListFeedCursors() {
			f.checkpoints[cursor] = checkpoint
		}
	}
	for _, f := range feeds {
		c.checkFeedIsComplete(f)
	}
}

// ListFeedCursors returns the cursors of the response.
func (o *Operation) ListFeedCursors() (cursors []FeedCursor) {
	for index, text := range o.Response.FeedCursors {
		cursors = append(cursors, FeedCursor{o.Request.ID, index, text})
	}
	return cursors
}

// startFeed returns the feed that operation has opened, and the timestamp after which it starts.
func (c *checker) startFeed(operation *Operation) (*feed, uint64) {
	request, keys := operation.Request.Feed, c.keys
	if !request.HasAllKeys {
		keys = slices.DeleteFunc(c.selectKeys(request.Query), func(key string) bool { return GetTableName(key) != request.Query.Table })
	}
	start := request.After
	if request.StartsNow {
		start = operation.Response.Batches[0].Checkpoint
		c.checkPresentTimestamp(operation, keys, start, RuleFeed)
	}
	f := &feed{operation, map[string][]version{}, map[string]string{}, map[FeedCursor]uint64{}}
	for _, key := range keys {
		index := findVersion(c.versions[key], start)
		if omitted := c.versions[key][index]; request.StartsNow && index > 0 && omitted.writer.operation.Start > operation.End {
			c.addViolation(RuleFeed, listOperations(operation, omitted.writer.operation), "the feed starts at %d, and omits the later commit of %+v", start, omitted.Entry)
		}
		f.undelivered[key] = c.versions[key][index+1:]
	}
	return f, start
}

// checkBatch checks a batch that follows checkpoint.
func (c *checker) checkBatch(f *feed, operation *Operation, batch FeedBatch, checkpoint uint64) {
	addViolation := func(format string, arguments ...any) {
		c.addViolation(RuleFeed, listOperations(f.first, operation), format, arguments...)
	}
	if batch.Checkpoint < checkpoint {
		addViolation("checkpoint %d follows checkpoint %d", batch.Checkpoint, checkpoint)
	}
	if !slices.IsSortedFunc(batch.Changes, func(a, b Entry) int {
		return cmp.Or(cmp.Compare(a.Timestamp, b.Timestamp), strings.Compare(a.TransactionID, b.TransactionID))
	}) {
		addViolation("the batch with checkpoint %d is not sorted by timestamp and transaction", batch.Checkpoint)
	}
	maxTimestamp := cmp.Or(operation.Request.Feed.Until, math.MaxUint64)
	if operation.Request.Feed.IsOrdered && operation.Response.HasSmallCache {
		maxTimestamp = min(maxTimestamp, batch.Checkpoint+1) // The batch may end inside a transaction.
	} else if operation.Request.Feed.IsOrdered {
		maxTimestamp = min(maxTimestamp, batch.Checkpoint)
	}
	for _, change := range batch.Changes {
		c.report.Counters[CounterFeedChange]++
		if change.Timestamp <= checkpoint || change.Timestamp > maxTimestamp {
			addViolation("change %+v follows checkpoint %d, in a batch whose timestamps must be at most %d", change, checkpoint, maxTimestamp)
		}
		if prefix, _, isAppend := strings.Cut(change.Key, "@"); isAppend {
			if change.Key < f.lastAppends[prefix] {
				addViolation("append %q follows %q", change.Key, f.lastAppends[prefix])
			}
			f.lastAppends[prefix] = change.Key
		}
		switch versions := f.undelivered[change.Key]; {
		case len(versions) == 0:
			addViolation("change %+v is a duplicate, or is not in the history of the feed's keys", change)
		case versions[0].Entry != change:
			addViolation("the next change is %+v, expected %+v", change, versions[0].Entry)
		default:
			f.undelivered[change.Key] = versions[1:]
		}
	}
}

func (c *checker) checkFeedIsComplete(f *feed) {
	checkpoint, isComplete := slices.Min(slices.Collect(maps.Values(f.checkpoints))), true
	for _, key := range slices.Sorted(maps.Keys(f.undelivered)) {
		if versions := f.undelivered[key]; len(versions) > 0 {
			if isComplete = false; versions[0].Timestamp <= checkpoint {
				c.addViolation(RuleFeed, listOperations(f.first), "every part of the feed has reached checkpoint %d without change %+v", checkpoint, versions[0].Entry)
			}
		}
	}
	if isComplete {
		c.report.Counters[CounterCompleteFeed]++
	}
}
