package table_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
)

// measureFastestRead returns the lowest duration of several pairs of reads of an absent record of a table without a write, per read.
func measureFastestRead(t *testing.T, db *ledger.DB) time.Duration {
	overrides, minDuration := table.NewTable[string, string]("overrides"), time.Hour
	for range 100 {
		startedAt := time.Now()
		requireError(t, getError(overrides.LoadRecord(t.Context(), db, "acme")), ledger.ErrNotFound)
		requireError(t, db.RunReadTransaction(t.Context(), func(tx *ledger.ReadTx) error { return getError(overrides.GetRecord(tx, "acme")) }), ledger.ErrNotFound)
		minDuration = min(minDuration, time.Since(startedAt)/2)
		time.Sleep(10 * time.Millisecond)
	}
	t.Logf("minDuration=%v", minDuration)
	return minDuration
}

func TestReadOfUnwrittenTableUsesLeaseAndChecksKeyType(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peers := ledgertest.NewDatabase(t).OpenPeers(3, ledger.WithReadLeases(time.Second))
		for _, peer := range peers {
			peer.SetProfile(fixedLatency)
		}
		time.Sleep(10 * time.Second)
		if duration := measureFastestRead(t, peers[0].DB); duration > roundTrip/10 {
			t.Errorf("duration=%v, expected far less than a store request of %v", duration, roundTrip)
		}
		requireResult(commitWrites(t, peers[1].DB, func(tx *ledger.Tx) { table.NewTable[int, string]("overrides").InsertRecord(tx, 1, "") }))(t)
		requireError(t, getError(table.NewTable[string, string]("overrides").LoadRecord(t.Context(), peers[0].DB, "acme")), table.ErrSchemaMismatch)
	})
}

func TestReadOfUnwrittenTableTakesOneRoundTrip(t *testing.T) {
	expectation := knownbug.ExpectFailure(t, "unwritten-table-slows-reads")
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		if duration := measureFastestRead(t, d.openInstance(fixedLatency).DB); duration > roundTrip {
			expectation.Errorf("duration=%v, expected %v", duration, roundTrip)
		}
	})
}

// A turn on a hot record is such a repeated run.
func TestRepeatedRunOnUnwrittenTableLoadsNoCatalog(t *testing.T) {
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		db, other, overrides := d.openInstance(fixedLatency).DB, d.openDatabase(), table.NewTable[string, string]("overrides")
		var proofDurations []time.Duration
		requireResult(db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
			if _, err := tx.GetEntries("billing"); err != nil {
				return err
			}
			if _, err := engine.UnwrapHandle(tx).GetRun().Source.GetEntries(t.Context(), overrides.GetInternalKey("acme")); err != nil {
				return err
			}
			startedAt := time.Now()
			_, err := overrides.GetRecords(tx, "acme")
			if proofDurations = append(proofDurations, time.Since(startedAt)); len(proofDurations) == 1 {
				requireResult(commitWrites(t, other, func(tx *ledger.Tx) { tx.PutValue("billing", nil) }))(t)
			}
			tx.PutValue("billing", nil)
			return err
		}))(t)
		if len(proofDurations) < 2 || proofDurations[0] == 0 || proofDurations[1] != 0 {
			t.Errorf("proofDurations=%v, expected a load of the catalog in the first run, and none in the second", proofDurations)
		}
		requireResult(commitWrites(t, other, func(tx *ledger.Tx) { table.NewTable[int, string]("overrides").InsertRecord(tx, 1, "") }))(t)
		requireError(t, getError(db.RunTransaction(t.Context(), func(tx *ledger.Tx) error { return getError(overrides.GetRecords(tx, "acme")) })), table.ErrSchemaMismatch)
	})
}

// The other commit registers the table with another key type and writes billing, so no run may return with only the second change.
func TestRunOnUnwrittenTableDetectsRegistrationWithOtherKeyType(t *testing.T) {
	for _, kind := range []string{"repeated", "write", "error", "no_write", "read_transaction"} {
		t.Run(kind, func(t *testing.T) {
			runDeployment(t, 1, func(t *testing.T, d deployment) {
				db, other, suspensions := d.openDatabase(), d.openDatabase(), table.NewTable[string, string]("suspensions")
				suspendAccount := sync.OnceFunc(func() {
					requireResult(commitWrites(t, other, func(tx *ledger.Tx) {
						table.NewTable[int, string]("suspensions").InsertRecord(tx, 1, "")
						tx.PutValue("billing", []byte("suspended"))
					}))(t)
				})
				// The first load of the catalog would also fetch the head of billing.
				requireError(t, getError(suspensions.LoadRecord(t.Context(), db, "acme")), ledger.ErrNotFound)
				readBoth := func(tx ledger.Reader) error {
					if _, err := suspensions.GetRecords(tx, "acme"); err != nil {
						return err
					}
					if kind != "repeated" {
						suspendAccount()
					}
					_, err := tx.GetEntries("billing")
					suspendAccount()
					return err
				}
				var err error
				if kind == "read_transaction" {
					err = db.RunReadTransaction(t.Context(), func(tx *ledger.ReadTx) error { return readBoth(tx) })
				} else {
					_, err = db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
						if err := readBoth(tx); err != nil || kind == "no_write" {
							return err
						}
						if kind == "error" {
							return ledger.ErrNotFound
						}
						tx.PutValue("billing", nil)
						return nil
					})
				}
				requireError(t, err, table.ErrSchemaMismatch)
			})
		})
	}
}

func TestFirstWriteAfterReadOfUnwrittenTableRunsOnce(t *testing.T) {
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		overrides, runCount := table.NewTable[string, string]("overrides"), 0
		requireResult(d.openDatabase().RunTransaction(t.Context(), func(tx *ledger.Tx) error {
			runCount++
			_, err := overrides.GetRecords(tx, "acme")
			overrides.PutRecord(tx, "acme", "")
			return err
		}))(t)
		if runCount != 1 {
			t.Errorf("runCount=%d, expected 1", runCount)
		}
	})
}
