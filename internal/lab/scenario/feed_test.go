package scenario_test

import (
	"context"
	"fmt"
	"iter"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

type feedBatch = ledger.FeedBatch[ledger.Entry]

// addBatch makes sum stand for its batches and next.
func addBatch(sum *feedBatch, next feedBatch) {
	next.Changes, next.Gaps = append(sum.Changes, next.Changes...), append(sum.Gaps, next.Gaps...)
	*sum = next
}

// readFeed returns the batches of a feed of all keys, up to its end or for a minute, as one.
func (i *instance) readFeed(options ledger.FeedOptions) (sum feedBatch, _ error) {
	ctx, cancel := context.WithTimeout(i.t.Context(), time.Minute)
	defer cancel()
	for batch, err := range i.FollowChanges(ctx, ledger.Query{}, options) {
		switch {
		case err == nil:
			addBatch(&sum, batch)
		case ctx.Err() == nil || options.Until != 0:
			return sum, err
		}
	}
	return sum, nil
}

func (i *instance) requireFeed(options ledger.FeedOptions, expected string) feedBatch {
	i.t.Helper()
	sum, err := i.readFeed(options)
	requireNoError(i.t, err)
	requireEqual(i.t, "changes", formatEntries(sum.Changes), expected)
	return sum
}

// startFeed follows all keys in the background. The result waits for delay, and returns the batches since its last call as one.
func (i *instance) startFeed(options ledger.FeedOptions) func(delay time.Duration) feedBatch {
	batches := make(chan feedBatch, 1000)
	go func() {
		for batch, err := range i.FollowChanges(i.t.Context(), ledger.Query{}, options) {
			if batches <- batch; err != nil && i.t.Context().Err() == nil {
				i.t.Error(err)
			}
		}
	}()
	sum := <-batches
	return func(delay time.Duration) feedBatch {
		sum.Changes = nil
		for time.Sleep(delay); len(batches) > 0; {
			addBatch(&sum, <-batches)
		}
		return sum
	}
}

func TestCheckpointPrecedesCommitOfSlowClockInIdlePartition(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		first := c.openInstance().requireFeed(ledger.FeedOptions{Until: c.operator.commitValues("a=1").Timestamp}, "a=1")
		c.openInstance(withSlowClock).commitValues("b=late")
		c.openInstance().requireFeed(ledger.FeedOptions{Cursor: first.Cursor}, "b=late")
	})
}

func TestCheckpointPushesPendingWriter(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		paused := c.openInstance(withSlowClock, withDedicatedStatus, withLongExpiry).pauseBeforeFlip(putValues("a1=late", "c=late"))
		first := c.openInstance().requireFeed(ledger.FeedOptions{Until: c.operator.commitValues("a2=1").Timestamp}, "a2=1")
		paused.resumeFlip().requireCommit()
		requireEqual(c.t, "runCount", paused.runCount, 1)
		c.openInstance().requireFeed(ledger.FeedOptions{Cursor: first.Cursor, IsOrdered: true}, "a1=late c=late")
	})
}

func TestFeedDeliversCommitThatStaysAnIntent(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		getBatches := c.openInstance().startFeed(ledger.FeedOptions{})
		c.commitWithoutResolving(putValues("a=1"), withDedicatedStatus, withLongExpiry)
		requireEqual(c.t, "changes", formatEntries(getBatches(2*time.Second).Changes), "a=1")
		requireEqual(c.t, "intent count", c.countIntents(), 0)
		c.operator.commitValues("b1=1", "b2=1")
		c.flushHead("b1")
		getBatches(time.Second)
		c.commitWithoutResolving(deleteRange("b", "c"), withDedicatedStatus, withLongExpiry)
		requireEqual(c.t, "deletions", formatEntries(getBatches(2*time.Second).Changes), "b1=<absent> b2=<absent>")
	})
}

func TestFeedReadsCommittedIntentBelowClock(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		c.commitWithoutResolving(putValues("a=1"), withDedicatedStatus, withLongExpiry)
		c.openInstance().requireFeed(ledger.FeedOptions{Until: c.operator.commitValues("b=1").Timestamp}, "a=1 b=1")
	})
}

