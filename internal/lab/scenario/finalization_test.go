package scenario_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func withFormat2(settings *config.Config) { settings.CreationFormatVersion = 2 }

func (i *instance) getFormat() *directory.Format { return i.getResolver().Partitions.Directory.Format }

func (c *cluster) finalizeUpgrade() {
	c.t.Helper()
	requireNoError(c.t, admin.FinalizeUpgrade(c.t.Context(), c.openInstance(withCombining).DB))
}

// requireFinalized checks the version of every object through which an earlier release could read or commit.
func (c *cluster) requireFinalized() {
	c.t.Helper()
	c.requireFormatVersion(codec.FormatVersion)
	objects, names := c.readAllObjects(), c.operator.getResolver().Partitions.Directory.Names
	requireEqual(c.t, "the registry exists", objects[names.GetRegistryName()] != nil, true)
	for name, body := range objects {
		if strings.HasPrefix(name, names.GetHeadPrefix()) || slices.Contains([]string{"descriptor-created", names.GetRegistryName(), names.GetRosterName()}, name) {
			requireEqual(c.t, "version of "+name, body[versionOffset], codec.FormatVersion)
		}
	}
}

func (c *cluster) submitRequest(view *partition.View, request *head.Request) head.Outcome {
	c.t.Helper()
	result, err := c.operator.getResolver().Partitions.SubmitRequest(c.t.Context(), view, request)
	requireNoError(c.t, err)
	return result.Outcome
}

// storeFrozenHead freezes the head of key, as a merger does that is then killed.
func (c *cluster) storeFrozenHead(key string) {
	view := c.loadHead(key)
	frozen := view.Head.MakeNextRevision()
	_, isChanged := frozen.ApplyRequest(c.t.Context(), view.NewFreeze(0), &head.Environment{})
	requireEqual(c.t, "the head is frozen", isChanged, true)
	c.overwriteObject(c.getHeadName(key), head.EncodeHead(frozen))
}

func TestFormat2DatabaseStaysReadableByVersion04(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		ctx := c.t.Context()
		c.openFleet(2).openMember().commitValues("a=1", "b=1", "c="+strings.Repeat("x", 5000))
		requireNoError(c.t, c.openClockedInstance(1, clockOffsets{}).DeclareRetention("a", ledger.Retention{MaxAge: time.Hour}))
		c.splitAt("d")
		requireNoError(c.t, c.operator.getResolver().Partitions.Maintenance.MergeHead(ctx, c.loadHead("c")))
		c.compactDatabase()
		c.collectGarbage()
		c.exportRecords(true)
		_, err := admin.BackUpDatabase(ctx, c.operator.DB, memstore.NewStore(), admin.BackupOptions{})
		requireNoError(c.t, err)
		requireErrorIs(c.t, c.operator.getFormat().RequireFormat(ctx, codec.Format3), ledger.ErrUpgradePending)
		for name, body := range c.readAllObjects() {
			if len(body) > 0 {
				requireEqual(c.t, "version of "+name, body[versionOffset], 2)
			}
		}
	}, withFormat2)
}

func TestDatabaseWithoutMarkerHasFormatOfItsHeads(t *testing.T) {
	for version, options := range map[int][]ledger.Option{2: {withFormat2}, codec.FormatVersion: nil} {
		runScenario(t, nil, func(c *cluster) {
			objects := c.readAllObjects()
			delete(objects, "descriptor-created")
			c = newClusterFrom(c.t, objects)
			c.operator = c.openInstance()
			c.requireFormatVersion(version)
			c.finalizeUpgrade()
			c.requireFormatVersion(codec.FormatVersion)
		}, options...)
	}
}

