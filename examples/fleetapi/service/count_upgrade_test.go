package service_test

import (
	"net/http"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/examples/fleetapi/service"
	"github.com/nuvola-fleet/ledger/table"
)

// A table that is first written before the finalization of format 3 is recorded without its counts.
func TestBuildIndexesAddsInvitationCount(t *testing.T) {
	type invitationKey struct{ Org, ID string }
	uncounted := table.NewTable[invitationKey, struct{}]("invitations", table.InGroup(table.NewGroup[string]("org")))
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		db := f.instances[0].DB
		_, err := db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
			uncounted.InsertRecord(tx, invitationKey{"acme", "first"}, struct{}{})
			return nil
		})
		requireNoError(t, err)
		f.expectStatus(http.StatusServiceUnavailable, f.acme, "GET "+invitationsPath+"/count", "")
		requireNoError(t, service.BuildIndexes(t.Context(), db, table.BuildOptions{}))
		f.requireInvitationCount(f.acme, invitationsPath, 1)
	})
}