func TestFeedThatStartsNowHasExactlyTheLaterCommits(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.commitWithoutResolving(putValues("a=earlier"), withDedicatedStatus, withLongExpiry, withClockOffset(time.Hour))
		getBatches := c.openInstance().startFeed(ledger.FeedOptions{StartsNow: true})
		c.openInstance(withSlowClock).commitValues("b=later")
		requireEqual(c.t, "changes", formatEntries(getBatches(time.Second).Changes), "b=later")
	})
}

func TestFeedReportsRemovedChanges(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		first := c.operator.commitValues("a=secret")
		second := c.operator.commitValues("b1=secret", "c=1")
		requireNoError(c.t, c.operator.EraseKey(c.t.Context(), "a", jobtest.WithNewID()))
		_, err := c.operator.readFeed(ledger.FeedOptions{})
		requireErrorIs(c.t, err, ledger.ErrHistoryUnavailable)
		c.operator.requireFeed(ledger.FeedOptions{After: first.Timestamp}, "b1=secret c=1 a=<absent>")

		requireNoError(c.t, c.operator.EraseRange(c.t.Context(), ledger.KeyRange{Prefix: "b"}, jobtest.WithNewID()))
		_, err = c.operator.readFeed(ledger.FeedOptions{After: second.Timestamp})
		requireErrorIs(c.t, err, ledger.ErrHistoryUnavailable)
		sum := c.operator.requireFeed(ledger.FeedOptions{AcceptsRemovals: true}, "a=<absent> c=1 a=<absent>")
		requireEqual(c.t, "removal", sum.Changes[0].Removal, ledger.RemovalErased)
		requireEqual(c.t, "gap count", len(sum.Gaps), 1)
		requireEqual(c.t, "keys of the gap", sum.Gaps[0].Keys, ledger.KeyRange{Start: "b", End: "c"})
		c.operator.commitValues("b2=new")
		c.operator.requireFeed(ledger.FeedOptions{Cursor: sum.Cursor}, "b2=new")
	})
}

func TestCatchingUpReadsOnlyChangedSubtrees(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		var start ledger.Commit
		for range 2 {
			start = c.operator.commitValues(formatKeys("k%04d=old", 2000)...)
			c.compactDatabase()
		}
		c.operator.commitValues("k0500=1", "k1500="+absent)
		until := c.operator.commitValues("k0500=2").Timestamp
		c.compactDatabase()
		reader := c.openInstance()
		reader.ClearRequests()
		reader.requireFeed(ledger.FeedOptions{After: start.Timestamp, Until: until}, "k0500=1 k1500=<absent> k0500=2")
		view := c.loadHead("k")
		if getCount, limit := len(reader.GetRequests(matchGet)), 2+2*(view.LiveRoot.GetDepth()+view.HistoryRoot.GetDepth()); getCount > limit {
			c.t.Errorf("the changes of two keys took %d GETs, expected at most %d", getCount, limit)
		}
	}, withSmallNodes)
}

func TestFeedContinuesAfterItsNodesAreReclaimed(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		c.operator.commitValues(formatKeys("k%04d=1", 300)...)
		c.flushHead("k")
		reader := c.openInstance(func(settings *config.Config) { settings.CacheSize, settings.MinFeedBatchSize = 8<<10, 1 })
		lastChild := c.loadHead("k").LiveRoot[len(c.loadHead("k").LiveRoot)-1].ID
		rule := reader.SuspendRequests(func(request scenario.Request) bool {
			return request.Name == reader.getResolver().Partitions.Directory.Names.GetObjectName(lastChild)
		})
		getBatches := reader.startFeed(ledger.FeedOptions{})
		changeCount := len(getBatches(time.Second).Changes)
		if changeCount == 0 || changeCount == 300 {
			c.t.Fatalf("the feed has %d of 300 changes, expected some", changeCount)
		}
		c.operator.commitValues(formatKeys("k%04d=2", 300)...)
		c.flushHead("k")
		c.splitAt("k0299")
		c.waitForReclaim()
		rule.ReleaseRequests()
		requireEqual(c.t, "change count", changeCount+len(getBatches(time.Minute).Changes), 600)
	}, withSmallNodes)
}

