package bench

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/dataset"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/report"
)

// feedGracePeriod is how long the consumers continue after the load. A change that takes longer counts as missing.
const feedGracePeriod = defaultTimeout + 5*time.Second

// feedPart is a change that an instance has checked.
type feedPart struct {
	Publish   dataset.ID
	Name      string
	Timestamp uint64
}

// feedOperation returns the batch after Cursor, with its checkpoint as ReadTimestamp. The feed stays open in the instance for the next operation.
type feedOperation struct {
	Cursor    string
	IsOrdered bool
}

type feedResult struct {
	ledger.FeedBatch[ledger.Entry]
	err error
}

// openFeed runs a feed until the deadline of ctx. Its GETs are billed to the commits.
func (o feedOperation) openFeed(ctx context.Context, db *ledger.DB) <-chan feedResult {
	deadline, _ := ctx.Deadline()
	results := make(chan feedResult)
	go func() {
		ctx, cancel := context.WithDeadline(context.Background(), deadline)
		defer cancel()
		for batch, err := range db.FollowChanges(ctx, ledger.Query{}, ledger.FeedOptions{Cursor: o.Cursor, IsOrdered: o.IsOrdered}) {
			select {
			case results <- feedResult{batch, err}:
			case <-ctx.Done():
				return
			}
		}
	}()
	return results
}

func (o feedOperation) executeOperation(ctx context.Context, s *server, response *Response) error {
	stored, _ := s.feedsByCursor.LoadAndDelete(o.Cursor)
	results, isOpen := stored.(<-chan feedResult)
	if !isOpen {
		results = o.openFeed(ctx, s.db)
	}
	var result feedResult
	select {
	case result = <-results:
	case <-ctx.Done():
		return ctx.Err()
	}
	for _, change := range result.Changes {
		id, name, err := s.data.ParseChange(change)
		result.err = cmp.Or(result.err, markWrongAnswer(err))
		response.FeedParts = append(response.FeedParts, feedPart{id, name, uint64(change.Timestamp)})
	}
	if response.Cursor, response.ReadTimestamp = result.Cursor, uint64(result.Checkpoint); result.err == nil {
		s.feedsByCursor.Store(result.Cursor, results)
	}
	return result.err
}

func addFeedTargets(shape *workloadShape, o *Options) {
	if o.FeedConsumerCount > 0 {
		shape.mainOperations = append(shape.mainOperations, "feed")
	}
	if o.FeedConsumerCount > 0 && o.UsesPeers {
		shape.targets = append(shape.targets, report.NewOperationTarget("feed", report.MetricP99, 2000))
	}
}

// divideFeed returns the first cursors of the consumers, which run on machine 0.
func (d *driver) divideFeed(ctx context.Context) ([]string, error) {
	if d.options.FeedConsumerCount == 0 || d.options.MachineIndex != 0 {
		return nil, nil
	}
	getNext, stop := iter.Pull2(d.db.FollowChanges(ctx, ledger.Query{}, ledger.FeedOptions{StartsNow: true}))
	defer stop()
	first, err, _ := getNext()
	if err != nil {
		return nil, err
	}
	return d.db.DivideFeed(ctx, d.options.FeedConsumerCount, first.Cursor)
}

// runConsumerGroup follows all keys on the first instances, and compares the changes with this machine's publishes.
func (d *driver) runConsumerGroup(ctx context.Context, cursors []string) {
	var found findings
	var consumers sync.WaitGroup
	for index, cursor := range cursors {
		consumers.Go(func() { d.runConsumer(ctx, index%len(d.pool.slots), cursor, &found) })
	}
	if consumers.Wait(); ctx.Err() != nil {
		return
	}
	d.attempts.mutex.Lock()
	defer d.attempts.mutex.Unlock()
	found.compareAttempts(slices.Collect(maps.Values(d.attempts.byID)), d.options.MachineCount == 1)
	for _, violation := range found.violations {
		d.recorder.RecordViolation("feed: %s", violation)
	}
}

// runConsumer records the time from the timestamp of each change to its delivery. After an error it continues on the next instance.
func (d *driver) runConsumer(ctx context.Context, slotIndex int, cursor string, found *findings) {
	var checkpoint uint64
	for deadline := d.endTime.Add(feedGracePeriod); ctx.Err() == nil && time.Now().Before(deadline); {
		response := d.pool.sendOperation(ctx, slotIndex, feedOperation{cursor, d.options.IsFeedOrdered}, deadline)
		if response.ErrorClass == classViolation {
			found.addViolation("%s", response.ErrorText)
			return
		}
		if response.ErrorClass != "" {
			slotIndex = (slotIndex + 1) % len(d.pool.slots)
			sleepFor(ctx, min(initialRetryDelay, time.Until(deadline)))
			continue
		}
		for _, part := range response.FeedParts {
			if found.addPart(part.Publish, part.Name, part.Timestamp); part.Timestamp <= checkpoint {
				found.addViolation("the %s of publish %s has timestamp %d, and follows checkpoint %d", part.Name, part.Publish, part.Timestamp, checkpoint)
			}
			committedAt := time.UnixMicro(int64(part.Timestamp))
			d.recorder.RecordSample(report.Sample{Name: "feed", Arrival: committedAt.Sub(d.startTime), Latency: max(time.Since(committedAt), 0)})
		}
		cursor, checkpoint = response.Cursor, response.ReadTimestamp
	}
}
