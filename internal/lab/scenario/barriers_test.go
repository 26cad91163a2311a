package scenario_test

import (
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

const barrierRoundTripCount = 6

var barrierKeys = keyrange.Set{keyrange.ForPrefix(makeInternalKey("a/read/"))}

func (m *member) placeOwnerBarrier(view *partition.View, id uint64) {
	_, err := m.getResolver().Partitions.Peers.PlaceBarrier(m.t.Context(), view.Keys.Start,
		delivery.Barrier{ID: id, Keys: barrierKeys, Timeout: barrierRoundTripCount * scenario.RoundTrip})
	requireNoError(m.t, err)
}

func (m *member) releaseOwnerBarrier(view *partition.View, id uint64) *partition.View {
	confirmed, err := m.getResolver().Partitions.Peers.ReleaseBarriers(m.t.Context(), view.Keys.Start, id)
	requireNoError(m.t, err)
	return confirmed
}

func (i *instance) storeBarrier(view *partition.View) {
	owner := head.Owner{Attempt: head.Attempt{BaseRevision: view.Revision}, Expiry: uint64(barrierRoundTripCount * scenario.RoundTrip.Microseconds())}
	i.getResolver().Settings.FillRandom(owner.ID[:])
	_, err := i.getResolver().Partitions.SubmitRequest(i.t.Context(), view, head.NewBarrierRequest(owner, barrierKeys))
	requireNoError(i.t, err)
}

func (i *instance) measureCommit(pairs ...string) (roundTripCount int) {
	return measureRoundTrips(func() { i.startTransaction(putValues(pairs...)).requireCommit() })
}

// runWithEachBarrier runs script with a function that places a barrier of each kind, which nobody releases.
func runWithEachBarrier(t *testing.T, script func(c *cluster, writer *instance, placeBarrier func())) {
	t.Run("stored", func(t *testing.T) {
		runScenario(t, threePartitions, func(c *cluster) {
			writer := c.openInstance()
			writer.commitValues("a=1") // The first commit also checks the store.
			script(c, writer, func() { writer.storeBarrier(c.loadHead("a")) })
		})
	})
	t.Run("owner", func(t *testing.T) {
		runScenario(t, threePartitions, func(c *cluster) {
			_, caller := c.openFleet(2).selectRoles("a")
			caller.commitValues("a=1")
			script(c, caller.instance, func() { caller.placeOwnerBarrier(c.loadHead("a"), 1) })
		})
	})
}

func TestBarrierOfDeadReaderDelaysOnlyItsKeysUntilItsTimeout(t *testing.T) {
	runWithEachBarrier(t, func(c *cluster, writer *instance, placeBarrier func()) {
		placeBarrier()
		roundTripCount := measureRoundTrips(func() {
			delayed := writer.startTransaction(putValues("a/read/1=1"))
			requireAtMost(c.t, "roundTripCount of another key", writer.measureCommit("a/other=1"), 2)
			delayed.requireCommit()
		})
		requireAtMost(c.t, "barrierRoundTripCount", barrierRoundTripCount, roundTripCount)
		requireAtMost(c.t, "roundTripCount", roundTripCount, barrierRoundTripCount+1)
		requireEqual(c.t, "blockedCount", writer.getCounter("intents:blocked"), 0)
		requireEqual(c.t, "intentCount", c.countIntents(), 0)
	})
}

func TestOverlappingBarriersDelayWriteOnce(t *testing.T) {
	runWithEachBarrier(t, func(c *cluster, writer *instance, placeBarrier func()) {
		placeBarrier()
		var group sync.WaitGroup
		var roundTripCount int
		group.Go(func() { roundTripCount = writer.measureCommit("a/read/1=1") })
		for range 3 * barrierRoundTripCount {
			placeBarrier()
		}
		group.Wait()
		requireAtMost(c.t, "roundTripCount", roundTripCount, barrierRoundTripCount+2)
	})
}

func TestReleaseConfirmsRevisionBeforeDelayedWrite(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		_, caller := c.openFleet(2).selectRoles("a")
		caller.commitValues("a=1")
		view := c.loadHead("a")
		caller.placeOwnerBarrier(view, 1)
		delayed := caller.startTransaction(putValues("a/read/1=1"))
		time.Sleep(2 * scenario.RoundTrip)
		requireEqual(c.t, "revision", caller.releaseOwnerBarrier(view, 1).Revision, view.Revision)
		requireEqual(c.t, "roundTripCount after the release", measureRoundTrips(func() { delayed.requireCommit() }), 0)
	})
}

// The owner's PUT replaces a revision that a store-only instance has superseded, and is refused.
func TestReleaseConfirmsNoSupersededRevision(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		_, caller := c.openFleet(2).selectRoles("a")
		caller.commitValues("a=1")
		view := c.loadHead("a")
		c.operator.commitValues("b=1")
		caller.placeOwnerBarrier(view, 1)
		delayed := caller.startTransaction(putValues("a/read/1=1"))
		time.Sleep(2 * scenario.RoundTrip)
		c.operator.measureCommit("a/read/2=1")
		requireAtMost(c.t, "revision of the acknowledged commit", view.Revision+1, caller.releaseOwnerBarrier(view, 1).Revision)
		delayed.requireCommit()
	})
}

