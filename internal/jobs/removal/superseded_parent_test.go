package removal_test

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/table"
)

func TestDeleteParentSupersedesPausedParentOperation(t *testing.T) {
	runForEachParentOperation(t, func(d *database, operation parentOperation, _ string) {
		resume, _ := d.startAndPauseAtLastBatch(operation, func() {}, 0)
		d.requireError(orgs.DeleteParent(d.t.Context(), d.db, "acme", jobtest.WithNewID()), nil)
		err := resume()
		d.requireIntact(0)
		d.requireError(err, table.ErrParentChanged)
	})
}

// For the import without Overwrite, the deletion finds no record.
func TestDeleteParentSupersedesParentOperationDuringItsCheck(t *testing.T) {
	runForEachParentOperation(t, func(d *database, operation parentOperation, _ string) {
		err := operation(d.openInstance().DB, declareMembersWithInterruptedCheck(func() { d.requireError(orgs.DeleteParent(d.t.Context(), d.db, "acme", jobtest.WithNewID()), nil) }))
		d.requireIntact(0)
		d.requireError(err, table.ErrParentChanged)
	})
}

func TestParentOperationWithStalledFirstReadKeepsLaterCommits(t *testing.T) {
	runForEachParentOperation(t, func(d *database, operation parentOperation, _ string) {
		stalled, result := d.openInstance(), make(chan error, 1)
		stalled.DisconnectStore()
		go func() { result <- operation(stalled.DB, nil) }()
		time.Sleep(time.Second)
		d.requireError(operation(d.db, nil), nil)
		d.putMember(lastProfileKey, member{Email: "changed"})
		expected := d.exportParent("acme", table.ExportOptions{})
		stalled.ReconnectStore()
		err := <-result
		d.requireParent("acme", expected)
		d.requireError(err, nil)
	})
}
