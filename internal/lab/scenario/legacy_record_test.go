package scenario_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// requireNoSecondCommit repeats the call of legacyFixture with prefix and key. A replay and a refusal are both right.
func (c *cluster) requireNoSecondCommit(prefix, key string) {
	c.t.Helper()
	commit, err := c.operator.RunTransaction(c.t.Context(), addCharge(key), withRecord(prefix, key)...)
	if !commit.IsReplay && !errors.Is(err, ledger.ErrIdempotencyKeyReused) {
		c.t.Errorf("key=%q: IsReplay=false err=%v, expected a replay or ErrIdempotencyKeyReused", key, err)
	}
}

func TestLegacyValueReplaysOnlyUnderDeclaredPrefix(t *testing.T) {
	runOnUpgradedDatabase(t, func(c *cluster, _ string) {
		withResult := func(run closure) closure {
			return func(tx *ledger.Tx) error {
				tx.SetResult([]byte("intent"))
				return run(tx)
			}
		}
		appendEvent := func(tx *ledger.Tx) error {
			tx.AppendValue("a/events/", nil)
			return nil
		}
		addOtherAmount := func(tx *ledger.Tx) error {
			tx.AddValue("a/charges", -1)
			return nil
		}
		for _, run := range []closure{
			addCharge("another result"), declineCharge, withResult(putValues("a/other=1")), withResult(putValues("a/x=2")),
			joinClosures(), insertValue("c/intent", "intent"), addOtherAmount, withResult(appendEvent), withResult(deleteRange("b", "c")), joinClosures(addCharge("intent"), putValues("b/plan=gold")),
		} {
			c.operator.requireFailure(ledger.ErrIdempotencyKeyReused, run, withRecord("c/int", "ent")...)
		}
		c.operator.requireFailure(ledger.ErrIdempotencyKeyReused, addCharge("flushed"), withRecord("b/", "flushed")...)
		c.declareLegacyPrefixes("b", "c/i")
		for _, database := range []*cluster{c, c.restoreExport(c.exportRecords(false), true), c.restoreExport(c.exportRecords(false), false)} {
			database.operator.requireReplay("flushed", addCharge("again"), withRecord("b/", "flushed")...)
			database.operator.requireFailure(ledger.ErrIdempotencyKeyReused, addCharge("intent"), withRecord("c/", "intent")...)
		}
		c.requireValues("a/charges=6", "a/x=1", "a/other="+absent)
	})
}

// The export has an ordinary empty value, and a counter that the same transaction has written.
func TestOrdinaryValueOfEqualLegacyTransactionIsNotReplayed(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		restored := c.restoreExport(`{"ledger_export":{"version":1,"timestamp":2}}
{"key":"a/charges","value":"1","timestamp":1,"transaction_id":"000000000000000000000001"}
{"key":"a/invoice","value":"","timestamp":1,"transaction_id":"000000000000000000000001"}
{"ledger_export_end":{"record_count":2}}`, true)
		restored.operator.requireFailure(ledger.ErrIdempotencyKeyReused, addCharge(""), withRecord("a/", "invoice")...)
		restored.requireValues("a/charges=1")
	})
}

func TestRunningInstanceFindsDeletedLegacyRecordAfterImport(t *testing.T) {
	runOnUpgradedDatabase(t, func(c *cluster, export string) {
		live := newCluster(c.t, memstore.NewStore())
		live.operator.commitValues("a/other=1")
		_, err := admin.ImportRecords(c.t.Context(), live.store, strings.NewReader(export), admin.ImportOptions{JobID: jobtest.NewID(), SkipTables: true})
		requireNoError(c.t, err)
		live.operator.commitTransaction(deleteRange("b", "c"))
		live.requireNoSecondCommit("b/", "flushed")
	})
}

