package scenario_test

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/remnants"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

var (
	secretPattern = regexp.MustCompile(`secret[0-9]*`)
	largeSecret   = "secret" + strings.Repeat(".", 5000)
)

func (c *cluster) searchStore() remnants.Report {
	c.t.Helper()
	report, err := remnants.SearchStore(c.t.Context(), c.store, secretPattern)
	requireNoError(c.t, err)
	return report
}

// requireErasure checks that the store holds a secret before erase, and none when that returns.
func (c *cluster) requireErasure(erase func() error) {
	c.t.Helper()
	if len(c.searchStore().ObjectNames) == 0 {
		c.t.Fatal("no object holds a secret before the erasure")
	}
	requireNoError(c.t, erase())
	c.requireNoSecret()
}

func (c *cluster) requireNoSecret() {
	c.t.Helper()
	if found := c.searchStore().ObjectNames; len(found) > 0 {
		c.t.Fatalf("objects=%v, expected none with a secret", found)
	}
}

func (c *cluster) erasePrefix(prefix string) error {
	return c.operator.EraseRange(c.t.Context(), ledger.KeyRange{Prefix: prefix}, jobtest.WithNewID())
}

// formatRemovals pages through the history of key, and returns each value or the cause of its absence.
func (i *instance) formatRemovals(key string) string {
	i.t.Helper()
	var versions []string
	for query := (ledger.HistoryQuery{Limit: 1}); ; {
		page, err := collectEntries(i.ScanHistory(i.t.Context(), key, query))
		if requireNoError(i.t, err); len(page) == 0 {
			return strings.Join(versions, ",")
		}
		versions, query.After = append(versions, string(page[0].Value)+string(page[0].Removal)), page[0].Timestamp
	}
}

func TestErasedVersionsAreReportedAndSurviveExport(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		reader := c.openInstance()
		first := reader.commitValues("a=secret1", "a2=kept", "b/secret=secret2", "b/x=secret3")
		c.flushHead("a")
		reader.commitValues("a=" + largeSecret)
		second := reader.commitValues("a=secret4")
		reader.commitValues("a=rotated")
		page := reader.listPage(ledger.Query{Prefix: "b/", Limit: 1}, "")
		c.requireErasure(func() error {
			return errors.Join(c.erasePrefix("b/"), c.operator.EraseHistory(c.t.Context(), "a", jobtest.WithNewID()))
		})
		_, err := reader.ListPage(c.t.Context(), ledger.Query{Prefix: "b/", Limit: 1}, page.Cursor)
		requireErrorIs(c.t, err, ledger.ErrHistoryUnavailable)

		store := memstore.NewStore()
		_, err = admin.ImportRecords(c.t.Context(), store, strings.NewReader(c.exportHistory(0)), admin.ImportOptions{JobID: jobtest.NewID()})
		requireNoError(c.t, err)
		for _, i := range []*instance{reader, newCluster(c.t, store).operator} {
			requireEqual(c.t, "history", i.formatRemovals("a"), "erased,erased,erased,rotated")
			i.commitValues("b/x=new")
			requireEqual(c.t, "history", i.formatRemovals("b/x"), "gap,new")
			for _, key := range []string{"a", "b/x"} {
				_, err := i.GetValue(c.t.Context(), key, ledger.AsOf(second.Timestamp))
				requireErrorIs(c.t, err, ledger.ErrHistoryUnavailable)
				_, err = collectEntries(i.ScanEntries(c.t.Context(), ledger.Query{Prefix: key}, ledger.AsOf(second.Timestamp)))
				requireErrorIs(c.t, err, ledger.ErrHistoryUnavailable)
			}
			value, err := i.GetValue(c.t.Context(), "a2", ledger.AsOf(first.Timestamp))
			requireNoError(c.t, err)
			requireEqual(c.t, "neighbor", string(value), "kept")
		}
		c.requireIntact()
	})
}

