package scenario_test

import (
	"context"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/memnet"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
)

// startLegacyWriter stores a new revision of one head every second.
func (c *cluster) startLegacyWriter() (stopWriter func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	name, written, done := c.getHeadName("b/plan"), c.loadHead("b/plan").Head, make(chan struct{})
	go func() {
		defer close(done)
		for ; ctx.Err() == nil; time.Sleep(time.Second) {
			written = written.MakeNextRevision()
			c.overwriteObject(name, head.EncodeHead(written))
		}
	}()
	return func() {
		cancel()
		<-done
	}
}

// requireRollbackPossible checks that script changes no object.
func (c *cluster) requireRollbackPossible(script func()) {
	c.t.Helper()
	before := c.readAllObjects()
	script()
	time.Sleep(time.Minute) // For background work.
	after := c.readAllObjects()
	maps.DeleteFunc(after, func(name string, body []byte) bool {
		return slices.Equal(body, before[name])
	})
	requireEqual(c.t, "changed objects", strings.Join(slices.Sorted(maps.Keys(after)), " "), "")
}

func (c *cluster) requireFormatVersion(expected int) {
	c.t.Helper()
	status, err := admin.GetFormatStatus(c.t.Context(), c.openInstance().DB)
	requireNoError(c.t, err)
	requireEqual(c.t, "status", status, admin.FormatStatus{DatabaseVersion: expected, LibraryVersion: codec.FormatVersion})
}

func runAsCanaryInBothModes(t *testing.T, script func(c *cluster, canary *instance)) {
	t.Run("store-only", func(t *testing.T) {
		runOnLegacyDatabase(t, func(c *cluster, _ string) { script(c, c.openInstance()) })
	})
	t.Run("peer", func(t *testing.T) {
		runOnLegacyDatabase(t, func(c *cluster, _ string) {
			f := &fleet{cluster: c, network: memnet.NewNetwork(1, memnet.Conditions{})}
			f.openMember()
			script(c, f.openMember().instance)
		})
	})
}

func TestReadsDoNotConvertLegacyDatabase(t *testing.T) {
	runAsCanaryInBothModes(t, func(c *cluster, canary *instance) {
		var listings []string
		var export string
		c.requireRollbackPossible(func() {
			requireNoError(c.t, canary.RunReadTransaction(c.t.Context(), func(tx *ledger.ReadTx) error {
				entries, err := tx.GetRange(ledger.Query{})
				listings = []string{formatEntries(entries)}
				return err
			}))
			export = c.exportRecords(true)
			_, err := admin.InspectDatabase(c.t.Context(), canary.DB)
			requireNoError(c.t, err)
			c.requireIntact()
			c.requireFormatVersion(1)
		})
		requireNoError(c.t, admin.FinalizeUpgrade(c.t.Context(), c.operator.DB))
		for _, listing := range append(listings, c.restoreExport(export, true).operator.scanDatabase()) {
			requireEqual(c.t, "entries", listing, c.operator.scanDatabase())
		}
	})
}

func TestCallsWithoutWritesDoNotFinalizeUpgrade(t *testing.T) {
	devicesBySerial := table.NewUniqueIndex(table.NewTable[string, string]("devices"), "serial", func(_, serial string) string { return serial })
	runAsCanaryInBothModes(t, func(c *cluster, canary *instance) {
		ctx := c.t.Context()
		c.requireRollbackPossible(func() {
			_, err := canary.RunTransaction(ctx, func(tx *ledger.Tx) error {
				_, err := tx.GetValue("b/plan")
				return err
			})
			requireNoError(c.t, err)
			_, err = admin.BackUpDatabase(ctx, canary.DB, memstore.NewStore(), admin.BackupOptions{History: true})
			requireNoError(c.t, err)
			_, err = devicesBySerial.LoadRecord(ctx, canary.DB, "A1") // The database lacks this table.
			requireErrorIs(c.t, err, ledger.ErrNotFound)
			page, err := devicesBySerial.ListPage(ctx, canary.DB, table.Query{}, "")
			requireNoError(c.t, err)
			requireEqual(c.t, "record count", len(page.Records), 0)
		})
		c.requireFormatVersion(1)
		requireNoError(c.t, admin.FinalizeUpgrade(ctx, c.operator.DB))
		_, err := devicesBySerial.LoadRecord(ctx, canary.DB, "A1")
		requireErrorIs(c.t, err, ledger.ErrNotFound)
	})
}

func TestCanaryBesideLegacyWriterFailsUntilUpgradeIsFinal(t *testing.T) {
	runAsCanaryInBothModes(t, func(c *cluster, canary *instance) {
		stopWriter := c.startLegacyWriter()
		canary.ClearRequests()
		canary.requireValues("b/plan=gold")
		canary.requireFailure(ledger.ErrUpgradePending, putValues("b/plan=silver"))
		requireErrorIs(c.t, canary.EraseHistory(c.t.Context(), "b/plan", jobtest.WithNewID()), ledger.ErrUpgradePending)
		_, err := admin.CollectGarbage(c.t.Context(), canary.DB, admin.GCOptions{Full: true})
		requireErrorIs(c.t, err, ledger.ErrUpgradePending)
		_, err = canary.GetValue(c.t.Context(), "b/plan", ledger.AsOf(canary.GetTimestamp()))
		requireErrorIs(c.t, err, ledger.ErrUpgradePending)
		time.Sleep(time.Minute) // For background work.
		requireEqual(c.t, "PUT count", len(canary.GetRequests(matchPut)), 0)
		stopWriter()
		requireNoError(c.t, admin.FinalizeUpgrade(c.t.Context(), c.operator.DB))
		canary.commitValues("b/plan=silver")
		c.requireFormatVersion(codec.FormatVersion)
	})
}

// Instances of version 0.1 may be running, however long they have been idle.
func TestIdleLegacyDatabaseKeepsItsFormatUntilUpgradeIsFinal(t *testing.T) {
	runAsCanaryInBothModes(t, func(c *cluster, canary *instance) {
		ctx := c.t.Context()
		c.requireRollbackPossible(func() {
			for range 2 {
				canary.requireFailure(ledger.ErrUpgradePending, putValues("b/plan=silver"))
				_, gcErr := admin.CollectGarbage(ctx, canary.DB, admin.GCOptions{})
				_, importErr := admin.ImportRecords(ctx, c.store, strings.NewReader(`{"key":"new","value":"1","legacy":true}`), admin.ImportOptions{JobID: jobtest.NewID()})
				for _, err := range []error{gcErr, importErr, canary.EraseKey(ctx, "b/plan", jobtest.WithNewID()), canary.ApplyRetention(ctx), admin.SetReadOnly(ctx, canary.DB, true)} {
					requireErrorIs(c.t, err, ledger.ErrUpgradePending)
				}
				time.Sleep(time.Minute)
			}
			_, err := admin.BackUpDatabase(ctx, canary.DB, memstore.NewStore(), admin.BackupOptions{History: true})
			requireNoError(c.t, err)
		})
		requireNoError(c.t, admin.FinalizeUpgrade(ctx, c.operator.DB))
		canary.commitValues("b/plan=silver")
		c.requireFormatVersion(codec.FormatVersion)
	})
}
