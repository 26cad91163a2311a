package removal_test

import (
	"errors"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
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