func TestCachedHeadServesNoErasedValue(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		reader := c.openInstance()
		commit := reader.commitValues("a=secret")
		c.requireErasure(func() error { return c.operator.EraseKey(c.t.Context(), "a", jobtest.WithNewID()) })
		_, err := reader.GetValue(c.t.Context(), "a", ledger.AsOf(commit.Timestamp))
		requireErrorIs(c.t, err, ledger.ErrHistoryUnavailable)
	})
}

func TestErasureRemovesKeyFromStatusOfIdleHead(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		c.operator.commitValues("a/secret=1")
		c.requireErasure(func() error { return c.erasePrefix("a/") })
	})
}

func TestErasureRemovesKeysFromTreeBounds(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		// The truncated bound of a kept key reaches past its erased neighbors, so the old bound would limit it.
		c.operator.commitValues(slices.Concat(formatKeys("a%02d/member/kept="+strings.Repeat(".", 200), 12), formatKeys("a%02d/member/x/secret1=1", 12), formatKeys("a%02d/member/x/secret2=1", 12))...)
		c.flushHead("a")
		c.requireErasure(func() (err error) {
			for index := range 12 {
				err = errors.Join(err, c.erasePrefix(fmt.Sprintf("a%02d/member/x/", index)))
			}
			return err
		})
		c.requireIntact()
	}, func(settings *config.Config) { settings.LeafSize = 560 })
}

func TestErasureFindsObjectsOfFormerOwners(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		uploadAndDie := func() {
			writer := c.openInstance()
			rule := writer.SuspendRequests(c.matchHead(scenario.MethodPut, "c"))
			writer.startTransaction(putValues("c=" + largeSecret))
			c.waitForMatch(rule)
			writer.killProcess()
		}
		uploadAndDie()
		c.splitAt("b", "c")
		uploadAndDie()
		requireNoError(c.t, c.operator.getResolver().Partitions.Maintenance.MergeHead(c.t.Context(), c.loadHead("c")))
		c.operator.killProcess()
		c.operator = c.openInstance()
		c.requireErasure(func() error { return c.operator.EraseKey(c.t.Context(), "c", jobtest.WithNewID()) })
	})
	// Without a merge, the erasure lists no heads, so only Parent leads from the head of c to the head of b.
	runScenario(t, []string{"b"}, func(c *cluster) {
		writer := c.openInstance()
		rule := writer.SuspendRequests(c.matchHead(scenario.MethodPut, "c"))
		writer.startTransaction(putValues("c=" + largeSecret))
		c.waitForMatch(rule)
		writer.killProcess()
		c.splitAt("c")
		c.operator.killProcess()
		c.operator = c.openInstance()
		c.requireErasure(func() error { return c.operator.EraseKey(c.t.Context(), "c", jobtest.WithNewID()) })
	})
}

// The head of b writes the nodes, and is merged before it ever owns c.
func TestErasureFindsNodesOfAbandonedAbsorb(t *testing.T) {
	runScenario(t, []string{"c", "b"}, func(c *cluster) {
		c.operator.commitValues("c=secret")
		merger, upper := c.openInstance(), c.loadHead("c")
		absorb := merger.SuspendRequests(c.matchHead(scenario.MethodPut, "b"))
		go func() { _ = merger.getResolver().Partitions.Maintenance.MergeHead(c.t.Context(), upper) }() // It is killed.
		c.waitForMatch(absorb)
		merger.killProcess()
		requireNoError(c.t, c.operator.getResolver().Partitions.Maintenance.MergeHead(c.t.Context(), c.loadHead("b")))
		c.operator.killProcess()
		c.operator = c.openInstance()
		c.requireErasure(func() error { return c.operator.EraseKey(c.t.Context(), "c", jobtest.WithNewID()) })
	})
}

func TestFlushThatResumesAfterErasureLeavesNothing(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		flusher, flushed := c.openInstance(), make(chan error, 1)
		flusher.commitValues("a=secret")
		view, suspended := flusher.loadView(makeInternalKey("a")), flusher.SuspendRequests(matchObjectPut)
		go func() { flushed <- flusher.flushView(view) }()
		c.waitForMatch(suspended)
		c.requireErasure(func() error { return c.operator.EraseKey(c.t.Context(), "a", jobtest.WithNewID()) })
		suspended.ReleaseRequests()
		requireNoError(c.t, waitForChannel(c.t, "flush", flushed))
		c.requireNoSecret()
		requireEqual(c.t, "history", flusher.formatRemovals("a"), "erased,")
	})
}

