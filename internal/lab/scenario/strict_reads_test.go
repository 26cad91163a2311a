package scenario_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// rangeReader returns all entries of query.
type rangeReader func(ctx context.Context, db *ledger.DB, query ledger.Query) ([]ledger.Entry, error)

var rangeReaders = map[string]rangeReader{
	"GetRange": func(ctx context.Context, db *ledger.DB, query ledger.Query) ([]ledger.Entry, error) {
		return db.GetRange(ctx, query)
	},
	"ScanEntries": func(ctx context.Context, db *ledger.DB, query ledger.Query) ([]ledger.Entry, error) {
		return collectEntries(db.ScanEntries(ctx, query))
	},
	"ListPage": func(ctx context.Context, db *ledger.DB, query ledger.Query) (entries []ledger.Entry, err error) {
		query.Limit = 1
		for page := (ledger.Page{}); ; {
			page, err = db.ListPage(ctx, query, page.Cursor)
			if entries = append(entries, page.Entries...); page.Cursor == "" {
				return entries, err
			}
		}
	},
	"RunTransaction": func(ctx context.Context, db *ledger.DB, query ledger.Query) (entries []ledger.Entry, err error) {
		_, err = db.RunTransaction(ctx, func(tx *ledger.Tx) (err error) {
			entries, err = tx.GetRange(query)
			return err
		})
		return entries, err
	},
}

func runWithEachRangeReader(t *testing.T, script func(c *cluster, readRange rangeReader)) {
	for name, readRange := range rangeReaders {
		t.Run(name, func(t *testing.T) { runScenario(t, threePartitions, func(c *cluster) { script(c, readRange) }) })
	}
}

func (i *instance) startRangeRead(readRange rangeReader, query ledger.Query) (waitForEntries func() []ledger.Entry) {
	var entries []ledger.Entry
	result := make(chan error, 1)
	go func() {
		var err error
		entries, err = readRange(i.t.Context(), i.DB, query)
		result <- err
	}()
	return func() []ledger.Entry {
		i.t.Helper()
		requireNoError(i.t, waitForChannel(i.t, "range read", result))
		return entries
	}
}

// The release of a has a higher timestamp than the later claim of b.
func TestRangeReadFollowsRealTimeAtAnyClockOffset(t *testing.T) {
	runWithEachRangeReader(t, func(c *cluster, readRange rangeReader) {
		c.operator.commitValues("a=owner")
		reader := c.openInstance()
		slowGet := reader.SuspendRequests(c.matchHead(scenario.MethodGet, "b"))
		waitForEntries := reader.startRangeRead(readRange, ledger.Query{})
		c.waitForMatch(slowGet)
		c.openInstance(withFastClock).commitValues("a=" + absent)
		c.operator.commitValues("b=owner")
		slowGet.ReleaseRequests()
		requireEqual(c.t, "entries", formatEntries(waitForEntries()), "b=owner")
	})
}

func TestListingIsStrictUpToItsPartitionLimit(t *testing.T) {
	separators := formatKeys("b%02d", read.MaxStrictPartitionCount-1)
	runScenario(t, separators, func(c *cluster) {
		c.operator.commitValues("a=owner")
		reader := c.openInstance()
		slowGet := reader.SuspendRequests(c.matchHead(scenario.MethodGet, "c"))
		waitForEntries := reader.startRangeRead(rangeReaders["ListPage"], ledger.Query{})
		c.waitForMatch(slowGet)
		c.openInstance(withFastClock).commitValues("a=" + absent)
		c.operator.commitValues("c=owner")
		slowGet.ReleaseRequests()
		requireEqual(c.t, "entries", formatEntries(waitForEntries()), "c=owner")
	})
}

func TestWideListingHasExactlyTheEarlierCommits(t *testing.T) {
	runScenario(t, formatKeys("b%02d", read.MaxStrictPartitionCount), func(c *cluster) {
		c.operator.commitValues("a1=flushed", "a2=flushed")
		c.flushHead("a")
		requireEqual(c.t, "scan", c.openInstance().scanDatabase(), "a1=flushed a2=flushed")
		c.commitWithoutResolving(putValues("a3=intent"), withDedicatedStatus, withLongExpiry)
		first := c.openInstance().listPage(oneEntryPages, "")
		c.openInstance(withSlowClock).commitValues("c=later")
		requireEqual(c.t, "listing", c.openInstance().listRemainder(oneEntryPages, first), "a1=flushed a2=flushed a3=intent")
	})
}

