package scenario_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

func (i *instance) mergeHead(key string) error {
	return i.getResolver().Partitions.Maintenance.MergeHead(i.t.Context(), i.loadView(makeInternalKey(key)))
}

// mergeHead merges the partition of key into its lower neighbor.
func (c *cluster) mergeHead(key string) {
	c.t.Helper()
	start := c.loadHead(key).Keys.Start
	requireNoError(c.t, c.operator.mergeHead(key))
	time.Sleep(8 * scenario.RoundTrip)
	c.requirePhase(start, head.PhaseForwarding)
}

func (c *cluster) requirePhase(start string, expected head.Phase) {
	c.t.Helper()
	view, err := c.operator.getResolver().Partitions.LoadHeadByStart(c.t.Context(), start)
	requireNoError(c.t, err)
	requireEqual(c.t, "phase of "+start, view.Phase, expected)
}

// The count of PUTs to heads that a merger completes before it is paused.
const afterFreeze, afterAbsorb = 1, 2

// pauseMerge starts to merge the partition of key on a new instance. Its remaining PUTs to heads are suspended.
func (c *cluster) pauseMerge(key string, putCount int) *scenario.Rule {
	c.t.Helper()
	merger := c.openInstance()
	view := merger.loadView(makeInternalKey(key))
	rule := merger.SuspendRequests(func(request scenario.Request) bool {
		if !matchPut(request) || !strings.Contains(request.Name, "/heads/") {
			return false
		}
		putCount--
		return putCount < 0
	})
	go func() { _ = merger.getResolver().Partitions.Maintenance.MergeHead(c.t.Context(), view) }() // It fails if the test ends first.
	c.waitForMatch(rule)
	c.requirePhase(view.Keys.Start, head.PhaseFrozen)
	return rule
}

func TestMergeKeepsVersionsSnapshotsAndCursors(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		var first []string
		for _, key := range slices.Concat(formatKeys("a%02d", 5), formatKeys("b%02d", 40), formatKeys("c%02d", 5)) {
			first = append(first, key+"=first")
		}
		timestamp := c.operator.commitValues(first...).Timestamp
		query := ledger.Query{Limit: 3}
		page := c.operator.listPage(query, "")
		c.operator.commitValues("a00=second", "b00="+largeValue, "b01="+absent)
		c.compactDatabase()
		c.operator.commitValues("b02=second")
		c.operator.commitValues("b02=third", "a00=third", "b00=third", "c00="+absent)
		current := c.operator.scanDatabase()

		c.mergeHead("c")
		c.mergeHead("b")
		c.advanceWatermarks()
		c.collectGarbage()
		c.requireIntact()
		reader := c.openInstance()
		requireEqual(c.t, "current", reader.scanDatabase(), current)
		requireEqual(c.t, "snapshot", reader.scanDatabase(ledger.AsOf(timestamp)), joinPairs(first))
		requireEqual(c.t, "pages", reader.listRemainder(query, page), joinPairs(first))
		c.requireHistory("a00", "first", "second", "third")
		c.requireHistory("b00", "first", largeValue, "third")
		c.requireHistory("b02", "first", "second", "third")
		c.requireHistory("b01", "first", absent)
		c.requireHistory("c00", "first", absent)
	}, withSmallNodes)
}

// The head that was read is many revisions ahead of the one that absorbs it.
func TestReadIsValidatedAcrossMerge(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("b=old")
		c.advanceWatermark(c.loadHead("b"))
		overwrite := runOnFirstRun(func() {
			c.mergeHead("b")
			c.operator.commitValues("b=new")
		})
		c.openInstance().commitTransaction(joinClosures(copyValue("b", "c"), func(*ledger.Tx) error {
			overwrite()
			return nil
		}))
		c.requireHistory("c", "new")
	})
}

