package scenario_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// emptyPartitions writes and deletes each of keys.
func (c *cluster) emptyPartitions(keys ...string) {
	c.t.Helper()
	for _, key := range keys {
		c.operator.commitValues(key + "=1")
		c.flushHead(key)
		c.operator.commitValues(key + "=" + absent)
	}
}

// listQueue reads the first entry, and waits for the merges that this starts.
func (i *instance) listQueue(reverse bool) {
	i.t.Helper()
	requireNoError(i.t, i.RunReadTransaction(i.t.Context(), func(tx *ledger.ReadTx) error {
		return getError(tx.GetRange(ledger.Query{Limit: 1, Reverse: reverse}))
	}))
	time.Sleep(5 * time.Second)
}

func (c *cluster) countUserPartitions() int {
	c.t.Helper()
	inspection, err := admin.InspectDatabase(c.t.Context(), c.operator.DB)
	requireNoError(c.t, err)
	return len(slices.DeleteFunc(inspection.Partitions, func(info admin.PartitionInfo) bool { return info.Namespace != admin.NamespaceUser }))
}

func TestPagesMergeEmptiedPartitions(t *testing.T) {
	keys := formatKeys("q%02d", 32)
	for _, reverse := range []bool{false, true} {
		runScenario(t, append(keys, "r"), func(c *cluster) {
			c.emptyPartitions(keys...)
			reader := c.openInstance()
			for range 7 {
				reader.listQueue(reverse)
			}
			requireEqual(c.t, "partitionCount", c.countUserPartitions(), 2) // A page sees only a part of the last.
			time.Sleep(time.Minute)
			reader.ClearRequests()
			time.Sleep(time.Hour)
			requireEqual(c.t, "idleRequestCount", len(reader.GetRequests(scenario.MatchAll)), 0)

			// Two heads. No node has a deleted key.
			cold := c.openInstance()
			cold.ClearRequests()
			cold.listQueue(reverse)
			names := map[string]bool{}
			for _, request := range cold.GetRequests(scenario.MatchAll) {
				names[request.Name] = true
			}
			requireEqual(c.t, "objectCount", len(names), 2)
			c.requireHistory(keys[9], "1", absent)
			c.requireIntact()
		})
	}
}

func TestPagesMergeOnlyIdleEmptiedPartitions(t *testing.T) {
	for name, testCase := range map[string]struct{ before, during func(*cluster) }{
		"never written":     {prepareNothing, prepareNothing},
		"upper has a value": {func(c *cluster) { c.operator.commitValues("q=1") }, prepareNothing},
		"lower has a value": {func(c *cluster) { c.emptyPartitions("q"); c.operator.commitValues("a=1") }, prepareNothing},
		"upper is written":  {func(c *cluster) { c.emptyPartitions("q") }, func(c *cluster) { c.operator.commitValues("q=" + absent) }},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, []string{"q", "r"}, func(c *cluster) {
				testCase.before(c)
				c.openInstance().scanDatabase()
				testCase.during(c)
				time.Sleep(time.Minute)
				requireEqual(c.t, "partitionCount", c.countUserPartitions(), 3)
			})
		})
	}
}

func TestPageFinishesMergeOfDeadMerger(t *testing.T) {
	runScenario(t, []string{"q", "r"}, func(c *cluster) {
		c.emptyPartitions("q")
		c.pauseMerge("q", afterFreeze)
		requireEqual(c.t, "partitionCount", c.countUserPartitions(), 3)
		c.openInstance().listQueue(false)
		requireEqual(c.t, "partitionCount", c.countUserPartitions(), 2)
	})
}

func TestReadOnlyInstanceSeldomTriesToMerge(t *testing.T) {
	runScenario(t, []string{"q", "r"}, func(c *cluster) {
		c.emptyPartitions("q")
		reader := c.openInstance()
		reader.FailRequests(matchPut, objectstore.ErrRejected)
		reader.ClearRequests()
		for range 5 {
			reader.listQueue(false)
		}
		requireEqual(c.t, "putCount", len(reader.GetRequests(matchPut)), 1)
	})
}

