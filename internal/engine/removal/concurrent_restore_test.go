package removal_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/table"
)

func TestErasureReportsValueThatRestoreHasCopied(t *testing.T) {
	for _, name := range []string{"EraseRecord", "EraseParent"} {
		t.Run(name, func(t *testing.T) {
			for delay := time.Duration(0); delay < 2*time.Second && !t.Failed(); delay += 100 * time.Millisecond {
				runInDatabase(t, func(t *testing.T, d *database) {
					target, call, result := d.putMember(stalledMember, member{Email: "secret@test"}), recordRemovals[name], make(chan error, 1)
					go func() { result <- call(t.Context(), d.db) }()
					time.Sleep(delay)
					// The erasure may refuse the restore in several ways.
					_, _ = orgs.RestoreParent(t.Context(), d.OpenInstance().DB, "acme", target.Timestamp, table.RestoreOptions{})
					d.repeatRefusedRemoval(<-result, call)
					d.requireSecretCount(0)
				})
			}
		})
	}
}

func (d *database) repeatRefusedRemoval(err error, call removalCall) {
	d.t.Helper()
	if errors.Is(err, ledger.ErrConcurrentWrite) {
		err = call(d.t.Context(), d.db)
	}
	d.requireError(err, nil)
}

func TestDeletionReportsRecordsOfSupersededImport(t *testing.T) {
	for delay := time.Duration(0); delay < 2*time.Second && !t.Failed(); delay += 100 * time.Millisecond {
		runForEachParentOperation(t, func(d *database, operation parentOperation, _ string) {
			call, result := recordRemovals["DeleteParent"], make(chan error, 1)
			go func() { result <- operation(d.db, nil) }()
			time.Sleep(delay)
			deletionErr := call(d.t.Context(), d.OpenInstance().DB)
			if err := <-result; err != nil {
				d.requireError(err, table.ErrParentChanged)
				d.repeatRefusedRemoval(deletionErr, call)
				d.requireIntact(0)
			}
		})
	}
}

// startAndKillAfterPurge runs call on a new instance, and cuts that off for good once no object holds a secret.
func (d *database) startAndKillAfterPurge(call removalCall) {
	killed, result := d.openInstance(), make(chan error, 1)
	go func() { result <- call(d.t.Context(), killed.DB) }()
	for len(d.searchStore().ObjectNames) > 0 {
		time.Sleep(20 * time.Millisecond)
	}
	if killed.DisconnectStore(); len(result) > 0 {
		d.t.Errorf("err=%v, expected the erasure to be unfinished", <-result)
	}
}

// The restore has read the value before the purge, and commits it during the repetition, which can no longer read it.
func TestRepeatedErasureReportsCopyOfPurgedValue(t *testing.T) {
	call := recordRemovals["EraseRecord"]
	for delay := time.Duration(0); delay < 2*time.Second && !t.Failed(); delay += 200 * time.Millisecond {
		runInDatabase(t, func(t *testing.T, d *database) {
			target, result := d.putMember(stalledMember, member{Email: "secret@test"}), make(chan error, 1)
			d.commitWrites(func(tx *ledger.Tx) { members.DeleteRecord(tx, stalledMember) })
			tables := declareInterruptedMembers("secret@test", func() {
				d.startAndKillAfterPurge(call)
				go func() { result <- call(t.Context(), d.db) }()
				time.Sleep(delay)
			})
			// The erasure may refuse the restore in several ways.
			_, _ = orgs.RestoreParent(t.Context(), d.db, "acme", target.Timestamp, table.RestoreOptions{Tables: tables})
			d.repeatRefusedRemoval(<-result, call)
			d.requireSecretCount(0)
		})
	}
}

// The copy is an ordinary commit, as that of a restore by an earlier release, which takes no claim.
func TestRepeatedErasureReportsUnclaimedCopyOfPurgedValue(t *testing.T) {
	for _, name := range []string{"EraseRecord", "Table.EraseHistory", "EraseParent"} {
		t.Run(name, func(t *testing.T) {
			runInDatabase(t, func(t *testing.T, d *database) {
				call, result := recordRemovals[name], make(chan error, 1)
				d.putMember(stalledMember, member{Email: "earlier"})
				d.putMember(stalledMember, member{Email: "secret@test"})
				d.requireError(members.EraseHistory(t.Context(), d.db, stalledMember), nil) // Its fence does not cover the retained value.
				d.putMember(stalledMember, member{Email: "replacement"})
				d.startAndKillAfterPurge(call)
				go func() { result <- call(t.Context(), d.db) }()
				time.Sleep(2 * time.Second)
				d.putMember(stalledMember, member{Email: "secret@test"})
				d.requireError(<-result, ledger.ErrConcurrentWrite)
				d.putMember(stalledMember, member{Email: "replacement"})
				d.requireError(call(t.Context(), d.db), nil)
				d.requireSecretCount(0)
			})
		})
	}
}

// The fence of the first erasure has stopped every restore of the purged value, so the write is no copy.
func TestErasureOfHistoryAcceptsWriteAfterFinishedErasure(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.putMember(stalledMember, member{Email: "secret@test"})
		d.putMember(stalledMember, member{Email: "replacement"})
		for _, email := range []string{"second", "third", "fourth"} {
			result := make(chan error, 1)
			go func() { result <- members.EraseHistory(t.Context(), d.db, stalledMember) }()
			time.Sleep(time.Second)
			d.putMember(stalledMember, member{Email: email})
			d.requireError(<-result, nil)
		}
	})
}

