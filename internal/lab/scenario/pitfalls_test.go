package scenario_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// largeValue is stored as a separate object.
var largeValue = strings.Repeat("v", 64<<10)

// The caller's context ends while the flip's reply is outstanding. The instance
// lives on, and its cleanup must find out that the transaction committed.
func TestCleanupAfterUnknownOutcomeKeepsCommittedData(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		writer := c.openInstance()
		paused := writer.pauseBeforeFlip(putValues("a1=1", "a2="+largeValue, "b="+largeValue))
		replies := writer.SuspendReplies(scenario.MatchAll)
		paused.resumeFlip()
		c.waitForMatch(replies)
		paused.cancelForToken()
		replies.ReleaseRequests()
		time.Sleep(time.Second)
		requireEqual(c.t, "intentCount", c.countIntents(), 0)
		c.requireValues("a1=1", "a2="+largeValue, "b="+largeValue)
	})
}

func TestTimedOutPutLandsAfterReadBackShowedOldState(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		writer := c.openInstance(withLongExpiry)
		paused := writer.pauseBeforeFlip(incrementValues("a", "b"))
		writer.ClearRequests()
		flip := writer.FailRequests(matchPut, errors.New("timeout"))
		paused.resumeFlip()
		time.Sleep(time.Second)
		if len(writer.GetRequests(matchGet)) == 0 {
			c.t.Fatal("getCount=0, expected a read-back")
		}
		flip.ReleaseRequests()
		paused.requireCommit()
		requireEqual(c.t, "runCount", paused.runCount, 1)
		c.requireHistory("a", "1")
		c.requireHistory("b", "1")
	})
}

// A copy of each create-if-absent arrives after garbage collection has reclaimed its object.
func TestStalledCreateFailsAfterObjectIsReclaimed(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		c.operator.commitValues("a=1")
		c.flushHead("a")
		stalled := c.operator.GetRequests(matchObjectPut)
		c.operator.commitValues("a=2")
		c.flushHead("a")
		c.waitForReclaim()
		c.operator.requireEvent("maintenance:reclaimed")
		requireEqual(c.t, "stalledCount", len(stalled), 2) // The reservation and the node.
		for _, request := range stalled {
			requireErrorIs(c.t, c.operator.ReplayRequest(request), objectstore.ErrPreconditionFailed)
		}
		c.requireHistory("a", "1", "2")
	})
}

// The creation of a split's new head arrives after that head has taken a commit.
func TestStalledCreateOfHeadDoesNotReplaceLaterRevision(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		splitter := c.openInstance()
		view := splitter.loadView(makeInternalKey("b"))
		create := splitter.SuspendRequests(func(request scenario.Request) bool { return matchPut(request) && request.ETag == objectstore.NoETag })
		requireNoError(c.t, splitter.getResolver().Partitions.Maintenance.SplitHead(c.t.Context(), view, []string{makeInternalKey("b")}))
		c.waitForMatch(create)
		c.openInstance().commitValues("b=1")
		create.ReleaseRequests()
		c.requireValues("b=1")
	})
}

func startPointRead(i *instance, key string) <-chan string {
	result := make(chan string, 1)
	go func() {
		value, err := formatValue(i.GetValue(i.t.Context(), key))
		if err != nil {
			value = err.Error()
		}
		result <- value
	}()
	return result
}

// startSlowRead reads a=1, and suspends the reply while a=2 is committed.
func startSlowRead(c *cluster, reader *instance) (result <-chan string, reply *scenario.Rule) {
	c.t.Helper()
	reader.requireValues("a=" + absent)
	c.operator.commitValues("a=1")
	reply, hedges := reader.suspendFirstReply(matchGet)
	result = startPointRead(reader, "a")
	c.waitForMatch(reply)
	c.operator.commitValues("a=2")
	hedges.StopMatching()
	return result, reply
}

func TestSlowGetReplyDoesNotReplaceNewerCachedHead(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		reader := c.openInstance()
		slowRead, reply := startSlowRead(c, reader)
		reader.requireValues("a=2")
		reply.ReleaseRequests()
		waitForChannel(c.t, "read result", slowRead)
		value, err := reader.GetValue(c.t.Context(), "a", ledger.WithMaxStaleness(time.Hour))
		requireNoError(c.t, err)
		requireEqual(c.t, "cached value", string(value), "2")
	})
}