func TestRetentionKeepsImportedLegacyCallCommitted(t *testing.T) {
	runOnUpgradedDatabase(t, func(c *cluster, _ string) {
		requireNoError(c.t, c.openClockedInstance(1, clockOffsets{}).DeclareRetention("b/", ledger.Retention{MaxAge: time.Minute}))
		time.Sleep(time.Minute)
		requireEqual(c.t, "stored results", c.countStoredResults("b/imported"), 0)
		for _, database := range []*cluster{c.restoreExport(c.exportRecords(true), true), c.restoreExport(c.exportRecords(false), true), c} {
			database.requireNoSecondCommit("b/", "imported")
			database.requireNoSecondCommit("b/", "flushed")
			database.operator.requireUnusedKey(withRecord("b/", "plan")...)
			database.requireIntact()
		}
	})
}

func (c *cluster) countVersionsWithValue(key string) int {
	versions, err := collectEntries(c.operator.ScanHistory(c.t.Context(), key, ledger.HistoryQuery{}))
	requireNoError(c.t, err)
	return len(slices.DeleteFunc(versions, func(version ledger.Entry) bool { return !version.Exists }))
}

func TestRestoreWithoutHistoryKeepsDeletedLegacyRecord(t *testing.T) {
	for _, hasEarlierBackup := range []bool{false, true} {
		runOnUpgradedDatabase(t, func(c *cluster, _ string) {
			backups := memstore.NewStore()
			takeBackup := func() {
				_, err := admin.BackUpDatabase(c.t.Context(), c.operator.DB, backups, admin.BackupOptions{})
				requireNoError(c.t, err)
			}
			if hasEarlierBackup {
				takeBackup()
			}
			c.operator.commitTransaction(deleteRange("b", "c"))
			takeBackup()
			c.operator.commitValues("a/other=1")
			takeBackup()
			store := memstore.NewStore()
			_, err := admin.RestoreDatabase(c.t.Context(), store, backups, admin.RestoreOptions{JobID: jobtest.NewID()})
			requireNoError(c.t, err)
			restored := newCluster(c.t, store)
			export := restored.exportRecords(false)
			requireEqual(c.t, "the export has the deleted value", strings.Contains(c.exportRecords(false)+export, `"value":"flushed"`), false)
			for _, database := range []*cluster{restored, c.restoreExport(export, true)} {
				requireEqual(c.t, "entries", database.operator.scanDatabase(), c.operator.scanDatabase())
				requireEqual(c.t, "stored results", database.countVersionsWithValue("b/flushed"), 0)
				database.requireNoSecondCommit("b/", "flushed")
				database.requireNoSecondCommit("b/", "imported")
				database.operator.requireUnusedKey(withRecord("b/", "plan")...)
				database.requireIntact()
			}
		})
	}
}

func TestImportIntoExistingDatabaseKeepsDeletedLegacyRecord(t *testing.T) {
	runOnUpgradedDatabase(t, func(c *cluster, _ string) {
		c.operator.commitTransaction(deleteRange("b", "c"))
		live := newCluster(c.t, memstore.NewStore())
		live.operator.commitValues("b/imported=later")
		_, err := admin.ImportRecords(c.t.Context(), live.store, strings.NewReader(c.exportRecords(false)), admin.ImportOptions{JobID: jobtest.NewID(), SkipTables: true, Overwrite: true})
		requireNoError(c.t, err)
		live.requireValues("b/imported=later", "b/flushed="+absent)
		requireEqual(c.t, "entries", live.operator.scanDatabase(), "a/buffered=buffered a/charges=6 a/x=1 b/imported=later c/intent=intent")
		export := live.exportRecords(false)
		for _, database := range []*cluster{live, c.restoreExport(export, true), c.restoreExport(export, false)} {
			database.requireNoSecondCommit("b/", "flushed")
			requireNoError(c.t, database.operator.EraseIdempotencyRecord(c.t.Context(), append(withRecord("b/", "flushed"), jobtest.WithNewID())...))
			database.operator.requireUnusedKey(withRecord("b/", "flushed")...)
		}
	})
}

func TestImportThatStopsAfterDescriptorKeepsLegacyRecords(t *testing.T) {
	runOnUpgradedDatabase(t, func(c *cluster, export string) {
		objects := c.restoreExport(export, true).readAllObjects()
		delete(objects, "descriptor-created")
		restored := newClusterFrom(c.t, objects)
		restored.operator = restored.openInstance()
		restored.operator.commitTransaction(deleteRange("b", "c"))
		restored.requireNoSecondCommit("b/", "flushed")
	})
}