// Between the listing's instant and the advance of b's clock, a commit in a gets a
// timestamp above the snapshot's, and then two commits in b get timestamps below it.
func TestCursorExcludesLaterCommitsBelowItsTimestamp(t *testing.T) {
	for name, isFlushed := range map[string]bool{"buffered": false, "flushed": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, threePartitions, func(c *cluster) {
				c.operator.commitValues("b1=old")
				time.Sleep(time.Second) // The listing advances only the clock of an idle head.
				c.operator.commitValues("a1=old", "a2=old", "a3=old")
				reader, writer := c.openInstance(), c.openInstance(withSlowClock)
				advance := reader.SuspendRequests(c.matchHead(scenario.MethodPut, "b"))
				waitForEntries := reader.startRangeRead(rangeReaders["ListPage"], ledger.Query{})
				c.waitForMatch(advance)
				c.operator.commitValues("a3=new")
				writer.commitValues("b1=superseded")
				writer.commitValues("b1="+absent, "b5=new")
				c.commitWithoutResolving(putValues("b6=new"), withSlowClock, withDedicatedStatus, withLongExpiry)
				if isFlushed {
					c.flushHead("b")
					c.splitAt("b3")
				}
				advance.ReleaseRequests()
				requireEqual(c.t, "entries", formatEntries(waitForEntries()), "a1=old a2=old a3=old b1=old")
			})
		})
	}
}

func TestCursorExcludesLaterRangeDeletionBelowItsTimestamp(t *testing.T) {
	for _, isCompacted := range []bool{false, true} {
		runScenario(t, threePartitions, func(c *cluster) {
			c.operator.commitValues("b1=old", "b2=old")
			time.Sleep(time.Second) // The listing advances only the clock of an idle head.
			c.operator.commitValues("a1=old")
			reader, deleter := c.openInstance(), c.openInstance(withSlowClock)
			advance := reader.SuspendRequests(c.matchHead(scenario.MethodPut, "b"))
			waitForEntries := reader.startRangeRead(rangeReaders["ListPage"], ledger.Query{})
			c.waitForMatch(advance)
			if !isCompacted {
				deleter.SuspendRequests(matchObjectPut)
			}
			deleter.commitTransaction(deleteRange("b", "c"))
			time.Sleep(10 * scenario.RoundTrip)
			requireEqual(c.t, "isCompacted", len(c.loadHead("b").RangeDeletions) == 0, isCompacted)
			advance.ReleaseRequests()
			requireEqual(c.t, "entries", formatEntries(waitForEntries()), "a1=old b1=old b2=old")
		})
	}
}

// The second instance has cached a revision that has the cursor's timestamp as its clock, and lacks the intent.
func TestPageOfOneHeadWithCommittedIntentNeedsNoPut(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("a1=old", "a2=old", "a3=old", "a4=old")
		reader, second, query := c.openInstance(), c.openInstance(), ledger.Query{Prefix: "a", Limit: 1}
		second.requireValues("a3=old")
		c.commitWithoutResolving(putValues("a3=new", "a4="+absent, "a5=new"), withDedicatedStatus, withLongExpiry)
		reader.ClearRequests()
		first := reader.listPage(query, "")
		const expected = "a1=old a2=old a3=new a5=new"
		requireEqual(c.t, "listing", reader.listRemainder(query, first), expected)
		requireEqual(c.t, "putCount", len(reader.GetRequests(matchPut)), 0)
		requireEqual(c.t, "listing from an older cache", second.listRemainder(query, first), expected)
		c.operator.commitValues("a3=later", "a6=later")
		c.compactDatabase()
		requireEqual(c.t, "listing from the trees", c.openInstance().listRemainder(query, first), expected)
	}, withSmallNodes)
}