func TestReadDoesNotJoinEarlierGet(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		reader := c.openInstance()
		slowRead, reply := startSlowRead(c, reader)
		laterRead := startPointRead(reader, "a")
		time.Sleep(time.Millisecond)
		reply.ReleaseRequests()
		requireEqual(c.t, "value", waitForChannel(c.t, "read result", laterRead), "2")
		waitForChannel(c.t, "read result", slowRead)
	})
}

// The first attempt is aborted, and its intent on b stays. The second writes c instead.
func TestIntentOfEarlierAttemptDoesNotCountForRetry(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		writer := c.openInstance(withLongExpiry)
		destination := "b"
		paused := writer.pauseBeforeFlip(func(tx *ledger.Tx) error { return putValues("a1=x", "a2=x", destination+"=x")(tx) })
		_, _, err := c.operator.getResolver().AbortAttempt(c.t.Context(), c.loadHead("b").Intents[0].Attempt)
		requireNoError(c.t, err)
		writer.SuspendRequests(c.matchHead(scenario.MethodPut, "b"))
		destination = "c"
		paused.resumeFlip().requireCommit()
		requireEqual(c.t, "intentCount", len(c.loadHead("b").Intents), 1)
		requireEqual(c.t, "state", c.openInstance().scanDatabase(), "a1=x a2=x c=x")
	})
}

// lookUpIndex reads the index entries under a, and then the versions of the records that they name.
func (i *instance) lookUpIndex() string {
	i.t.Helper()
	entries, err := i.GetRange(i.t.Context(), ledger.Query{Prefix: "a"})
	requireNoError(i.t, err)
	var references []read.VersionReference
	for _, entry := range entries {
		references = append(references, read.VersionReference{
			Key: makeInternalKey(string(entry.Value)), Timestamp: uint64(entry.Timestamp), Transaction: tree.TransactionID(entry.TransactionID),
		})
	}
	records, err := engine.UnwrapHandle(i.DB).GetReader().GetVersions(i.t.Context(), references)
	requireNoError(i.t, err)
	var pairs []string
	for index, record := range records {
		pairs = append(pairs, entries[index].Key+"="+record.Value)
	}
	return joinPairs(pairs)
}

// The record b moves from the index value a/red to a/green.
func TestIndexLookupAgreesWithRecordAtEveryStepOfCommit(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("a/red=b", "b=red")
		writer := c.openInstance(withLongExpiry)
		paused := writer.pauseBeforeFlip(putValues("a/red="+absent, "a/green=b", "b=green"))
		requireEqual(c.t, "lookup before the flip", c.openInstance().lookUpIndex(), "a/red=red")
		resolves := writer.suspendResolves()
		paused.resumeFlip().requireCommit()
		requireEqual(c.t, "lookup after the flip", c.openInstance().lookUpIndex(), "a/green=green")
		resolves.ReleaseRequests()
		time.Sleep(time.Second)
		requireEqual(c.t, "lookup after the resolves", c.openInstance().lookUpIndex(), "a/green=green")
	})
}

func TestIndexLookupDoesNotUseCachedHeadThatLacksVersion(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		reader := c.openInstance()
		c.operator.commitValues("a/red=b", "b=red")
		requireEqual(c.t, "first lookup", reader.lookUpIndex(), "a/red=red")
		c.operator.commitValues("a/red="+absent, "a/green=b", "b=green")
		requireEqual(c.t, "second lookup", reader.lookUpIndex(), "a/green=green")
	})
}