// The restore commits between the start of the first call and its crash, so its copy is current at the start of the repetition.
func TestRepeatedErasureOfHistoryReportsCurrentCopy(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		bug, call := knownbug.ExpectFailure(t, "restore-during-erasure"), recordRemovals["Table.EraseHistory"]
		target := d.putMember(stalledMember, member{Email: "secret@test"})
		d.putMember(stalledMember, member{Email: "replacement"})
		d.startAndDisconnect(func(db *ledger.DB, _ []table.Declaration) error { return call(t.Context(), db) }, nil, func() { time.Sleep(400 * time.Millisecond) })
		d.expectReport(1, 0, 0)(d.restoreParent("acme", target, table.RestoreOptions{}))
		if err := call(t.Context(), d.db); err != nil {
			d.requireError(err, ledger.ErrConcurrentWrite)
		} else if found := d.searchStore().ObjectNames; len(found) > 0 {
			bug.Errorf("secrets=%v, expected none after a successful erasure", found)
		}
	})
}

func TestErasureOfEventsReportsEventThatRestoreHasCopied(t *testing.T) {
	refusalCount := 0
	for delay := time.Duration(0); delay < 2*time.Second && !t.Failed(); delay += 100 * time.Millisecond {
		runInDatabase(t, func(t *testing.T, d *database) {
			target, result := d.commitWrites(func(tx *ledger.Tx) { events.AppendRecord(tx, "acme", "secret@test") }), make(chan error, 1)
			appended, err := events.LoadRange(t.Context(), d.db, table.Query{})
			d.requireError(err, nil)
			call := func(ctx context.Context, db *ledger.DB) error {
				return events.EraseEvents(ctx, db, appended[0].Position)
			}
			go func() { result <- call(t.Context(), d.db) }()
			time.Sleep(delay)
			// The erasure may refuse the restore in several ways.
			_, _ = orgs.RestoreParent(t.Context(), d.OpenInstance().DB, "acme", target.Timestamp, table.RestoreOptions{})
			if err = <-result; errors.Is(err, ledger.ErrConcurrentWrite) {
				refusalCount++
			}
			d.repeatRefusedRemoval(err, call)
			d.requireSecretCount(0)
		})
	}
	if refusalCount == 0 {
		t.Error("refusalCount=0, expected a restore that commits during the erasure")
	}
}

func TestErasureOfHistoryReportsValueThatRestoreHasCopied(t *testing.T) {
	for delay := time.Duration(0); delay < 2*time.Second && !t.Failed(); delay += 100 * time.Millisecond {
		runInDatabase(t, func(t *testing.T, d *database) {
			target, result := d.putMember(stalledMember, member{Email: "secret@test"}), make(chan error, 1)
			d.putMember(stalledMember, member{Email: "replacement"})
			go func() { result <- members.EraseHistory(t.Context(), d.db, stalledMember) }()
			time.Sleep(200*time.Millisecond + delay) // The restore follows the first read of the erasure.
			// The erasure may refuse the restore in several ways.
			_, _ = orgs.RestoreParent(t.Context(), d.OpenInstance().DB, "acme", target.Timestamp, table.RestoreOptions{})
			if err := <-result; !errors.Is(err, ledger.ErrConcurrentWrite) {
				d.requireError(err, nil)
				d.requireSecretCount(0)
			}
		})
	}
}

// The writer stores the retained value again, which an erased version has had too.
func TestErasureOfHistoryAcceptsWritesOfRetainedValue(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		for _, email := range []string{"kept", "secret@test", "kept"} {
			d.putMember(stalledMember, member{Email: email})
		}
		result := make(chan error, 1)
		go func() { result <- members.EraseHistory(t.Context(), d.db, stalledMember) }()
		time.Sleep(time.Second)
		d.putMember(stalledMember, member{Email: "other"})
		d.putMember(stalledMember, member{Email: "kept"})
		d.requireError(<-result, nil)
		d.requireSecretCount(0)
	})
}

func TestErasureOfIdempotencyRecordReportsCopyOfRestore(t *testing.T) {
	call := func(ctx context.Context, db *ledger.DB) error {
		return db.EraseIdempotencyRecord(ctx, ledger.WithIdempotencyKey("ada"), orgs.WithIdempotencyParent("acme"))
	}
	for delay := time.Duration(0); delay < 2*time.Second && !t.Failed(); delay += 100 * time.Millisecond {
		runInDatabase(t, func(t *testing.T, d *database) {
			target, result := d.inviteMember("acme", 1, "ada"), make(chan error, 1)
			go func() { result <- call(t.Context(), d.db) }()
			time.Sleep(delay)
			// The erasure may refuse the restore in several ways.
			_, _ = orgs.RestoreParent(t.Context(), d.OpenInstance().DB, "acme", target.Timestamp, table.RestoreOptions{})
			d.repeatRefusedRemoval(<-result, call)
			if d.inviteMember("acme", 1, "ada").IsReplay {
				t.Errorf("delay=%v: IsReplay=true, expected a new commit after the erasure", delay)
			}
		})
	}
}