func TestPausedTransactionCannotCopyErasedValue(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		c.operator.commitValues("a/1=secret")
		erase := runOnFirstRun(func() { c.requireErasure(func() error { return c.erasePrefix("a/") }) })
		c.openInstance().commitTransaction(joinClosures(copyValue("a/1", "b"), func(*ledger.Tx) error {
			erase()
			return nil
		}))
		c.requireNoSecret()
	})
}

// The commit record is erased with the range. Its absence must not pass for an abort.
func TestWriterInDoubtIsNotToldThatItsErasedCommitFailed(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		writer := c.openInstance(withLongExpiry)
		pending := writer.pauseBeforeFlip(putValues("a/1=secret", "a/2=secret", "c=1"))
		first, later := writer.suspendFirstReply(c.matchHead(scenario.MethodPut, "a/1"))
		reads := writer.SuspendRequests(matchGet)
		pending.resumeFlip()
		c.waitForMatch(first)
		c.requireErasure(func() error { return c.erasePrefix("a/") })
		later.ReleaseRequests()
		reads.ReleaseRequests()
		_, err := pending.waitForResult()
		requireErrorIs(c.t, err, ledger.ErrUnknownOutcome)
		unknown, _ := errors.AsType[*ledger.UnknownOutcomeError](err)
		_, _, err = writer.ResolveToken(c.t.Context(), unknown.Token)
		requireErrorIs(c.t, err, ledger.ErrHistoryUnavailable)
		c.requireNoSecret()
		c.requireHistory("c", "1")
	})
}

func TestPausedReaderDoesNotTakeErasedCommitRecordForAbort(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.commitWithoutResolving(putValues("a/1=1", "a/2=1", "c=1"), withLongExpiry)
		reader, result := c.openInstance(), make(chan error, 1)
		lookup := reader.SuspendRequests(c.matchHead(scenario.MethodGet, "a/1"))
		var value []byte
		go func() {
			var err error
			value, err = reader.GetValue(c.t.Context(), "c")
			result <- err
		}()
		c.waitForMatch(lookup)
		requireNoError(c.t, c.erasePrefix("a/"))
		lookup.ReleaseRequests()
		requireNoError(c.t, waitForChannel(c.t, "read", result))
		requireEqual(c.t, "value", string(value), "1")
	})
}

func TestIntentThatLandsAfterErasureOfItsStatusIsAborted(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		writer := c.openInstance(withLongExpiry)
		prewrite := writer.SuspendRequests(c.matchHead(scenario.MethodPut, "c"))
		writer.startTransaction(putValues("a/1=1", "a/2=1", "c=1"))
		c.waitForMatch(prewrite)
		writer.killProcess()
		c.operator.commitValues("a/3=1")
		requireNoError(c.t, c.erasePrefix("a/"))
		prewrite.ReleaseRequests()
		requireEqual(c.t, "intentCount", c.countIntents(), 1)
		c.requireValues("c=" + absent)
		c.operator.commitValues("c=2")
		c.requireHistory("c", "2")
	})
}

func TestManyErasedRangesKeepTheHeadSmall(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		const rangeCount, maxFloorCount = 264, 256
		commit := c.operator.commitValues(formatKeys("a%03d/=1", rangeCount)...)
		for _, prefix := range formatKeys("a%03d/", rangeCount) {
			requireNoError(c.t, c.erasePrefix(prefix))
		}
		requireEqual(c.t, "floorCount", len(c.loadHead("a").HistoryFloors), maxFloorCount)
		for _, key := range formatKeys("a%03d/", rangeCount) {
			_, err := c.operator.GetValue(c.t.Context(), key, ledger.AsOf(commit.Timestamp))
			requireErrorIs(c.t, err, ledger.ErrHistoryUnavailable)
		}
	})
}