// The flush of a killed instance leaves a node before the merge, or after it and after every link to the head has gone.
func TestOrphansOfMergedHeadAreReclaimed(t *testing.T) {
	for _, isLate := range []bool{false, true} {
		runScenario(t, []string{"b"}, func(c *cluster) {
			c.operator.commitValues("b=1")
			flusher := c.openInstance()
			view := flusher.loadView(makeInternalKey("b"))
			nodePut := flusher.SuspendRequests(scenario.MatchFirst(matchObjectPut))
			flusher.killProcess()
			go func() { _ = flusher.flushView(view) }() // It fails when the test ends.
			c.waitForMatch(nodePut)
			expectedCount := int64(1)
			if !isLate {
				expectedCount = 0
				nodePut.ReleaseRequests()
			}
			c.mergeHead("b")
			time.Sleep(time.Minute)
			nodePut.ReleaseRequests()
			requireEqual(c.t, "reclaimedCount", c.collectGarbage().ReclaimedCount, expectedCount)
			c.requireValues("b=1")
		})
	}
}

func TestGarbageCollectionFinishesMerge(t *testing.T) {
	for _, putCount := range []int{afterFreeze, afterAbsorb} {
		runScenario(t, []string{"b"}, func(c *cluster) {
			c.operator.commitValues("b=1")
			c.pauseMerge("b", putCount)
			c.collectGarbage()
			c.requirePhase(makeInternalKey("b"), head.PhaseForwarding)
			c.requireValues("b=1")
		})
	}
}

// The absorber skips the revisions of thousands of epochs.
func TestGarbageCollectionDoesNotListSkippedEpochs(t *testing.T) {
	const maxListCount = 20
	runScenario(t, []string{"b"}, func(c *cluster) {
		c.editHead("b", func(h *head.Head) { h.Revision, h.SweptRevision = 1<<20, 1<<20 })
		c.mergeHead("b")
		collector := c.openInstance()
		requireNoError(c.t, getError(admin.CollectGarbage(c.t.Context(), collector.DB, admin.GCOptions{})))
		if lists := collector.GetRequests(func(request scenario.Request) bool { return request.Method == scenario.MethodList }); len(lists) > maxListCount {
			c.t.Errorf("listCount=%d, expected at most %d", len(lists), maxListCount)
		}
	})
}

// The verification reads one of the two heads before the merge, and the other after it.
func TestVerifyIsSafeBesideMerge(t *testing.T) {
	for _, lateKey := range []string{"a", "b"} {
		runScenario(t, []string{"b"}, func(c *cluster) {
			c.operator.commitValues("a=1", "b=1")
			connection := scenario.NewConnection(c.store)
			lateGets := connection.SuspendRequests(c.matchHead(scenario.MethodGet, lateKey))
			reports := make(chan admin.VerifyReport, 1)
			go func() {
				report, _ := admin.VerifyDatabase(c.t.Context(), connection, admin.VerifyOptions{}) // An error leaves no partition.
				reports <- report
			}()
			c.waitForMatch(lateGets)
			c.mergeHead("b")
			lateGets.ReleaseRequests()
			report := waitForChannel(c.t, "report", reports)
			requireEqual(c.t, "faultCount", len(report.Faults), 0)
			requireEqual(c.t, "partitionCount", int(report.PartitionCount), len(c.loadAllHeads()))
		})
	}
}

func TestForwardingRecordWithoutAbsorberIsCorruption(t *testing.T) {
	runScenario(t, []string{"b"}, func(c *cluster) {
		name := c.getHeadName("b")
		c.editHead("b", func(h *head.Head) { *h = *h.MakeForwardingRecord(makeInternalKey("")) })
		_, err := c.openInstance().GetValue(c.t.Context(), "b")
		requireErrorIs(c.t, err, ledger.ErrCorrupt)
		requireEqual(c.t, "namesHead", strings.Contains(err.Error(), name), true)
		report, err := admin.VerifyDatabase(c.t.Context(), c.store, admin.VerifyOptions{})
		if err != nil || len(report.Faults) != 1 || report.Faults[0].Object != name {
			c.t.Errorf("faults=%v err=%v, expected a fault in %q", report.Faults, err, name)
		}
	})
}