func TestCursorIsStoredBesideItsKeysWithoutFurtherBatches(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		c.operator.commitValues("events/1=1")
		ctx, cancel := context.WithTimeout(c.t.Context(), policy.FeedRefreshInterval/2)
		defer cancel()
		batchCount := 0
		for batch, err := range c.operator.FollowChanges(ctx, ledger.Query{Prefix: "events/"}, ledger.FeedOptions{}) {
			if err == nil {
				batchCount++
				c.operator.commitValues("cursor=" + batch.Cursor)
			}
		}
		requireEqual(c.t, "batchCount", batchCount, 2)
	})
}

func TestCheckpointIntervalAppliesWithoutChanges(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		sum := c.operator.startFeed(ledger.FeedOptions{CheckpointInterval: 2 * time.Second})(time.Minute)
		if age := time.Since(sum.Checkpoint.GetTime()); age > 4*time.Second {
			c.t.Errorf("the checkpoint is %v old, expected at most 4s", age)
		}
	})
}

func TestIdlePartitionsOfFeedCostFewRequests(t *testing.T) {
	const partitionCount, duration = 96, 40 * time.Second
	for name, maxGetRate := range map[string]float64{"store-only": 55, "peers": 12} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, formatKeys("p%03d", partitionCount), func(c *cluster) {
				reader, writer := c.openInstance(), c.operator
				getCounter := reader.getCounter
				if name == "peers" {
					f := c.openFleet(3)
					_, caller := f.selectRoles("p100")
					reader, writer, getCounter = caller.instance, caller.instance, f.sumCounters
				}
				getBatches := reader.startFeed(ledger.FeedOptions{})
				getBatches(5 * time.Second)
				getCount, putCount := getCounter("store.requests:get"), getCounter("store.requests:put")
				commit := writer.commitValues("p100=1")
				delay := map[string]time.Duration{"store-only": 2500 * time.Millisecond, "peers": 500 * time.Millisecond}[name]
				requireEqual(c.t, "changes", formatEntries(getBatches(delay).Changes), "p100=1")
				getBatches(duration - delay)
				getRate, putCount := float64(getCounter("store.requests:get")-getCount)/duration.Seconds(), getCounter("store.requests:put")-putCount
				if getRate > maxGetRate || putCount > 10 {
					c.t.Errorf("the feed took %.0f GETs per second and %d PUTs, expected at most %.0f and 10", getRate, putCount, maxGetRate)
				}
				c.operator.commitValues("p200=1")
				requireEqual(c.t, "changes of a store-only writer", formatEntries(getBatches(policy.FeedRefreshInterval+time.Second).Changes), "p200=1")
				if name == "store-only" && getBatches(policy.GetCheckpointDelay(partitionCount)).Checkpoint < commit.Timestamp {
					c.t.Error("no checkpoint has followed the change")
				}
			})
		})
	}
}

func TestFeedStopsPollingAbandonedIntent(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		_, caller := c.openFleet(3).selectRoles("a")
		getBatches := caller.startFeed(ledger.FeedOptions{})
		writer := c.openInstance(withDedicatedStatus)
		writer.pauseBeforeFlip(insertValue("a", "1"))
		writer.killProcess()
		requireEqual(c.t, "changes", formatEntries(getBatches(time.Minute).Changes), "")
		requireEqual(c.t, "intent count", c.countIntents(), 0)
	})
}

func TestStalledPartitionDelaysNoOtherChange(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		reader := c.openInstance()
		rule := reader.SuspendRequests(c.matchHead(scenario.MethodGet, "b"))
		getBatches := reader.startFeed(ledger.FeedOptions{})
		getBatches(time.Second)
		c.operator.commitValues("b=1")
		c.operator.commitValues("c=1")
		sum := getBatches(time.Second)
		requireEqual(c.t, "changes", formatEntries(sum.Changes), "c=1")
		requireEqual(c.t, "checkpoint", getBatches(20*time.Second).Checkpoint, 0)
		requireEqual(c.t, "PUT count", len(reader.GetRequests(c.matchHead(scenario.MethodPut, "a"))), 1)
		rule.ReleaseRequests()
		requireEqual(c.t, "later changes", formatEntries(getBatches(time.Minute).Changes), "b=1")
	})
}

