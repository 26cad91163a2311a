package removal_test

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/table"
)

// startWithClockAhead starts call on an instance that is cut off from the store, and whose clock is ahead by offset.
func (d *database) startWithClockAhead(offset time.Duration, call func(*ledger.DB) error) (resume func() error) {
	stalled, result := d.openInstance(), make(chan error, 1)
	stalled.SetClockOffset(offset)
	stalled.DisconnectStore()
	go func() { result <- call(stalled.DB) }()
	time.Sleep(time.Second)
	return func() error {
		stalled.ReconnectStore()
		return <-result
	}
}

// stallCallsWithClockAhead fails for each kind of call that destroys a commit after its repetition.
func (d *database) stallCallsWithClockAhead(offset time.Duration) {
	ctx, target := d.t.Context(), d.putMember(stalledMember, member{Email: "target"})
	export := d.exportParent("acme", table.ExportOptions{})
	for _, test := range []struct {
		name string
		call func(*ledger.DB) error
	}{
		{"RestoreParent", func(db *ledger.DB) error {
			_, err := orgs.RestoreParent(ctx, db, "acme", target.Timestamp, table.RestoreOptions{JobID: "restore"})
			return err
		}},
		{"ImportParent", func(db *ledger.DB) error {
			_, err := orgs.ImportParent(ctx, db, "acme", strings.NewReader(export), table.ImportOptions{JobID: "import", Overwrite: true})
			return err
		}},
		{"DeleteParent", func(db *ledger.DB) error { return orgs.DeleteParent(ctx, db, "acme", withStalledJobID) }},
	} {
		d.putMember(stalledMember, member{Email: "earlier"})
		resume := d.startWithClockAhead(offset, test.call)
		d.requireError(test.call(d.db), nil)
		d.putMember(stalledMember, member{Email: "later"})
		callErr := resume()
		record, err := members.LoadRecord(ctx, d.db, stalledMember)
		if !errors.Is(err, ledger.ErrNotFound) {
			d.requireError(err, nil)
		}
		if record.Value.Email == "later" {
			d.requireError(callErr, nil)
		} else {
			d.t.Errorf("%s: email=%q err=%v, expected the later commit", test.name, record.Value.Email, callErr)
		}
		offset *= 2 // The heads may have taken the time of that instance.
	}
}

func TestStalledFirstReadOnFastClockKeepsLaterCommit(t *testing.T) {
	for _, offset := range []time.Duration{1900 * time.Millisecond, time.Minute} {
		runInDatabase(t, func(_ *testing.T, d *database) { d.stallCallsWithClockAhead(offset) })
	}
}

func TestStalledFirstReadKeepsLaterCommitWithoutStoreTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &database{Database: ledgertest.NewDatabase(t), t: t}
		d.db = d.openInstance().DB
		d.stallCallsWithClockAhead(time.Minute)
	})
}

func TestDeletionKeepsCommitAfterImmediateRepetition(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		result := make(chan error, 1)
		d.db = d.OpenInstance().DB // It has no latency.
		d.putMember(stalledMember, member{Email: "earlier"})
		stalled, connection := d.openScriptedInstance()
		rule := connection.SuspendRequests(scenario.MatchAll)
		go func() { result <- orgs.DeleteParent(t.Context(), stalled, "acme", withStalledJobID) }()
		<-rule.GetMatched()
		d.requireError(orgs.DeleteParent(t.Context(), d.db, "acme", withStalledJobID), nil)
		d.putMember(stalledMember, member{Email: "later"})
		rule.ReleaseRequests()
		deletionErr := <-result
		if _, err := members.LoadRecord(t.Context(), d.db, stalledMember); errors.Is(err, ledger.ErrNotFound) {
			t.Errorf("err=%v deletionErr=%v, expected the later record", err, deletionErr)
		} else {
			d.requireError(err, nil)
		}
	})
}

// The repetition finds nothing to change.
func TestStalledRestoreReplaysRepetitionWithoutChanges(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		target := d.putMember(stalledMember, member{Email: "target"})
		restoreParent := func(db *ledger.DB) error {
			_, err := orgs.RestoreParent(t.Context(), db, "acme", target.Timestamp, table.RestoreOptions{JobID: "stalled"})
			return err
		}
		resume := d.startWithClockAhead(0, restoreParent)
		d.requireError(restoreParent(d.db), nil)
		d.putKeyAndMember("later")
		err := resume()
		d.requireLastVersions("later")
		d.requireError(err, nil)
	})
}