// The cursor has the clock of a's head as its timestamp, and names the later commits in b's.
func TestCursorOverRecentlyWrittenHeadsNeedsNoPut(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("b1=old", "b2=old", "b3=old")
		reader, query := c.openInstance(), ledger.Query{End: "c", Limit: 1}
		c.operator.commitValues("a1=old", "a2=old")
		c.operator.commitValues("b1=new", "b2="+absent)
		c.operator.commitValues("b4=new")
		reader.ClearRequests()
		first := reader.listPage(query, "")
		const expected = "a1=old a2=old b1=new b3=old b4=new"
		requireEqual(c.t, "listing", reader.listRemainder(query, first), expected)
		requireEqual(c.t, "putCount", len(reader.GetRequests(matchPut)), 0)
		c.openInstance(withSlowClock).commitValues("a2=later")
		c.operator.commitValues("b1=later", "b2=later", "b3="+absent)
		c.compactDatabase()
		requireEqual(c.t, "listing from the trees", c.openInstance().listRemainder(query, first), expected)
	}, withSmallNodes)
}

func TestCursorStaysSmallBesideManyIntents(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		var paused []*call
		for _, pair := range makePairs(formatKeys("a/pending%02d", 40), "1") {
			paused = append(paused, c.openInstance(withSlowClock, withDedicatedStatus, withLongExpiry).pauseBeforeFlip(putValues(pair)))
		}
		committed := makePairs(formatKeys("a/committed%02d", 40), "1")
		for _, pair := range committed {
			c.commitWithoutResolving(putValues(pair, "b1=1", "b2=1"), withLongExpiry)
		}
		query := ledger.Query{Prefix: "a", Limit: 10}
		first := c.openInstance().listPage(query, "")
		if len(first.Cursor) > 100 {
			c.t.Fatalf("the cursor has %d bytes, expected at most 100", len(first.Cursor))
		}
		for _, writer := range paused {
			writer.resumeFlip().requireCommit()
		}
		requireEqual(c.t, "listing", c.openInstance().listRemainder(query, first), joinPairs(committed))
	})
}

// suspendSecondGet suspends the GETs of key's head that follow the first, which has no cached ETag.
func (c *cluster) suspendSecondGet(reader *instance, key string) *scenario.Rule {
	matchHead := c.matchHead(scenario.MethodGet, key)
	return reader.SuspendRequests(func(request scenario.Request) bool { return matchHead(request) && request.ETag != objectstore.NoETag })
}

func TestCutRejectsVersionThatFollowsIt(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("a=owner")
		reader := c.openInstance()
		secondGet, advance := c.suspendSecondGet(reader, "b"), reader.SuspendRequests(matchPut) // The result of that PUT is a sample too.
		waitForEntries := reader.startRangeRead(rangeReaders["ScanEntries"], ledger.Query{})
		c.waitForMatch(secondGet)
		c.operator.commitValues("a=" + absent)
		c.operator.commitValues("b=owner")
		secondGet.ReleaseRequests()
		advance.ReleaseRequests()
		requireEqual(c.t, "entries", formatEntries(waitForEntries()), "b=owner")
	})
}

// The listing finds the release pending, and then the claim committed. Another reader has seen the opposite.
func TestCutRejectsIntentThatCommitsDuringItsLookups(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("a1=owner")
		release := c.openInstance(withLongExpiry).pauseBeforeFlip(putValues("a1="+absent, "b1=1", "b2=1"))
		claim := c.openInstance(withLongExpiry).pauseBeforeFlip(putValues("a2=owner", "c1=1", "c2=1"))
		reader := c.openInstance()
		slowLookup := reader.SuspendRequests(c.matchHead(scenario.MethodGet, "c"))
		waitForEntries := reader.startRangeRead(rangeReaders["ScanEntries"], ledger.Query{End: "b0"})
		c.waitForMatch(slowLookup)
		release.resumeFlip().requireCommit()
		c.requireValues("a1="+absent, "a2="+absent)
		claim.resumeFlip().requireCommit()
		slowLookup.ReleaseRequests()
		requireEqual(c.t, "entries", formatEntries(waitForEntries()), "a2=owner")
	})
}

