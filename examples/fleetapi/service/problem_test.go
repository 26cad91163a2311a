package service_test

import (
	"net/http"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
)

func TestCursorOfErasedSnapshotIsGone(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.publishConfig(http.StatusCreated, "first")
		cursor := f.expectStatus(http.StatusOK, f.acme, "GET /v1/orgs/acme/audit?limit=1", "").Cursor
		requireNoError(t, orgGroup.EraseParent(t.Context(), f.instances[0].DB, "acme", jobtest.WithNewID()))
		f.recreateAcme()
		f.expectStatus(http.StatusGone, f.acme, "GET /v1/orgs/acme/audit?cursor="+cursor, "")
		f.expectStatus(http.StatusOK, f.acme, "GET /v1/orgs/acme/audit", "")
	})
}
