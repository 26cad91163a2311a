package scenario_test

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/internal/migration"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func TestNoIncrementContinuesExportFromBeforeFinalization(t *testing.T) {
	runOnLegacyDatabase(t, func(c *cluster, _ string) {
		ctx := c.t.Context()
		var base, increment strings.Builder
		report, err := admin.ExportRecords(ctx, c.operator.DB, &base, admin.ExportOptions{})
		requireNoError(c.t, err)
		requireNoError(c.t, admin.FinalizeUpgrade(ctx, c.operator.DB))
		_, err = admin.ExportRecords(ctx, c.operator.DB, &increment, admin.ExportOptions{Since: report.Timestamp})
		requireNoError(c.t, err)
		_, err = admin.ImportRecords(ctx, memstore.NewStore(), strings.NewReader(base.String()), admin.ImportOptions{JobID: jobtest.NewID(), Increments: []io.ReadSeeker{strings.NewReader(increment.String())}})
		requireErrorIs(c.t, err, ledger.ErrInvalidArgument)
	})
}

func TestExportBesideLegacyWriterLacksTrailer(t *testing.T) {
	runAsCanaryInBothModes(t, func(c *cluster, canary *instance) {
		// The head changes after the first listing, and before the export reads it.
		name, next := c.getHeadName("b/plan"), c.loadHead("b/plan").Head.MakeNextRevision()
		get := canary.SuspendRequests(func(request scenario.Request) bool { return request.Name == name })
		go func() {
			<-get.GetMatched()
			c.overwriteObject(name, head.EncodeHead(next))
			get.ReleaseRequests()
		}()
		var output strings.Builder
		_, err := admin.ExportRecords(c.t.Context(), canary.DB, &output, admin.ExportOptions{})
		requireErrorIs(c.t, err, ledger.ErrUpgradePending)
		requireEqual(c.t, "hasTrailer", strings.Contains(output.String(), "ledger_export_end"), false)
	})
}

func TestBackupOfLegacyDatabaseRestoresAndChangesNoObject(t *testing.T) {
	for _, hasHistory := range []bool{false, true} {
		runAsCanaryInBothModes(t, func(c *cluster, canary *instance) {
			ctx, destination, options := c.t.Context(), memstore.NewStore(), admin.BackupOptions{History: hasHistory}
			c.requireRollbackPossible(func() {
				for _, caller := range []*instance{canary, c.operator} { // The second call continues the backup.
					_, err := admin.BackUpDatabase(ctx, caller.DB, destination, options)
					requireNoError(c.t, err)
					time.Sleep(time.Minute)
				}
			})
			restored := newClusterFrom(c.t, nil)
			_, err := admin.RestoreDatabase(ctx, restored.store, destination, admin.RestoreOptions{JobID: jobtest.NewID()})
			requireNoError(c.t, err)
			requireNoError(c.t, admin.FinalizeUpgrade(ctx, c.operator.DB))
			requireEqual(c.t, "entries", restored.openInstance().scanDatabase(), c.operator.scanDatabase())
			// The database has not stored the timestamp of that backup, so an increment could lack commits.
			_, err = admin.BackUpDatabase(ctx, canary.DB, destination, options)
			requireErrorIs(c.t, err, ledger.ErrInvalidArgument)
		})
	}
}

func TestPrivateCopyFinishesWorkOfKilledInstancesWithoutPut(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		c.leaveUnfinishedWork()
		ctx, reader := c.t.Context(), c.openInstance()
		reader.ClearRequests()
		var values string
		requireNoError(c.t, migration.ReadUpgradedCopy(ctx, engine.UnwrapHandle(reader.DB), func(privateCopy *engine.Engine, _ storeio.DatabaseID) error {
			keys := keyrange.ForPrefix(keyrange.UserNamespace)
			timestamp, err := privateCopy.GetReader().SelectPresent(ctx, keyrange.Set{keys}, 1)
			requireNoError(c.t, err)
			entries, err := privateCopy.GetReader().NewSnapshotSession(read.NewSnapshot(timestamp), nil).GetRange(ctx, read.Scan{Keys: keys})
			for _, entry := range entries {
				values += entry.Value
			}
			return err
		}))
		requireEqual(c.t, "values", values, "1000000")
		requireEqual(c.t, "PUT count", len(reader.GetRequests(matchPut)), 0)
	}, withFormat2)
}