func TestMergeKeepsClockAndLastCommit(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.openInstance(withFastClock).commitValues("b=1")
		c.mergeHead("b")
		requireEqual(c.t, "scan", c.openInstance(withClockOffset(-time.Hour)).scanDatabase(), "b=1")
	})
	runScenario(t, threePartitions, func(c *cluster) {
		c.openInstance(withFastClock).commitValues("b=1")
		c.mergeHead("b")
		c.operator.commitValues("b=2")
		c.requireHistory("b", "1", "2")
	})
}

// The status object is merged while the commit is still an intent in another partition.
func TestStatusIsFoundAfterMerge(t *testing.T) {
	for _, isCompacted := range []bool{false, true} {
		runScenario(t, threePartitions, func(c *cluster) {
			c.commitWithoutResolving(putValues("b1=1", "b2=1", "c=1"), withLongExpiry)
			if isCompacted {
				c.compactDatabase()
			}
			c.mergeHead("b")
			c.requireValues("b1=1", "c=1")
		})
	}
}

func TestPendingAttemptIsAbortedByMergeOfItsStatusObject(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		paused := c.openInstance(withLongExpiry).pauseBeforeFlip(incrementValues("b1", "b2", "c"))
		c.mergeHead("b")
		c.requireValues("b1="+absent, "c="+absent)
		paused.resumeFlip().requireCommit()
		c.requireHistory("b1", "1")
		c.requireHistory("c", "1")
	})
}

func TestCommitWhoseReplyIsLostBeforeMergeAppliesOnce(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		writer := c.openInstance()
		matchCommit := c.matchHead(scenario.MethodPut, "b")
		readBacks := writer.SuspendRequests(scenario.MatchAfter(matchCommit, matchGet))
		writer.SuspendReplies(matchCommit)
		increment := writer.startTransaction(incrementValues("b"))
		c.waitForMatch(readBacks)
		c.mergeHead("b")
		readBacks.ReleaseRequests()
		increment.requireCommit()
		c.requireHistory("b", "1")
	})
}

func TestMergeKeepsFences(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.rewriteHead(c.loadHead("b"))
		c.mergeHead("b")
		_, isViolated := c.loadHead("b").FindViolatedFence([]head.Fence{{Prefix: makeInternalKey("b")}})
		requireEqual(c.t, "isViolated", isViolated, true)
	})
}

// submitCommit sends a Commit of attempt that writes the keys first and second, as a combiner would from an old outbox.
func (c *cluster) submitCommit(attempt head.Attempt, first, second string) head.Code {
	c.t.Helper()
	first, second = makeInternalKey(first), makeInternalKey(second)
	result, err := c.operator.getResolver().Partitions.SubmitRequest(c.t.Context(), c.operator.loadView(first), &head.Request{
		Kind: head.KindCommit, BaseRevision: attempt.BaseRevision, RoutingKey: first, Span: keyrange.ForKey(first).ExtendRange(keyrange.ForKey(second)),
		Owner: head.Owner{Attempt: attempt}, Writes: []head.Write{{Key: first, Value: "late"}, {Key: second, Value: "late"}}, MaxTimestamp: head.MaxTimestamp,
	})
	requireNoError(c.t, err)
	return result.Code
}

func TestRequestThatSpannedSplitStaysRefusedAfterMerge(t *testing.T) {
	for _, hasHold := range []bool{false, true} {
		runScenario(t, nil, func(c *cluster) {
			view := c.loadHead("a")
			attempt := head.Attempt{PrimaryKey: makeInternalKey("a"), BaseRevision: view.Revision}
			if hasHold {
				hold := &head.Request{Kind: head.KindHold, RoutingKey: attempt.PrimaryKey, Owner: head.Owner{Attempt: attempt}}
				requireNoError(c.t, getError(c.operator.getResolver().Partitions.SubmitRequest(c.t.Context(), view, hold)))
			}
			c.splitAt("b")
			requireEqual(c.t, "code", c.submitCommit(attempt, "a", "b"), head.CodeWrongRange)
			c.mergeHead("b")
			c.submitCommit(attempt, "a", "b")
			c.advanceWatermarks()
			c.submitCommit(attempt, "a", "b")
			c.requireValues("a="+absent, "b="+absent)
		})
	}
}

