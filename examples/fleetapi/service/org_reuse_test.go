package service_test

import (
	"net/http"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
)

// A deletion keeps the histories and the idempotency records, which a later org would inherit.
func TestIDOfDeletedOrgIsTakenUntilItsErasure(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		for range 2 { // The second one is a replay.
			f.expectStatus(http.StatusCreated, f.operator, "PUT /v1/orgs/initech", `{"name":"Initech"}`, "Idempotency-Key: create")
		}
		f.publishConfig(http.StatusCreated, "first", "Idempotency-Key: publish")
		requireNoError(t, orgGroup.DeleteParent(t.Context(), f.instances[0].DB, "acme", jobtest.WithNewID()))
		f.expectStatus(http.StatusConflict, f.operator, "PUT /v1/orgs/acme", `{"name":"Another"}`)
		requireNoError(t, orgGroup.EraseParent(t.Context(), f.instances[0].DB, "acme", jobtest.WithNewID()))
		f.recreateAcme()
		if f.publishConfig(http.StatusCreated, "first", "Idempotency-Key: publish").Header().Get("Idempotent-Replayed") != "" {
			t.Error("the new org's publish is a replay of the former org's")
		}
	})
}