// The second run reads a from its cut, and then a head that the cut lacks.
func TestRerunValidatesReadsOutsideItsCut(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		var first, last string
		runCount := 0
		requireNoError(c.t, c.openInstance().RunReadTransaction(c.t.Context(), func(tx *ledger.ReadTx) (err error) {
			if first, err = readValue(tx, "a"); err != nil {
				return err
			}
			if runCount++; runCount <= 2 {
				c.operator.commitTransaction(incrementValues("a", "b", "c"))
			}
			last, err = readValue(tx, []string{"b", "c"}[min(runCount-1, 1)])
			return err
		}))
		requireEqual(c.t, "values", first+" "+last, "2 2")
	})
}

// The deletion of c is above every commit in the heads of the first run. A merge then moves it into one of those.
func TestRerunSeesEarlierCommitAcrossMerge(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("c=deleted")
		c.operator.commitValues("b=1")
		c.openInstance(withFastClock).commitValues("c=" + absent)
		var value string
		runCount := 0
		requireNoError(c.t, c.openInstance().RunReadTransaction(c.t.Context(), func(tx *ledger.ReadTx) (err error) {
			_, firstErr := readValue(tx, "a")
			if runCount++; runCount > 1 {
				value, err = readValue(tx, "c")
				return errors.Join(firstErr, err)
			}
			c.operator.commitValues("a=1")
			_, err = readValue(tx, "b")
			return errors.Join(firstErr, err, c.operator.getResolver().Partitions.Maintenance.MergeHead(c.t.Context(), c.loadHead("c")))
		}))
		requireEqual(c.t, "head of c", c.getHeadName("c"), c.getHeadName("b"))
		requireEqual(c.t, "c", value, absent)
	})
}