// An early Commit has an extrapolated base revision, which is above the watermark of the merge.
func TestEarlyCommitThatSpannedSplitStaysRefusedAfterMerge(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		var increment *call
		var attempt head.Attempt
		c.postWithoutCombiner(func(writer *instance) {
			writer.requireValues("a1=" + absent)
			time.Sleep(4 * time.Second)
			writer.beforeFlip <- func() {
				attempt = c.loadHead("b").Intents[0].Attempt
				c.splitAt("a2")
			}
			increment = writer.startTransaction(incrementValues("a1", "a2", "b"))
		}, withEarlyCommit, withLongExpiry).ReleaseRequests()
		increment.requireCommit()
		time.Sleep(time.Second)
		c.mergeHead("a2")
		requireEqual(c.t, "isAboveWatermark", attempt.BaseRevision >= c.loadHead("a1").LowWatermark, true)
		c.submitCommit(attempt, "a1", "a2")
		c.requireHistory("a1", "1")
	})
}

// The writer's hint still says that a and b are in different heads.
func TestEarlyCommitIsDroppedAfterMergeOfItsTwoPartitions(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		writer, _ := c.openEarlyWriter()
		time.Sleep(6 * time.Second) // The writer's cached head expires.
		c.mergeHead("b")
		c.electCombiner()
		writer.commitTransaction(incrementValues("a", "b"))
		writer.requireEvent("combining:early")
		time.Sleep(time.Second)
		c.requireHistory("a", "1")
		c.requireHistory("b", "1")
	})
}

// Both prewrites reach one head. Its intent must not grow between two revisions.
func TestIntentIsNotExtendedAfterMergeOfTwoParticipants(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		writer := c.openInstance(withLongExpiry)
		var names []string
		suspendUpload := func(index int) *scenario.Rule {
			return writer.SuspendRequests(func(request scenario.Request) bool {
				if matchObjectPut(request) && !slices.Contains(names, request.Name) {
					names = append(names, request.Name)
				}
				return slices.Index(names, request.Name) == index
			})
		}
		// Each Prewrite follows the upload of its value.
		uploads := []*scenario.Rule{suspendUpload(0), suspendUpload(1)}
		write := writer.startTransaction(putValues("a="+largeValue, "b="+largeValue, "c1=1", "c2=1"))
		c.waitForMatch(uploads[1])
		c.mergeHead("b")
		uploads[0].ReleaseRequests()
		time.Sleep(time.Second)
		writes := c.loadHead("a").Intents[0].Writes
		requireEqual(c.t, "writeCount", len(writes), 1)
		earlyKey, lateKey := "a", "b"
		if writes[0].Key != makeInternalKey(earlyKey) {
			earlyKey, lateKey = lateKey, earlyKey
		}
		commit := runOnFirstRun(func() {
			uploads[1].ReleaseRequests()
			write.requireCommit()
		})
		var first, second string
		requireNoError(c.t, c.openInstance().RunReadTransaction(c.t.Context(), func(tx *ledger.ReadTx) error {
			var firstErr, secondErr error
			first, firstErr = readValue(tx, lateKey)
			commit()
			second, secondErr = readValue(tx, earlyKey)
			return errors.Join(firstErr, secondErr)
		}))
		requireEqual(c.t, "areValuesEqual", first == second, true)
	})
}

func TestHeadWithIntentDoesNotFreeze(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		paused := c.openInstance(withLongExpiry).pauseBeforeFlip(putValues("b=1", "c1=1", "c2=1"))
		requireNoError(c.t, c.operator.mergeHead("b"))
		paused.resumeFlip().requireCommit()
		c.requireValues("b=1", "c1=1")
	})
}

