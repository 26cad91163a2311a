package removal_test

import (
	"fmt"
	"testing"

	"github.com/nuvola-fleet/ledger/table"
)

// A client has written the key of the only change, so the job has nothing to revert.
func TestCancellationOfImportWithoutWritesKeepsCommitOfClient(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		export, key := d.exportProfiles(1), memberKey{"acme", 0}
		d.putMember(key, member{Email: "earlier"})
		_, err := d.importParent("acme", export, table.ImportOptions{JobID: "stalled", Overwrite: true, Tables: declareInterruptedMembers("old0", func() {
			d.putMember(key, member{Email: "concurrent"})
		})})
		d.requireError(err, table.ErrParentChanged)
		d.cancelStalledJob(0)
		d.requireError(getError(membersByEmail.LoadRecord(t.Context(), d.db, "concurrent")), nil)
	})
}

func TestImportIsCanceledAfterClientHasWrittenRemainingKeys(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		export, clientCount := d.exportProfiles(profileCount), 0
		d.putMember(memberKey{"acme", 0}, member{Email: "earlier"})
		writeRemainingKeys := func() {
			for id := d.countMembers(d.db); id < profileCount; id++ {
				d.putMember(memberKey{"acme", id}, member{Email: fmt.Sprint("client", id)})
				clientCount++
			}
		}
		_, err := d.importParent("acme", export, table.ImportOptions{JobID: "stalled", Overwrite: true, Tables: declareInterruptedMembers("changed30", writeRemainingKeys)})
		d.requireError(err, table.ErrParentChanged)
		d.cancelStalledJob(0)
		d.requireError(getError(membersByEmail.LoadRecord(t.Context(), d.db, "earlier")), nil)
		d.requireIntact(1 + clientCount)
	}, withSmallBatches)
}