// leaveUnfinishedWork leaves a forwarding record, a frozen head, an uncreated head, a committed intent and a pending one.
func (c *cluster) leaveUnfinishedWork() {
	ctx := c.t.Context()
	c.splitAt("b", "c", "d", "e", "f")
	c.operator.commitValues("a=0", "b=0", "c=0", "d=0", "e=0", "f=0", "g=0")
	requireNoError(c.t, c.operator.getResolver().Partitions.Maintenance.MergeHead(ctx, c.loadHead("d")))
	time.Sleep(time.Minute)
	c.storeFrozenHead("e")
	splitter := c.openInstance()
	childName := splitter.getResolver().Partitions.GetHeadName(makeInternalKey("g"))
	splitter.FailRequests(func(request scenario.Request) bool { return matchPut(request) && request.Name == childName }, objectstore.ErrRejected)
	requireNoError(c.t, splitter.getResolver().Partitions.Maintenance.SplitHead(ctx, c.loadHead("f"), []string{makeInternalKey("g")}))
	committer, aborter := c.openInstance(withDedicatedStatus, withLongExpiry), c.openInstance(withDedicatedStatus, withLongExpiry)
	matchResolve := c.matchHead(scenario.MethodPut, "a")
	committer.beforeFlip <- func() { committer.SuspendRequests(matchResolve) }
	committer.commitValues("a=1")
	aborter.beforeFlip <- aborter.killProcess
	requireErrorIs(c.t, getError(aborter.RunTransaction(ctx, putValues("b=1"))), ledger.ErrUnknownOutcome)
	requireEqual(c.t, "the split head exists", c.readAllObjects()[childName] != nil, false)
}

func TestFinalizationResumesAfterCrashAtEveryPut(t *testing.T) {
	for allowedCount, isComplete := int64(0), false; !isComplete && !t.Failed(); allowedCount++ {
		runScenario(t, nil, func(c *cluster) {
			c.leaveUnfinishedWork()
			var putCount atomic.Int64
			crashed := c.openInstance()
			crashed.FailRequests(func(request scenario.Request) bool { return matchPut(request) && putCount.Add(1) > allowedCount }, objectstore.ErrRejected)
			if isComplete = admin.FinalizeUpgrade(c.t.Context(), crashed.DB) == nil; !isComplete {
				requireErrorIs(c.t, c.operator.getFormat().RequireFormat(c.t.Context(), codec.Format3), ledger.ErrUpgradePending)
				c.operator.commitValues("c=0")
				c.finalizeUpgrade()
			}
			c.requireFinalized()
			requireEqual(c.t, "intents", c.countIntents(), 0)
			c.requireValues("a=1", "b=0", "c=0", "d=0", "e=0", "f=0", "g=0")
			c.requireIntact()
		}, withFormat2)
	}
}

// newCommitRequest returns a Commit of key whose base is view, as an instance of version 0.4 sends it to an owner or a combiner.
func newCommitRequest(view *partition.View, key string, id byte) *head.Request {
	key = makeInternalKey(key)
	return &head.Request{
		Kind: head.KindCommit, BaseRevision: view.Revision, RoutingKey: key, Span: keyrange.ForKey(key), MaxTimestamp: head.MaxTimestamp,
		Owner:  head.Owner{Attempt: head.Attempt{ID: tree.TransactionID{id}, PrimaryKey: key, BaseRevision: view.Revision}},
		Writes: []head.Write{{Operation: head.OperationPut, Key: key, Value: fmt.Sprint(id)}},
	}
}

func TestFinalizationRefusesRequestsFromFormat2Views(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		view := c.loadHead("a")
		early, late, held := newCommitRequest(view, "a", 1), newCommitRequest(view, "a", 2), newCommitRequest(view, "a", 3)
		c.submitRequest(view, early)
		c.submitRequest(view, held.Owner.NewStatusRequest(head.KindHold))
		c.finalizeUpgrade()
		c.submitRequest(view, late)
		c.submitRequest(view, held)
		c.requireHistory("a", "1")
	}, withFormat2)
}

