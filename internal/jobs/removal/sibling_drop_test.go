package removal_test

import (
	"context"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/table"
)

// The drop stalls at each of its requests, while the drop of another table of its group erases an external value.
func TestDropSucceedsBesideSiblingDrop(t *testing.T) {
	drafts, notes := table.NewTable[string, string]("drafts", table.InGroup(orgs)), table.NewTable[string, string]("notes", table.InGroup(orgs))
	for replyCount, isStalled := 0, true; isStalled && !t.Failed(); replyCount++ {
		runInDatabase(t, func(t *testing.T, d *database) {
			d.commitWrites(func(tx *ledger.Tx) {
				drafts.PutRecord(tx, "acme", "secret1@test"+strings.Repeat(" ", 8<<10))
				notes.PutRecord(tx, "acme", "secret2@test"+strings.Repeat(" ", 8<<10))
			})
			d.requireSecretCount(2)
			resume := d.startStalledCall(func(ctx context.Context, db *ledger.DB) error { return drafts.DropTable(ctx, db, jobtest.WithNewID()) }, replyCount)
			if isStalled = resume != nil; !isStalled {
				return
			}
			d.requireError(notes.DropTable(t.Context(), d.db, jobtest.WithNewID()), nil)
			if err := resume(); err != nil {
				t.Fatalf("replyCount=%d: err=%v, expected nil", replyCount, err)
			}
			d.requireSecretCount(0)
		})
	}
}