// The owner's PUT has taken effect before the release, and only its reply follows that.
func TestReleaseIgnoresEarlierPut(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		owner, caller := c.openFleet(2).selectRoles("a")
		caller.commitValues("a=1")
		view := c.loadHead("a")
		reply := owner.SuspendReplies(c.matchHead(scenario.MethodPut, "a"))
		write := caller.startTransaction(putValues("a/read/1=1"))
		c.waitForMatch(reply)
		time.Sleep(scenario.RoundTrip * 3 / 5)
		time.AfterFunc(scenario.RoundTrip/5, reply.ReleaseRequests)
		requireEqual(c.t, "revision", caller.releaseOwnerBarrier(view, 1).Revision, view.Revision+1)
		write.requireCommit()
	})
}

// The owner of b still has that head, frozen, after a has absorbed it.
func TestOwnerBarrierIgnoresFrozenHead(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openFleet(3)
		_, reader := f.selectRoles("b", "c")
		merger := c.openInstance()
		forward := merger.SuspendRequests(scenario.MatchAfter(c.matchHead(scenario.MethodPut, "a"), c.matchHead(scenario.MethodPut, "b")))
		c.operator.commitValues("b=old", "c=old")
		placement := reader.suspendCalls(makeInternalKey("c"))
		waitForEntries := reader.startRangeRead(rangeReaders["ScanEntries"], ledger.Query{Start: "b"})
		waitForChannel(c.t, "placement", placement.matched)
		upper := c.loadHead("b")
		go func() { _ = merger.getResolver().Partitions.Maintenance.MergeHead(c.t.Context(), upper) }()
		c.waitForMatch(forward)
		c.operator.commitValues("b=new")
		c.operator.commitValues("c=new")
		placement.releaseCalls()
		requireEqual(c.t, "entries", formatEntries(waitForEntries()), "b=new c=new")
	})
}

// measureReadsBesideCommits reads the prefix a, and returns the sorted round trips of the calls.
// Each commit is an intent in a, and flips in b or c. All three heads are written back to back.
func (m *member) measureReadsBesideCommits() (commitRoundTrips, readRoundTrips []int) {
	const commitCount, readPeriod = 200, 20
	var group sync.WaitGroup
	commitRoundTrips, readRoundTrips = make([]int, commitCount), make([]int, commitCount/readPeriod)
	for index := range commitCount {
		suffix, prefix := strconv.Itoa(1000+index)+"=1", []string{"b", "c"}[index%2]
		group.Go(func() {
			commitRoundTrips[index] = m.measureCommit("a"+suffix, prefix+"1"+suffix, prefix+"2"+suffix)
		})
		if time.Sleep(scenario.RoundTrip * 2 / 9); index%readPeriod == readPeriod/2 {
			readRange := rangeReaders[[]string{"GetRange", "ScanEntries"}[index/readPeriod%2]]
			group.Go(func() {
				readRoundTrips[index/readPeriod] = measureRoundTrips(func() { m.startRangeRead(readRange, ledger.Query{Prefix: "a"})() })
			})
		}
	}
	group.Wait()
	slices.Sort(commitRoundTrips)
	slices.Sort(readRoundTrips)
	return commitRoundTrips, readRoundTrips
}

func TestOwnerBarriersEndReadsAndDelayCommitsByOneRoundTrip(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openFleet(4)
		_, reader := f.selectRoles("a", "b", "c")
		reader.commitValues("a=1", "b=1", "c=1")
		const unloadedRoundTripCount = 4
		commitRoundTrips, readRoundTrips := reader.measureReadsBesideCommits()
		requireAtMost(c.t, "median roundTripCount of a commit", commitRoundTrips[len(commitRoundTrips)/2], unloadedRoundTripCount+1)
		requireAtMost(c.t, "roundTripCount of a read", slices.Max(readRoundTrips), 12)
		requireEqual(c.t, "storedBarrierCount", reader.getCounter("retries:snapshot"), 0)
		var barrierCount uint64
		for _, m := range f.members { // A head may move to another member during the load.
			barrierCount += m.getCounter("owner:barrier")
		}
		if expected := uint64(2 * len(readRoundTrips)); barrierCount < expected {
			c.t.Fatalf("barrierCount=%d, expected at least %d: each read needs one for its range and some for status objects", barrierCount, expected)
		}
	})
}

func TestIntentsWithOneStatusObjectShareLookup(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		for _, key := range formatKeys("%02d", 12) {
			c.openInstance(withLongExpiry).pauseBeforeFlip(putValues("a"+key+"=1", "b1"+key+"=1", "b2"+key+"=1"))
		}
		_, reader := c.openFleet(3).selectRoles("a", "b")
		requireEqual(c.t, "entryCount", len(reader.startRangeRead(rangeReaders["GetRange"], ledger.Query{Prefix: "a"})()), 0)
		requireEqual(c.t, "lookupCount", reader.getCounter("intents:looked_up"), 1)
	})
}

// The listing has the status object of the pending append as a sample, with a clock below the last append.
func TestSampledStatusObjectIsPushedPastAppend(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		slow := c.openInstance(withSlowClock, withDedicatedStatus, withLongExpiry).pauseBeforeFlip(appendValue("a/log", "slow"))
		c.commitWithoutResolving(joinClosures(appendValue("a/log", "fast"), putValues("c1=1", "c2=1")), withLongExpiry)
		consumer := &logConsumer{instance: c.openInstance(), readRange: rangeReaders["ScanEntries"]}
		consumer.requireConsumed("fast")
		slow.resumeFlip().requireCommit()
		consumer.requireConsumed("fast slow")
	})
}
