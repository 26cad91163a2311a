package removal_test

import (
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/table"
)

func (d *database) requireReplay(email string, first ledger.Commit) {
	d.t.Helper()
	if replay := d.inviteMember("acme", 9, email); !replay.IsReplay || replay.Timestamp != first.Timestamp || replay.TransactionID != first.TransactionID {
		d.t.Errorf("key=%q replay=%+v, expected a replay of %+v", email, replay, first)
	}
}

// The second idempotency key sorts between the first and the origin of that.
func TestReplayReturnsFirstCommitAfterMovesAndRestores(t *testing.T) {
	runInDatabase(t, func(_ *testing.T, d *database) {
		first, second := d.inviteMember("acme", 1, "ada"), d.inviteMember("acme", 2, "ada\x00")
		for _, isMove := range []bool{false, false, true, true, false} {
			if isMove {
				export := d.exportParent("acme", table.ExportOptions{})
				d = d.createOtherDatabase()
				d.expectReport(7, 0, 0)(d.importParent("acme", export, table.ImportOptions{}))
			} else {
				// DeleteParent of commit fa7faaa also deleted the idempotency records.
				deletion := d.commitWrites(func(tx *ledger.Tx) {
					engine.UnwrapHandle(tx).GetTransaction().DeleteRange(head.DeletedRange{Keys: keyrange.Range{Start: keyrange.TableNamespace + "g", End: keyrange.TableNamespace + "y"}})
				})
				d.expectReport(5, 0, 0)(d.restoreParent("acme", ledger.Commit{Timestamp: deletion.Timestamp - 1}, table.RestoreOptions{}))
			}
			d.requireReplay("ada", first)
			d.requireReplay("ada\x00", second)
		}
		d.requireError(d.db.EraseIdempotencyRecord(d.t.Context(), ledger.WithIdempotencyKey("ada"), orgs.WithIdempotencyParent("acme"), jobtest.WithNewID()), nil)
		d.requireReplay("ada", d.inviteMember("acme", 1, "ada"))
	})
}