// splitWithoutCreating leaves heads at c and d that exist only as initial states in the head at b.
func (c *cluster) splitWithoutCreating() {
	c.t.Helper()
	splitter, parentName := c.openInstance(), c.getHeadName("b")
	splitter.SuspendRequests(func(request scenario.Request) bool { return matchPut(request) && request.Name != parentName })
	separators := []string{makeInternalKey("c"), makeInternalKey("d")}
	requireNoError(c.t, splitter.getResolver().Partitions.Maintenance.SplitHead(c.t.Context(), splitter.loadView(makeInternalKey("b")), separators))
}

// The reader knows the head at c, and a revision of its parent from before the split.
func TestUncreatedHeadIsFoundFromItsLowerNeighbor(t *testing.T) {
	runScenario(t, []string{"b"}, func(c *cluster) {
		c.operator.commitValues("d=1")
		reader := c.openInstance()
		reader.requireValues("d=1")
		c.splitWithoutCreating()
		reader.getResolver().Partitions.Directory.AddStarts(c.loadHead("c").Keys.Start)
		reader.requireValues("d=1")
	})
}

func TestHeadWithUncreatedLinkDoesNotFreeze(t *testing.T) {
	runScenario(t, []string{"b"}, func(c *cluster) {
		c.operator.commitValues("d=1")
		c.splitWithoutCreating()
		requireNoError(c.t, c.operator.mergeHead("b"))
		c.requirePhase(makeInternalKey("b"), head.PhaseActive)
		c.requireValues("d=1")
	})
}

// The Freeze is rerouted to the head that has absorbed its target.
func TestLateFreezeDoesNotFreezeAbsorber(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		stale := c.loadHead("c")
		c.mergeHead("c")
		requireNoError(c.t, c.operator.getResolver().Partitions.Maintenance.MergeHead(c.t.Context(), stale))
		c.requirePhase(makeInternalKey("b"), head.PhaseActive)
	})
}

func TestMergerDies(t *testing.T) {
	for _, putCount := range []int{afterFreeze, afterAbsorb} {
		runScenario(t, threePartitions, func(c *cluster) {
			c.operator.commitValues("a=1", "b=1")
			c.flushHead("b")
			reader, writer := c.openInstance(), c.openInstance()
			reader.requireValues("a=1", "b=1")
			writer.requireValues("a=1", "b=1")
			latePuts := c.pauseMerge("b", putCount)
			c.requireIntact()

			reader.ClearRequests()
			c.requireValues("a=1", "b=1")
			if putCount == afterFreeze {
				reader.requireValues("b=1")
				requireEqual(c.t, "putCount", len(reader.GetRequests(matchPut)), 0)
			}
			writer.commitTransaction(incrementValues("b"))
			reader.requireValues("b=2")
			c.waitForReclaim()
			c.requireIntact()

			latePuts.ReleaseRequests()
			time.Sleep(time.Second)
			c.collectGarbage()
			c.requirePhase(makeInternalKey("b"), head.PhaseForwarding)
			c.requireHistory("b", "1", "2")
			c.requireIntact()
		})
	}
}

func TestWriteFinishesChainOfFrozenHeads(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("a=1", "b=1", "c=1")
		c.pauseMerge("c", afterFreeze)
		c.pauseMerge("b", afterFreeze)
		c.requireValues("c=1")
		c.requireIntact()
		c.openInstance().commitTransaction(incrementValues("c"))
		requireEqual(c.t, "head of c", c.getHeadName("c"), c.getHeadName("a"))
		c.requireValues("a=1", "b=1", "c=2")
	})
}

