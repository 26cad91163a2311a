package scenario_test

import (
	"context"
	"encoding/binary"
	"hash/crc32"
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
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
)

// startLegacyWriter changes a head in format 1 every second. No key leads to that head, so its payload is a counter.
func (c *cluster) startLegacyWriter() (stopWriter func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	name, done := c.getLegacyWriterHeadName(), make(chan struct{})
	go func() {
		defer close(done)
		for ; ctx.Err() == nil; time.Sleep(time.Second) {
			body := codec.SealEnvelope(codec.KindHead, binary.AppendVarint(nil, time.Now().UnixNano()))
			body[versionOffset] = 1
			body = body[:len(body)-crc32.Size]
			c.overwriteObject(name, binary.LittleEndian.AppendUint32(body, crc32.Checksum(body, crc32.MakeTable(crc32.Castagnoli))))
		}
	}()
	return func() {
		cancel()
		<-done
	}
}

func (c *cluster) getLegacyWriterHeadName() string {
	return c.operator.getResolver().Partitions.Directory.Names.GetHeadName(head.GetID("unlisted"))
}

// requireRollbackPossible checks that script changes no object that the first release reads.
func (c *cluster) requireRollbackPossible(script func()) {
	c.t.Helper()
	before := c.readAllObjects()
	script()
	time.Sleep(time.Minute) // For background work.
	after, names := c.readAllObjects(), c.operator.getResolver().Partitions.Directory.Names
	maps.DeleteFunc(after, func(name string, body []byte) bool {
		return slices.Equal(body, before[name]) || name == c.getLegacyWriterHeadName() || name == names.GetRegistryName() || strings.HasPrefix(name, names.GetExportPrefix())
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
			requireErrorIs(c.t, err, ledger.ErrUpgradePending)
			_, err = devicesBySerial.LoadRecord(ctx, canary.DB, "A1") // The database lacks this table.
			requireErrorIs(c.t, err, ledger.ErrUpgradePending)
			_, err = devicesBySerial.ListPage(ctx, canary.DB, table.Query{}, "")
			requireErrorIs(c.t, err, ledger.ErrUpgradePending)
		})
		c.requireFormatVersion(1)
		requireNoError(c.t, admin.FinalizeUpgrade(ctx, c.operator.DB))
		_, err := devicesBySerial.LoadRecord(ctx, canary.DB, "A1")
		requireErrorIs(c.t, err, ledger.ErrNotFound)
	})
}

func TestCanaryBesideLegacyWriterFailsUntilUpgradeIsFinal(t *testing.T) {
	runAsCanaryInBothModes(t, func(c *cluster, canary *instance) {
		defer c.startLegacyWriter()()
		c.requireRollbackPossible(func() {
			canary.requireValues("b/plan=gold")
			canary.requireFailure(ledger.ErrUpgradePending, putValues("b/plan=silver"))
			requireErrorIs(c.t, canary.EraseHistory(c.t.Context(), "b/plan"), ledger.ErrUpgradePending)
			_, err := admin.CollectGarbage(c.t.Context(), canary.DB, admin.GCOptions{Full: true})
			requireErrorIs(c.t, err, ledger.ErrUpgradePending)
			_, err = canary.GetValue(c.t.Context(), "b/plan", ledger.AsOf(canary.GetTimestamp()))
			requireErrorIs(c.t, err, ledger.ErrUpgradePending)
		})
		requireNoError(c.t, admin.FinalizeUpgrade(c.t.Context(), c.operator.DB))
		canary.commitValues("b/plan=silver")
		c.requireFormatVersion(codec.FormatVersion)
	})
}

// Instances of the first release may be running, however long they have been idle.
func TestIdleLegacyDatabaseKeepsItsFormatUntilUpgradeIsFinal(t *testing.T) {
	runAsCanaryInBothModes(t, func(c *cluster, canary *instance) {
		ctx := c.t.Context()
		c.requireRollbackPossible(func() {
			for range 2 {
				canary.requireFailure(ledger.ErrUpgradePending, putValues("b/plan=silver"))
				_, gcErr := admin.CollectGarbage(ctx, canary.DB, admin.GCOptions{})
				_, importErr := admin.ImportRecords(ctx, c.store, strings.NewReader(`{"key":"new","value":"1","legacy":true}`), admin.ImportOptions{})
				for _, err := range []error{gcErr, importErr, canary.EraseKey(ctx, "b/plan"), canary.ApplyRetention(ctx), admin.SetReadOnly(ctx, canary.DB, true)} {
					requireErrorIs(c.t, err, ledger.ErrUpgradePending)
				}
				time.Sleep(time.Minute)
			}
			_, err := admin.BackUpDatabase(ctx, canary.DB, memstore.NewStore(), admin.BackupOptions{History: true})
			requireErrorIs(c.t, err, ledger.ErrUpgradePending)
		})
		requireNoError(c.t, admin.FinalizeUpgrade(ctx, c.operator.DB))
		canary.commitValues("b/plan=silver")
		c.requireFormatVersion(codec.FormatVersion)
	})
}

// The second release converted heads, and left the creation marker in format 1.
func TestDatabaseWithConvertedHeadNeedsNoFinalization(t *testing.T) {
	runOnLegacyDatabase(t, func(c *cluster, _ string) {
		marker := c.readAllObjects()["descriptor-created"]
		requireNoError(c.t, admin.FinalizeUpgrade(c.t.Context(), c.operator.DB))
		c.operator.commitValues("c/key=1")
		c.overwriteObject("descriptor-created", marker)
		defer c.startLegacyWriter()()
		c.openInstance().requireCommitWithin(10, putValues("b/plan=silver"))
	})
}