func TestFeedEndsAtCommitOfFastClockOutsideItsKeys(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		until, startedAt := c.openInstance(withClockOffset(time.Hour)).commitValues("c=1").Timestamp, time.Now()
		for _, err := range c.openInstance().FollowChanges(c.t.Context(), ledger.Query{Prefix: "a"}, ledger.FeedOptions{Until: until}) {
			requireNoError(c.t, err)
		}
		if elapsed := time.Since(startedAt); elapsed > 5*time.Second {
			c.t.Errorf("the feed ended after %v, expected at most 5s", elapsed)
		}
	})
}

func TestFeedContinuesAfterItsWallClockStepsBack(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		stepTime := time.Now().Add(10 * time.Second)
		reader := c.openInstance(func(settings *config.Config) {
			settings.GetWallTime = func() time.Time {
				if time.Now().Before(stepTime) {
					return time.Now().Add(time.Hour)
				}
				return time.Now()
			}
		})
		rule := reader.SuspendRequests(c.matchHead(scenario.MethodGet, "a"))
		getBatches := reader.startFeed(ledger.FeedOptions{CheckpointInterval: 8 * time.Second})
		getBatches(time.Until(stepTime))
		rule.ReleaseRequests()
		commit := c.operator.commitValues("a=1")
		if checkpoint := getBatches(time.Minute).Checkpoint; checkpoint < commit.Timestamp || checkpoint.GetTime().After(time.Now()) {
			c.t.Errorf("the checkpoint is %d, expected one from %d to the current time", checkpoint, commit.Timestamp)
		}
	})
}

// No checkpoint shortens a cursor whose ranges are not adjacent.
func TestFeedOfManySeparateRangesWaitsBetweenRounds(t *testing.T) {
	runScenario(t, []string{"b", "c", "d", "e"}, func(c *cluster) {
		cursor := c.operator.requireFeed(ledger.FeedOptions{Until: c.operator.commitValues("a=1").Timestamp}, "a=1").Cursor
		parts, err := c.operator.DivideFeed(c.t.Context(), 5, cursor)
		requireNoError(c.t, err)
		parts, err = c.operator.DivideFeed(c.t.Context(), 1, parts[0], parts[2], parts[4])
		requireNoError(c.t, err)
		c.openInstance(withDedicatedStatus, withLongExpiry).pauseBeforeFlip(putValues("a=pending"))
		getBatches := c.openInstance(func(settings *config.Config) { settings.DirectoryPageSize = 2 }).startFeed(ledger.FeedOptions{Cursor: parts[0]})
		c.operator.commitValues("d=1", "e=1")
		requireEqual(c.t, "changes", formatEntries(getBatches(2*time.Second).Changes), "e=1")
	})
}

func getFirstFeedError(batches iter.Seq2[feedBatch, error]) error {
	for _, err := range batches {
		return err
	}
	return nil
}

func TestFeedRefusesInvalidArguments(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		cursor := c.operator.requireFeed(ledger.FeedOptions{Until: c.operator.commitValues("a=1", "b=1").Timestamp}, "a=1 b=1").Cursor
		for _, options := range []ledger.FeedOptions{
			{Cursor: cursor[:len(cursor)-2]}, {Cursor: strings.ToUpper(cursor)}, {Cursor: c.operator.listPage(oneEntryPages, "").Cursor},
			{After: 2, Until: 1}, {After: 1 << 60}, {After: 1 << 55}, {Until: 1 << 55}, {Until: 1 << 60}, {After: 1, StartsNow: true}, {CheckpointInterval: -1},
		} {
			requireErrorIs(c.t, fmt.Errorf("%+v: %w", options, getFirstFeedError(c.operator.FollowChanges(c.t.Context(), ledger.Query{}, options))), ledger.ErrInvalidArgument)
		}
		for _, query := range []ledger.Query{{Prefix: "a"}, {Reverse: true}, {Limit: 1}, {Start: "b", End: "a"}} {
			requireErrorIs(c.t, getFirstFeedError(c.operator.FollowChanges(c.t.Context(), query, ledger.FeedOptions{Cursor: cursor})), ledger.ErrInvalidArgument)
		}
		for count, cursors := range [][]string{{cursor}, {}, {""}, {cursor, cursor}} {
			_, err := c.operator.DivideFeed(c.t.Context(), count, cursors...)
			requireErrorIs(c.t, err, ledger.ErrInvalidArgument)
		}
	})
}