// runWriters runs each instance in a closed loop for duration, and returns the commits of each.
func runWriters(c *cluster, instances []*instance, duration time.Duration, makeClosure func(writerIndex, commitIndex int) closure) []int {
	c.t.Helper()
	commitCounts, results := make([]int, len(instances)), make(chan error, len(instances))
	deadline := time.Now().Add(duration)
	for writerIndex, writer := range instances {
		go func() {
			var err error
			for err == nil && time.Now().Before(deadline) {
				if _, err = writer.RunTransaction(c.t.Context(), makeClosure(writerIndex, commitCounts[writerIndex])); err == nil {
					commitCounts[writerIndex]++
				}
			}
			results <- err
		}()
	}
	var errs []error
	for range instances {
		errs = append(errs, <-results)
	}
	requireNoError(c.t, errors.Join(errs...))
	return commitCounts
}

func sumCounts(counts []int) (sum int) {
	for _, count := range counts {
		sum += count
	}
	return sum
}

func TestHeadSplitsUnderConstantTraffic(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		commitCounts := runWriters(c, c.openInstances(16, withCombining), 5*time.Second, func(writerIndex, commitIndex int) closure {
			return insertValue(fmt.Sprintf("%02d/%d", writerIndex, commitIndex), "x")
		})
		if first, last := c.loadHead("00/"), c.loadHead("15/"); first.Keys == last.Keys {
			c.t.Fatalf("after %d commits, one partition %q has all writers", sumCounts(commitCounts), first.Keys)
		}
		requireEqual(c.t, "entryCount", len(strings.Fields(c.operator.scanDatabase())), sumCounts(commitCounts))
	})
}

// Every publish spans an org and a slug, so each separator between the two families is straddled.
func TestNewDatabaseSplitsUnderPublishesUnlessOneOrgHasThemAll(t *testing.T) {
	for name, orgCount := range map[string]int{"many orgs": 200, "one org": 1} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, nil, func(c *cluster) {
				commitCounts := runWriters(c, c.openInstances(12, withCombining), 6*time.Second, func(writerIndex, commitIndex int) closure {
					random := rand.New(rand.NewPCG(uint64(writerIndex), uint64(commitIndex)))
					org := fmt.Sprintf("org/%03d/", random.IntN(orgCount))
					return joinClosures(insertValue(fmt.Sprintf("slug/%016x", random.Uint64()), org),
						putValues(fmt.Sprintf("%schannel/%02d=%032d", org, random.IntN(64), commitIndex)), appendValue(org+"audit/", "event"))
				})
				if isSplit := c.loadHead("org/").Keys != c.loadHead("slug/z").Keys; isSplit != (orgCount > 1) {
					c.t.Fatalf("orgCount=%d commitCount=%d: isSplit=%v, expected %v", orgCount, sumCounts(commitCounts), isSplit, !isSplit)
				}
			})
		})
	}
}

func TestHotKeyReturnsToDirectWritesAfterContentionEnds(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		writers := c.openInstances(8, withCombining)
		runWriters(c, writers, 3*time.Second, func(int, int) closure { return incrementValues("a") })
		if c.loadHead("a").Load.Group == 0 {
			c.t.Fatal("group=0 under contention, expected a combiner group")
		}
		time.Sleep(10 * time.Second)
		writers[0].commitTransaction(incrementValues("a"))
		requireEqual(c.t, "roundTripCount", measureRoundTrips(func() { writers[1].startTransaction(incrementValues("a")).requireCommit() }), 2)
	})
}

// A slow closure loses to a stream of blind writes until it reruns holding locks,
// while those writes move the watermark of its status object.
func TestSlowClosureCommitsBesideHotWriter(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		slow := c.openInstance(func(settings *config.Config) { settings.IntentExpiry = 4 * time.Second })
		copied := slow.startTransaction(joinClosures(copyValue("b", "a1"), func(*ledger.Tx) error {
			time.Sleep(3 * time.Second)
			return nil
		}))
		runWriters(c, c.openInstances(2), 20*time.Second, func(writerIndex, commitIndex int) closure {
			// Constant latencies would let the same writer win every race.
			time.Sleep(time.Duration(commitIndex*7%40) * time.Millisecond)
			return incrementValues([]string{"a", "b"}[writerIndex])
		})
		select {
		case <-copied.done:
		default:
			c.t.Fatalf("the closure has not committed after 20s of traffic: %v", slow.GetStats().Counters)
		}
		copied.requireCommit()
		slow.requireEvent("attempts:locked")
	})
}
