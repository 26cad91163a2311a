package removal_test

import (
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
)

func TestCommitOutranksFinalFailureInImportOfParent(t *testing.T) {
	runInDatabase(t, func(t *testing.T, committed *database) {
		first, failed := committed.inviteMember("acme", 1, "ada"), committed.createOtherDatabase()
		failed.inviteMember("acme", 2, "bob")
		_, err := failed.db.RunTransaction(t.Context(), func(*ledger.Tx) error { return ledger.ErrNotFound }, ledger.WithIdempotencyKey("ada"), orgs.WithIdempotencyParent("acme"))
		failed.requireError(err, ledger.ErrNotFound)
		for destination, export := range map[*database]string{failed: committed.exportParent("acme", table.ExportOptions{}), committed: failed.exportParent("acme", table.ExportOptions{})} {
			_, err := destination.importParent("acme", export, table.ImportOptions{Overwrite: true})
			destination.requireError(err, nil)
			destination.requireReplay("ada", first)
		}
	})
}
