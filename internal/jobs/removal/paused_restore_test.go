package removal_test

import (
	"errors"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/table"
)

// The index function runs the erasure on the restore's own instance, in each of its calls in turn.
// The commit is then planned on the heads after the erasure, so no watermark refuses it.
func TestRestoreWritesNoValueErasedDuringItsClosure(t *testing.T) {
	ada := memberKey{"acme", 1}
	for erasingCall, hasErased := 1, true; hasErased; erasingCall++ {
		runInDatabase(t, func(t *testing.T, d *database) {
			declareMembers := func(onCall func()) *table.Table[memberKey, string] {
				names := table.NewTable[memberKey, string]("names", table.InGroup(orgs))
				table.NewIndex(names, "name", func(_ memberKey, name string) string {
					onCall()
					return name
				})
				return names
			}
			names, callCount := declareMembers(func() {}), 0
			before := d.commitWrites(func(tx *ledger.Tx) { names.PutRecord(tx, ada, "secret") })
			d.commitWrites(func(tx *ledger.Tx) { names.DeleteRecord(tx, ada) })
			erasing := declareMembers(func() {
				if callCount++; callCount == erasingCall {
					d.requireError(names.EraseHistory(t.Context(), d.db, ada, jobtest.WithNewID()), nil)
				}
			})
			_, restoreErr := orgs.RestoreParent(t.Context(), d.db, "acme", before.Timestamp, table.RestoreOptions{JobID: jobtest.NewID(), Tables: []table.Declaration{erasing}})
			_, err := names.LoadRecord(t.Context(), d.db, ada)
			if hasErased = callCount >= erasingCall; errors.Is(err, ledger.ErrNotFound) != hasErased {
				t.Errorf("erasingCall=%d hasErased=%t: restoreErr=%v err=%v, expected ErrNotFound only after the erasure", erasingCall, hasErased, restoreErr, err)
			}
		})
	}
}
