package removal_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/table"
)

// restoreThrough restores acme to target on the instance db.
func (d *database) restoreThrough(db *ledger.DB, target ledger.Commit, tables []table.Declaration) error {
	_, err := orgs.RestoreParent(d.t.Context(), db, "acme", target.Timestamp, table.RestoreOptions{JobID: jobtest.NewID(), Tables: tables})
	return err
}

func TestConcurrentRestoreCopiesNoErasedValue(t *testing.T) {
	for _, name := range []string{"EraseRecord", "EraseParent"} {
		t.Run(name, func(t *testing.T) {
			for delay := time.Duration(0); delay < 2*time.Second && !t.Failed(); delay += 100 * time.Millisecond {
				runInDatabase(t, func(t *testing.T, d *database) {
					target, call, result := d.putMember(stalledMember, member{Email: "secret@test"}), recordRemovals[name], make(chan error, 1)
					go func() { result <- call(t.Context(), d.db) }()
					time.Sleep(delay)
					// The erasure may refuse the restore in several ways.
					_ = d.restoreThrough(d.OpenInstance().DB, target, nil)
					d.requireError(<-result, nil)
					d.requireSecretCount(0)
				})
			}
		})
	}
}

func TestDeletionCoversRecordsOfSupersededImport(t *testing.T) {
	for delay := time.Duration(0); delay < 2*time.Second && !t.Failed(); delay += 100 * time.Millisecond {
		runForEachParentOperation(t, func(d *database, operation parentOperation, _ string) {
			call, result := recordRemovals["DeleteParent"], make(chan error, 1)
			go func() { result <- operation(d.db, nil) }()
			time.Sleep(delay)
			deletionErr := call(d.t.Context(), d.OpenInstance().DB)
			if err := <-result; err != nil {
				d.requireError(err, table.ErrParentChanged)
				d.requireError(deletionErr, nil)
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
func TestRestoreCopiesNoPurgedValueDuringRepeatedErasure(t *testing.T) {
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
			_ = d.restoreThrough(d.db, target, tables)
			d.requireError(<-result, nil)
			d.requireSecretCount(0)
		})
	}
}

func TestErasureOfHistoryAcceptsWriteAfterFinishedErasure(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.putMember(stalledMember, member{Email: "secret@test"})
		d.putMember(stalledMember, member{Email: "replacement"})
		for _, email := range []string{"second", "third", "fourth"} {
			result := make(chan error, 1)
			go func() { result <- members.EraseHistory(t.Context(), d.db, stalledMember, jobtest.WithNewID()) }()
			time.Sleep(time.Second)
			d.putMember(stalledMember, member{Email: email})
			d.requireError(<-result, nil)
		}
	})
}

// The restore follows the start of the first call, which crashes before it has erased anything.
func TestRepeatedErasureOfHistoryRetainsVersionOfItsStart(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		call, target := recordRemovals["Table.EraseHistory"], d.putMember(stalledMember, member{Email: "secret@test"})
		d.putMember(stalledMember, member{Email: "replacement"})
		d.pauseAfterStart(call)
		d.requireSecretCount(1)
		d.requireError(errors.Join(d.restoreThrough(d.db, target, nil), call(t.Context(), d.db)), nil)
		d.requireSecretCount(0)
		_, err := membersByEmail.LoadRecord(t.Context(), d.db, "replacement")
		d.requireError(err, nil)
	})
}

func TestConcurrentRestoreCopiesNoErasedEvent(t *testing.T) {
	overlapCount := 0
	for delay := time.Duration(0); delay < 2*time.Second && !t.Failed(); delay += 100 * time.Millisecond {
		runInDatabase(t, func(t *testing.T, d *database) {
			target, result := d.commitWrites(func(tx *ledger.Tx) { events.AppendRecord(tx, "acme", "secret@test") }), make(chan error, 1)
			appended, err := events.LoadRange(t.Context(), d.db, table.Query{})
			d.requireError(err, nil)
			call := func(ctx context.Context, db *ledger.DB) error {
				return events.EraseEvents(ctx, db, []table.Position{appended[0].Position}, withStalledJobID)
			}
			go func() { result <- call(t.Context(), d.db) }()
			time.Sleep(delay)
			restorer := d.OpenInstance().DB
			if job, _ := admin.GetJob(t.Context(), restorer, "stalled"); job.State == admin.JobRunning && len(d.searchStore().ObjectNames) > 0 {
				overlapCount++
			}
			// The erasure may refuse the restore in several ways.
			_ = d.restoreThrough(restorer, target, nil)
			d.requireError(<-result, nil)
			d.requireSecretCount(0)
		})
	}
	if overlapCount == 0 {
		t.Error("overlapCount=0, expected a restore between the deletion of the event and its purge")
	}
}

func TestConcurrentRestoreCopiesNoErasedHistory(t *testing.T) {
	for delay := time.Duration(0); delay < 2*time.Second && !t.Failed(); delay += 100 * time.Millisecond {
		runInDatabase(t, func(t *testing.T, d *database) {
			target, result := d.putMember(stalledMember, member{Email: "secret@test"}), make(chan error, 1)
			d.putMember(stalledMember, member{Email: "replacement"})
			go func() { result <- members.EraseHistory(t.Context(), d.db, stalledMember, jobtest.WithNewID()) }()
			d.waitForUnfinishedJob()
			time.Sleep(delay)
			// The erasure may refuse the restore in several ways.
			_ = d.restoreThrough(d.OpenInstance().DB, target, nil)
			d.requireError(<-result, nil)
			d.requireSecretCount(0)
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
		go func() { result <- members.EraseHistory(t.Context(), d.db, stalledMember, jobtest.WithNewID()) }()
		time.Sleep(time.Second)
		d.putMember(stalledMember, member{Email: "other"})
		d.putMember(stalledMember, member{Email: "kept"})
		d.requireError(<-result, nil)
		d.requireSecretCount(0)
	})
}

func TestConcurrentRestoreCopiesNoErasedIdempotencyRecord(t *testing.T) {
	call := func(ctx context.Context, db *ledger.DB) error {
		return db.EraseIdempotencyRecord(ctx, ledger.WithIdempotencyKey("ada"), orgs.WithIdempotencyParent("acme"), jobtest.WithNewID())
	}
	for delay := time.Duration(0); delay < 2*time.Second && !t.Failed(); delay += 100 * time.Millisecond {
		runInDatabase(t, func(t *testing.T, d *database) {
			target, result := d.inviteMember("acme", 1, "ada"), make(chan error, 1)
			go func() { result <- call(t.Context(), d.db) }()
			time.Sleep(delay)
			// The erasure may refuse the restore in several ways.
			_ = d.restoreThrough(d.OpenInstance().DB, target, nil)
			d.requireError(<-result, nil)
			if d.inviteMember("acme", 1, "ada").IsReplay {
				t.Errorf("delay=%v: IsReplay=true, expected a new commit after the erasure", delay)
			}
		})
	}
}