// startBusyWriters changes each of keys in every round trip, through a combiner, until stopWriters is called.
func (c *cluster) startBusyWriters(keys ...string) (stopWriters func() (maxLatency time.Duration)) {
	var group sync.WaitGroup
	var mutex sync.Mutex
	var maxLatency time.Duration
	running, cancel := context.WithTimeout(c.t.Context(), 40*time.Second)
	for _, key := range keys {
		c.editHead(key, func(h *head.Head) {
			h.Load.Group, h.Load.MeanInterval, h.Load.UpdatedAt = 1, 1, uint64(time.Now().UnixMicro())
		})
		writers := c.openInstances(2)
		commitIncrement := func(writer *instance) {
			startedAt := time.Now()
			if _, err := writer.RunTransaction(c.t.Context(), incrementValues(key)); err != nil && running.Err() == nil {
				c.t.Errorf("key=%q: %v", key, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			maxLatency = max(maxLatency, time.Since(startedAt))
		}
		group.Go(func() {
			for index := 0; running.Err() == nil; index++ {
				group.Go(func() { commitIncrement(writers[index%len(writers)]) })
				time.Sleep(scenario.RoundTrip * 2 / 5)
			}
		})
	}
	time.Sleep(time.Second)
	c.t.Cleanup(group.Wait)
	return func() time.Duration {
		cancel()
		group.Wait()
		return maxLatency
	}
}

func requireAtMost[T cmp.Ordered](t *testing.T, name string, actual, limit T) {
	t.Helper()
	if actual > limit {
		t.Fatalf("%s=%v, expected at most %v", name, actual, limit)
	}
}

// startMeasuringIntents samples the stored heads of keys. stopMeasuring returns the longest time for which one held an intent.
func (c *cluster) startMeasuringIntents(keys ...string) (stopMeasuring func() (maxLifetime time.Duration)) {
	const interval = scenario.RoundTrip / 5
	running, cancel := context.WithCancel(c.t.Context())
	var group sync.WaitGroup
	maxLifetimes := make([]time.Duration, len(keys))
	for index, key := range keys {
		name, lifetimes := c.getHeadName(key), map[head.Attempt]time.Duration{}
		group.Go(func() {
			for ; running.Err() == nil; time.Sleep(interval) {
				object, getErr := c.store.GetObject(context.WithoutCancel(running), name, objectstore.NoETag)
				stored, err := head.DecodeAnyHead(object.Body)
				if err != nil {
					c.t.Error(errors.Join(getErr, err))
					return
				}
				for _, in := range stored.Intents {
					lifetimes[in.Attempt] += interval
					maxLifetimes[index] = max(maxLifetimes[index], lifetimes[in.Attempt])
				}
			}
		})
	}
	c.t.Cleanup(group.Wait)
	return func() time.Duration {
		cancel()
		group.Wait()
		return slices.Max(maxLifetimes)
	}
}

func TestReadOfBusyHeadsStoresShortBarriers(t *testing.T) {
	checkBarriersOfBusyHeads(t, 13*scenario.RoundTrip, func(c *config.Config) { c.GroupRate = 200 })
}

// By default, these heads move to other groups of combiners. A move and a barrier together delay a commit for longer than either does.
func TestReadOfMovingHeadsStoresShortBarriers(t *testing.T) {
	checkBarriersOfBusyHeads(t, 15*scenario.RoundTrip, func(*config.Config) {})
}

func checkBarriersOfBusyHeads(t *testing.T, maxCommitLatency time.Duration, withGroups ledger.Option) {
	t.Helper()
	runScenario(t, threePartitions, func(c *cluster) {
		stopMeasuring := c.startMeasuringIntents("a", "b", "c")
		reader, stopWriters := c.openInstance(), c.startBusyWriters("a", "b", "c")
		reader.DelayReplies(matchGet, scenario.RoundTrip) // Overlapping samples would otherwise find some gaps between the combiner's PUTs.
		reader.scanDatabase()
		requireEqual(c.t, "barrierReadCount", reader.getCounter("retries:snapshot"), 1)
		// The barriers do not last for the time of the closure.
		reader.readInTurn([]string{"a", "b", "c"}, func(int) { time.Sleep(400 * time.Millisecond) })
		requireEqual(c.t, "barrierReadCount", reader.getCounter("retries:snapshot"), 2)
		// Without a reader, the slowest commit takes 8 to 10 round trips.
		requireAtMost(c.t, "maxCommitLatency", stopWriters(), maxCommitLatency)
		requireAtMost(c.t, "maxLockLifetime", stopMeasuring(), 10*scenario.RoundTrip)
		requireEqual(c.t, "intentCount", c.countIntents(), 0)
	}, withCombining, withGroups)
}

// The heads of b and c change constantly, but not in the ranges that are read.
func TestReadOfOneBusyRangeNeedsNoBarrier(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		reader, stopWriters := c.openInstance(), c.startBusyWriters("a", "b/other", "c/other")
		defer stopWriters()
		reader.ClearRequests()
		reader.readInTurn([]string{"a", "b", "c"}, func(readCount int) {
			if readCount == 1 { // A combiner that is starting may apply nothing during the read.
				c.openInstance().commitTransaction(incrementValues("a"))
			}
		})
		reader.requireEvent("retries:second_pass")
		reader.listPage(ledger.Query{Prefix: "a"}, "")
		requireEqual(c.t, "putCount", len(reader.GetRequests(matchPut)), 0)
	}, withCombining)
}

// Each run reads another partition, for as long as a changes.
func TestReadWhoseKeysDependOnBusyKeyEnds(t *testing.T) {
	keys := formatKeys("b%02d", 40)
	runScenario(t, keys, func(c *cluster) {
		reader, stopWriters := c.openInstance(), c.startBusyWriters("a")
		defer stopWriters()
		keysByValue := map[string]string{}
		requireNoError(c.t, reader.RunReadTransaction(c.t.Context(), func(tx *ledger.ReadTx) error {
			value, err := readValue(tx, "a")
			if keysByValue[value] == "" {
				keysByValue[value] = keys[len(keysByValue)%len(keys)]
			}
			time.Sleep(6 * scenario.RoundTrip)
			_, secondErr := readValue(tx, keysByValue[value])
			return errors.Join(err, secondErr)
		}))
		if len(keysByValue) > 5 {
			c.t.Fatalf("the runs read %d values of a, expected at most 5", len(keysByValue))
		}
	}, withCombining)
}