// The frozen head is read last, but it was current only when its neighbor was read, which was first.
func TestFrozenHeadDoesNotAnchorReadTransaction(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("b=old", "c=old")
		reader, matchLowerGet := c.openInstance(), c.matchHead(scenario.MethodGet, "a")
		c.pauseMerge("b", afterFreeze)
		var lowerGets *scenario.Rule
		overwrite := runOnFirstRun(func() {
			lowerGets = reader.SuspendRequests(matchLowerGet)
			c.operator.commitValues("b=new")
			c.operator.commitValues("c=new")
		})
		keepFrozen := c.operator.SuspendRequests(c.matchHead(scenario.MethodPut, "b"))
		defer keepFrozen.StopMatching()
		var values string
		requireNoError(c.t, reader.RunReadTransaction(c.t.Context(), func(tx *ledger.ReadTx) error {
			_, firstErr := readValue(tx, "a")
			overwrite()
			second, secondErr := readValue(tx, "c")
			third, thirdErr := readValue(tx, "b")
			lowerGets.ReleaseRequests()
			values = second + " " + third
			return errors.Join(firstErr, secondErr, thirdErr)
		}))
		requireEqual(c.t, "values", values, "new new")
	})
}

func TestSplitAtFormerStartKeyCreatesAnotherHead(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		c.splitAt("b")
		creations := c.operator.GetRequests(c.matchHead(scenario.MethodPut, "b"))
		stale := c.openInstance()
		stale.commitValues("b1=1")
		c.mergeHead("b")
		c.splitAt("a") // The new head has to inherit that it may contain former start keys.
		c.operator.commitValues("b1=2")
		requireNoError(c.t, c.operator.getResolver().Partitions.Maintenance.SplitHead(c.t.Context(), c.loadHead("b"), []string{makeInternalKey("b")}))
		requireEqual(c.t, "isLateCreationRefused", c.operator.ReplayRequest(creations[0]) != nil, true)
		stale.commitTransaction(incrementValues("b1"))
		requireEqual(c.t, "isSplit", c.getHeadName("a") != c.getHeadName("b1"), true)
		c.requireHistory("b1", "1", "2", "3")
		c.requireIntact()
	})
}

// The flusher learns the fate of its edit from the absorber, and must not take it for lost.
func TestFlushWhoseReplyIsLostBeforeMergeKeepsItsNodes(t *testing.T) {
	for _, isResultPruned := range []bool{false, true} {
		runScenario(t, []string{"b"}, func(c *cluster) {
			c.operator.commitValues("b1=1")
			c.flushHead("b")
			c.operator.commitValues("b2=1")
			flusher, matchInstall := c.openInstance(), c.matchHead(scenario.MethodPut, "b")
			view := flusher.loadView(makeInternalKey("b"))
			readBacks := flusher.SuspendRequests(scenario.MatchAfter(matchInstall, matchGet))
			flusher.SuspendReplies(matchInstall)
			result := make(chan error, 1)
			go func() { result <- flusher.flushView(view) }()
			c.waitForMatch(readBacks)
			c.mergeHead("b")
			if isResultPruned {
				c.advanceWatermarks()
			}
			readBacks.ReleaseRequests()
			requireNoError(c.t, waitForChannel(c.t, "flush result", result))
			c.requireIntact()
		})
	}
}

// The merger is slower than the flushes of the lower head, so its own edits all lose.
func TestAbsorbIsNotStarvedByFlushes(t *testing.T) {
	runScenario(t, []string{"b"}, func(c *cluster) {
		c.operator.commitValues("b=1")
		c.pauseMerge("b", afterFreeze)
		helper := c.openInstance()
		helper.DelayReplies(matchObjectPut, time.Second)
		increment := helper.startTransaction(incrementValues("b"))
		runWriters(c, c.openInstances(1), 20*time.Second, func(_, commitIndex int) closure {
			time.Sleep(6 * scenario.RoundTrip)
			var pairs []string
			for _, key := range formatKeys(fmt.Sprintf("a%d/%%d", commitIndex), 10) {
				pairs = append(pairs, key+"="+strings.Repeat("x", 3000))
			}
			return putValues(pairs...)
		})
		select {
		case <-increment.done:
			increment.requireCommit()
		default:
			c.t.Fatal("the write to the frozen head has waited for 20s")
		}
	})
}