func TestMergeOfDifferentFormatsRefusesRequestsFromFormat2Views(t *testing.T) {
	for upgradedKey, otherKey := range map[string]string{"a": "b", "b": "a"} {
		runScenario(t, []string{"b"}, func(c *cluster) {
			upgrade := head.NewUpgrade(codec.FormatVersion, head.HistoryFloor{})
			upgrade.RoutingKey = makeInternalKey(upgradedKey)
			c.submitRequest(c.loadHead(upgradedKey), &upgrade)
			for range 5 { // The other head gets the higher revision.
				c.operator.commitValues(otherKey + "=0")
			}
			view := c.loadHead(otherKey)
			requireNoError(c.t, c.operator.getResolver().Partitions.Maintenance.MergeHead(c.t.Context(), c.loadHead("b")))
			c.submitRequest(view, newCommitRequest(view, otherKey, 1))
			c.requireValues(otherKey + "=0")
			c.splitAt("c")
			requireEqual(c.t, "format of the merged head", c.loadHead("b").FormatVersion, codec.FormatVersion)
			requireEqual(c.t, "format of the split head", c.loadHead("c").FormatVersion, codec.FormatVersion)
		}, withFormat2)
	}
}

func TestClosureThatSawPendingUpgradeDoesNotCommitAfterFinalization(t *testing.T) {
	for _, pausePoint := range []string{"before the call", "in the closure", "before the flip"} {
		runInBothPlacements(t, threePartitions, func(c *cluster) {
			writer := c.openInstance()
			finalizeAt := func(point string) {
				if point == pausePoint {
					c.finalizeUpgrade()
				}
			}
			finalizeAt("before the call")
			writer.beforeFlip <- func() { finalizeAt("before the flip") }
			writer.commitTransaction(func(tx *ledger.Tx) error {
				isPending := !writer.getFormat().HasFormat(codec.Format3)
				finalizeAt("in the closure")
				return putValues(fmt.Sprint("a=", isPending), fmt.Sprint("b=", isPending))(tx)
			})
			c.requireHistory("a", "false")
			c.requireHistory("b", "false")
		}, withFormat2)
	}
}

// The durations are in virtual time.
func TestFinalizationUnderLoadDelaysNoCommitByTwoSeconds(t *testing.T) {
	const instanceCount = 12
	for _, mode := range []string{"store-only", "peer"} {
		t.Run(mode, func(t *testing.T) {
			runScenario(t, threePartitions, func(c *cluster) {
				var writers []*instance
				if mode == "store-only" {
					writers = c.openInstances(instanceCount, withCombining)
				} else {
					for _, m := range c.openFleet(instanceCount, withCombining).members {
						writers = append(writers, m.instance)
					}
				}
				load, stopLoad := context.WithCancel(c.t.Context())
				var calls sync.WaitGroup
				var mutex sync.Mutex
				var durations []time.Duration
				for index, writer := range writers {
					calls.Go(func() {
						for serial := 0; load.Err() == nil; serial++ {
							startedAt := time.Now()
							_, err := writer.RunTransaction(c.t.Context(), joinClosures(addCharge(""), insertValue(fmt.Sprint("b", index, "/", serial), "1")))
							if err != nil {
								c.t.Errorf("index=%d serial=%d: %v", index, serial, err)
							}
							mutex.Lock()
							durations = append(durations, time.Since(startedAt))
							mutex.Unlock()
						}
					})
				}
				time.Sleep(20 * time.Second)
				mutex.Lock()
				earlierCount := len(durations)
				mutex.Unlock()
				startedAt := time.Now()
				c.finalizeUpgrade()
				c.t.Logf("the finalization took %v", time.Since(startedAt))
				time.Sleep(10 * time.Second)
				stopLoad()
				calls.Wait()
				before, during := slices.Max(durations[earlierCount/2:earlierCount]), slices.Max(durations[earlierCount:])
				if c.t.Logf("the slowest of %d commits took %v before and %v from its start", len(durations), before, during); during > 2*time.Second {
					c.t.Errorf("a commit took %v, expected at most 2s", during)
				}
				c.requireValues(fmt.Sprint("a/charges=", len(durations)))
				c.requireFinalized()
				c.requireIntact()
			}, withFormat2)
		})
	}
}