// Every write moves 1 from a to b, so their sum is 0 in every state.
func TestPausedReaderDelaysWritersBrieflyAndReadsOneState(t *testing.T) {
	runScenario(t, []string{"b", "c", "d"}, func(c *cluster) {
		transfer := func(tx *ledger.Tx) error {
			tx.AddValue("a", -1)
			tx.AddValue("b", 1)
			return nil
		}
		c.operator.commitTransaction(transfer)
		reader, stopWriters := c.openInstance(), c.startBusyWriters("c", "d")
		matchA := c.matchHead(scenario.MethodGet, "a")
		matchBarrier := func(request scenario.Request) bool {
			next, err := head.DecodeAnyHead(request.Body)
			return err == nil && len(next.Intents) > 0
		}
		pause := reader.SuspendRequests(scenario.MatchAfter(matchBarrier, func(request scenario.Request) bool { return matchGet(request) && !matchA(request) }))
		// Each cut outlasts the interval between the combiner's PUTs, so that none succeeds without barriers.
		reader.DelayReplies(matchGet, 3*scenario.RoundTrip)
		waitForEntries := reader.startRangeRead(rangeReaders["ScanEntries"], ledger.Query{})
		c.waitForMatch(pause)
		requireEqual(c.t, "barrierCount", len(c.loadHead("a").Intents), 1)
		startedAt := time.Now()
		c.operator.commitTransaction(transfer)
		requireAtMost(c.t, "transferLatency", time.Since(startedAt), 2*time.Second)
		requireAtMost(c.t, "maxCommitLatency", stopWriters(), 2*time.Second)
		pause.ReleaseRequests()
		requireEqual(c.t, "entries", formatEntries(waitForEntries()[:2]), "a=-2 b=2")
	}, withCombining)
}

func TestReaderWithoutWritePermissionRetriesWithoutBarriers(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		reader, stopWriters := c.openInstance(), c.startBusyWriters("a", "b", "c")
		reader.FailRequests(matchPut, objectstore.ErrRejected)
		reader.DelayReplies(matchGet, 3*scenario.RoundTrip) // No gap between the combiner's PUTs is that long.
		ctx, cancel := context.WithTimeout(c.t.Context(), 3*time.Second)
		defer cancel()
		_, err := reader.GetRange(ctx, ledger.Query{})
		requireErrorIs(c.t, err, ledger.ErrRetryable)

		waitForEntries := reader.startRangeRead(rangeReaders["GetRange"], ledger.Query{})
		time.Sleep(3 * time.Second)
		stopWriters()
		requireEqual(c.t, "entryCount", len(waitForEntries()), 3)
	}, withCombining)
}

// Every commit is an intent in a and flips in b, whose revisions therefore order all of them.
func TestPageBesideCommitsOfOneStatusObjectNeedsNoBarrier(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		writer, reader := c.openInstance(), c.openInstance()
		var calls []*call
		var reads []func() []ledger.Entry
		reader.ClearRequests()
		for index := range 100 {
			suffix := strconv.Itoa(1000+index) + "=1"
			calls = append(calls, writer.startTransaction(putValues("a"+suffix, "b1"+suffix, "b2"+suffix)))
			if time.Sleep(23 * time.Millisecond); index == 30 {
				for _, name := range []string{"GetRange", "ScanEntries"} {
					reads = append(reads, reader.startRangeRead(rangeReaders[name], ledger.Query{Prefix: "a"}))
				}
			}
		}
		for _, started := range calls {
			started.requireCommit()
		}
		for _, waitForEntries := range reads {
			if entryCount := len(waitForEntries()); entryCount < 15 || entryCount > 50 {
				c.t.Fatalf("entryCount=%d, expected a state soon after the start of commit 30", entryCount)
			}
		}
		requireEqual(c.t, "putCount", len(reader.GetRequests(matchPut)), 0)
	})
}

// logConsumer pages through the appends of a/log by Query.After.
type logConsumer struct {
	*instance
	readRange rangeReader
	lastKey   string
	values    []string
}

func (l *logConsumer) startPage() (waitForPage func()) {
	waitForEntries := l.startRangeRead(l.readRange, ledger.Query{Prefix: "a/log", After: l.lastKey})
	return func() {
		for _, entry := range waitForEntries() {
			l.lastKey, l.values = entry.Key, append(l.values, string(entry.Value))
		}
	}
}

