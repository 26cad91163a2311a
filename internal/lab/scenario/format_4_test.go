package scenario_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func withFormat3(settings *config.Config) { settings.CreationFormatVersion = codec.Format3 }

func TestFormat3DatabaseStaysReadableByVersion05(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		ctx := c.t.Context()
		c.openFleet(2).openMember().commitValues("a=1", "b=1", "c="+strings.Repeat("x", 5000))
		requireNoError(c.t, c.openClockedInstance(1, clockOffsets{}).DeclareRetention("a", ledger.Retention{MaxAge: time.Hour}))
		c.splitAt("d")
		requireNoError(c.t, c.operator.getResolver().Partitions.Maintenance.MergeHead(ctx, c.loadHead("c")))
		requireNoError(c.t, c.operator.EraseKey(ctx, "b", jobtest.WithNewID()))
		c.compactDatabase()
		c.collectGarbage()
		c.exportRecords(true)
		_, err := admin.BackUpDatabase(ctx, c.operator.DB, memstore.NewStore(), admin.BackupOptions{})
		requireNoError(c.t, err)
		requireErrorIs(c.t, c.operator.getFormat().RequireFormat(ctx, codec.Format4), ledger.ErrUpgradePending)
		for name, body := range c.readAllObjects() {
			if len(body) > 0 && body[versionOffset] > codec.Format3 {
				c.t.Errorf("%s has version %d, expected at most 3", name, body[versionOffset])
			}
		}
	}, withFormat3)
}

func TestFinalizationOfFormat3ResumesAfterCrashAtEveryPut(t *testing.T) {
	for allowedCount, isComplete := int64(0), false; !isComplete && !t.Failed(); allowedCount++ {
		runScenario(t, nil, func(c *cluster) {
			c.leaveUnfinishedWork()
			var putCount atomic.Int64
			crashed := c.openInstance()
			crashed.FailRequests(func(request scenario.Request) bool { return matchPut(request) && putCount.Add(1) > allowedCount }, objectstore.ErrRejected)
			if isComplete = admin.FinalizeUpgrade(c.t.Context(), crashed.DB) == nil; !isComplete {
				requireErrorIs(c.t, c.operator.getFormat().RequireFormat(c.t.Context(), codec.Format4), ledger.ErrUpgradePending)
				requireNoError(c.t, c.operator.getFormat().RequireFormat(c.t.Context(), codec.Format3))
				c.operator.commitValues("c=0")
				c.finalizeUpgrade()
			}
			c.requireFinalized()
			c.requireValues("a=1", "b=0", "c=0", "d=0", "e=0", "f=0", "g=0")
			c.requireIntact()
		}, withFormat3)
	}
}

func TestFinalizationContinuesInterruptedUpgradeToFormat3(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("a=1", "b=1")
		requireNoError(c.t, c.operator.getFormat().AdvanceStage(c.t.Context(), directory.Upgrade{Target: codec.Format3, Stage: directory.StageMigrating}))
		c.submitRequest(c.loadHead("a"), &head.Request{Kind: head.KindUpgradeFormat, RoutingKey: makeInternalKey("a"), Edit: &head.Edit{}})
		requireEqual(c.t, "format after the request of version 0.5", c.loadHead("a").FormatVersion, codec.Format3)
		status, err := admin.GetFormatStatus(c.t.Context(), c.operator.DB)
		requireNoError(c.t, err)
		requireEqual(c.t, "FinalizingVersion", status.FinalizingVersion, codec.Format3)
		c.finalizeUpgrade()
		c.requireFinalized()
		c.requireValues("a=1", "b=1")
	}, withFormat2)
}

func TestClosureThatSawFormat3DoesNotCommitAfterFinalization(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		writer := c.openInstance()
		writer.commitTransaction(func(tx *ledger.Tx) error {
			version := writer.getFormat().GetActiveVersion()
			c.finalizeUpgrade()
			return putValues(fmt.Sprint("a=", version), fmt.Sprint("b=", version))(tx)
		})
		c.requireHistory("a", "4")
	}, withFormat3)
}