func TestErasureOfEmptyParentSupersedesImportDuringItsCheck(t *testing.T) {
	runInDatabase(t, func(t *testing.T, source *database) {
		source.putMember(lastProfileKey, member{Email: lastOldEmail})
		d := source.createOtherDatabase()
		d.putMember(memberKey{"globex", 1}, member{Email: "other"})
		_, err := d.importParent("acme", source.exportParent("acme", table.ExportOptions{}), table.ImportOptions{
			Tables: declareMembersWithInterruptedCheck(func() { d.requireError(orgs.EraseParent(t.Context(), d.db, "acme", withStalledJobID), nil) }),
		})
		d.requireIntact(1)
		d.requireError(err, table.ErrParentChanged)
	})
}

func TestReadOnlyDatabaseRefusesErasureOfDeletedValues(t *testing.T) {
	for _, calls := range []map[string]removalCall{keyRemovals, recordRemovals} {
		for name, call := range calls {
			t.Run(name, func(t *testing.T) {
				runInDatabase(t, func(t *testing.T, d *database) {
					d.putKeyAndMember("earlier")
					d.commitWrites(func(tx *ledger.Tx) {
						tx.DeleteValue(stalledKey)
						members.DeleteRecord(tx, stalledMember)
					})
					d.requireError(admin.SetReadOnly(t.Context(), d.openInstance().DB, true), nil)
					d.requireError(call(t.Context(), d.db), ledger.ErrReadOnly)
					d.requireLastVersions("", "earlier")
				})
			})
		}
	}
}

func TestStalledDeletionOnSlowInstanceKeepsLaterCommit(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.putKeyAndMember("earlier")
		slow, result := d.OpenInstance(), make(chan error, 1)
		slow.SetProfile(faultstore.Profile{MinLatency: time.Second, MaxLatency: time.Second})
		for range 100 { // The instance measures its round trip.
			_, err := members.LoadRecord(t.Context(), slow.DB, stalledMember)
			d.requireError(err, nil)
		}
		slow.DisconnectStore()
		go func() { result <- orgs.DeleteParent(t.Context(), slow.DB, "acme", withStalledJobID) }()
		d.requireError(orgs.DeleteParent(t.Context(), d.db, "acme", withStalledJobID), nil)
		d.putKeyAndMember("later")
		slow.ReconnectStore()
		err := <-result
		d.requireLastVersions("later")
		d.requireError(err, nil)
	})
}

// The clocks of both instances agree, and the store's is behind them.
func TestSlowDeletionFollowsEarlierCommitBesideSlowStoreClock(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		const offset = 1500 * time.Millisecond
		writer := d.openInstance()
		writer.SetClockOffset(offset)
		d.db = writer.DB
		d.putMember(stalledMember, member{Email: "earlier"})
		err := d.startWithClockAhead(offset, func(db *ledger.DB) error { return orgs.DeleteParent(t.Context(), db, "acme", withStalledJobID) })()
		d.requireError(err, nil)
		d.requireIntact(0)
	})
}

// No time passes between the repetition and the stalled call, so the later commit precedes that call's clock.
func TestDeletionWithClockAheadKeepsCommitAfterUndelayedRepetition(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.db = d.OpenInstance().DB // It has no latency.
		d.putMember(stalledMember, member{Email: "earlier"})
		stalled := d.OpenInstance()
		stalled.SetClockOffset(200 * time.Millisecond)
		d.requireError(orgs.DeleteParent(t.Context(), d.db, "acme", withStalledJobID), nil)
		d.requireError(getError(members.LoadRecord(t.Context(), d.db, stalledMember)), ledger.ErrNotFound)
		d.putMember(stalledMember, member{Email: "later"})
		d.requireError(orgs.DeleteParent(t.Context(), stalled.DB, "acme", withStalledJobID), nil)
		d.requireError(getError(membersByEmail.LoadRecord(t.Context(), d.db, "later")), nil)
	})
}