func (l *logConsumer) requireConsumed(expected string) {
	l.t.Helper()
	l.startPage()()
	requireEqual(l.t, "consumed", strings.Join(l.values, " "), expected)
}

func TestEveryRangeReadPushesPendingAppend(t *testing.T) {
	runWithEachRangeReader(t, func(c *cluster, readRange rangeReader) {
		slow := c.openInstance(withSlowClock, withDedicatedStatus, withLongExpiry).pauseBeforeFlip(appendValue("a/log", "slow"))
		for index := range 3 {
			c.operator.commitTransaction(appendValue("a/log", fmt.Sprint(index)))
		}
		consumer := &logConsumer{instance: c.openInstance(), readRange: readRange}
		consumer.requireConsumed("0 1 2")
		slow.resumeFlip().requireCommit()
		consumer.requireConsumed("0 1 2 slow")
	})
}

// The consumer reads an append that is still an intent, above the head's clock. The slow
// writer began earlier, and reaches the head before or after the consumer's PUT.
func TestConsumerMissesNoAppendBelowCommittedIntent(t *testing.T) {
	for expected, isBeforePut := range map[string]bool{"fast slow": false, "slow fast": true} {
		t.Run(expected, func(t *testing.T) {
			runWithEachRangeReader(t, func(c *cluster, readRange rangeReader) {
				writer := c.openInstance(withSlowClock, withLongExpiry)
				prewrite := writer.SuspendRequests(c.matchHead(scenario.MethodPut, "a"))
				slow := writer.startTransaction(joinClosures(appendValue("a/log", "slow"), putValues("b1=1", "b2=1")))
				c.waitForMatch(prewrite)
				c.commitWithoutResolving(joinClosures(appendValue("a/log", "fast"), putValues("c1=1", "c2=1")), withLongExpiry)
				consumer := &logConsumer{instance: c.openInstance(), readRange: readRange}
				waitForPage := func() {}
				if isBeforePut {
					advance, waitForEntries := consumer.SuspendRequests(matchPut), consumer.startPage()
					c.waitForMatch(advance)
					waitForPage = func() { advance.ReleaseRequests(); waitForEntries() }
				} else {
					consumer.requireConsumed("fast")
				}
				prewrite.ReleaseRequests()
				slow.requireCommit()
				time.Sleep(4 * scenario.RoundTrip)
				waitForPage()
				consumer.requireConsumed(expected)
			})
		})
	}
}

func TestConsumerRereadsIfAppendCommitsBeforeItsPush(t *testing.T) {
	runWithEachRangeReader(t, func(c *cluster, readRange rangeReader) {
		writer := c.openInstance(withSlowClock, withDedicatedStatus, withLongExpiry)
		slow := writer.pauseBeforeFlip(appendValue("a/log", "slow"))
		c.operator.commitTransaction(appendValue("a/log", "fast"))
		consumer := &logConsumer{instance: c.openInstance(), readRange: readRange}
		push, waitForPage := consumer.SuspendRequests(matchPut), consumer.startPage()
		c.waitForMatch(push)
		slow.resumeFlip().requireCommit()
		push.ReleaseRequests()
		waitForPage()
		consumer.requireConsumed("slow fast")
	})
}

func TestPendingAppendAboveAllEventsIsNotPushed(t *testing.T) {
	runWithEachRangeReader(t, func(c *cluster, readRange rangeReader) {
		c.operator.commitTransaction(appendValue("a/log", "first"))
		slow := c.openInstance(withSlowClock, withDedicatedStatus, withLongExpiry).pauseBeforeFlip(appendValue("a/log", "slow"))
		c.operator.commitTransaction(appendValue("a/other", "unrelated"))
		consumer := &logConsumer{instance: c.openInstance(), readRange: readRange}
		consumer.ClearRequests()
		consumer.requireConsumed("first")
		requireEqual(c.t, "putCount", len(consumer.GetRequests(matchPut)), 0)
		slow.resumeFlip().requireCommit()
		consumer.requireConsumed("first slow")
	})
}
