package service_test

import (
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/examples/fleetapi/service"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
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

// restoreWithoutHistory moves the service to a restored backup, with one instance for each of clockOffsets.
func (f *fixture) restoreWithoutHistory(clockOffsets ...time.Duration) {
	backup, restored := memstore.NewStore(), ledgertest.NewDatabase(f.t)
	_, err := admin.BackUpDatabase(f.t.Context(), f.instances[0].DB, backup, admin.BackupOptions{})
	requireNoError(f.t, err)
	_, err = admin.RestoreDatabase(f.t.Context(), restored.GetStore(), backup, admin.RestoreOptions{JobID: "restore"})
	requireNoError(f.t, err)
	f.instances, f.services = nil, nil
	for _, offset := range clockOffsets {
		instance := restored.OpenInstance()
		instance.SetClockOffset(offset)
		f.instances = append(f.instances, instance)
		f.services = append(f.services, service.NewService(f.t.Context(), instance.DB, newAuthenticator(f.t, "test"), slog.Default()))
	}
}

// The restore has the idempotency records of the deleted org, and no version of its record.
func TestOrgCreatedAfterRestoreReplaysOnlyItsOwnCalls(t *testing.T) {
	const usageRequest, body = "POST /v1/orgs/acme/usage", `{"units":40}`
	for _, clockOffsets := range [][]time.Duration{{0, 0}, {time.Second, -time.Second}, {-time.Second, time.Second}} {
		runWithFixture(t, 1, func(t *testing.T, f *fixture) {
			f.expectStatus(http.StatusCreated, f.acme, usageRequest, body, "Idempotency-Key: former")
			f.expectStatus(http.StatusCreated, f.globex, "POST /v1/orgs/globex/usage", body, "Idempotency-Key: kept")
			requireNoError(t, orgGroup.DeleteParent(t.Context(), f.instances[0].DB, "acme", jobtest.WithNewID()))
			f.restoreWithoutHistory(clockOffsets...)
			f.recreateAcme()
			for range 3 { // The later ones are replays, on both instances.
				f.expectStatus(http.StatusCreated, f.acme, usageRequest, body, "Idempotency-Key: own")
				f.expectStatus(http.StatusUnprocessableEntity, f.acme, usageRequest, body, "Idempotency-Key: former")
				f.expectStatus(http.StatusCreated, f.globex, "POST /v1/orgs/globex/usage", body, "Idempotency-Key: kept")
			}
			// An import gives the org's record a later timestamp than its calls.
			export, db := f.exportAcme(), f.instances[0].DB
			requireNoError(t, orgGroup.EraseParent(t.Context(), db, "acme", jobtest.WithNewID()))
			_, err := orgGroup.ImportParent(t.Context(), db, "acme", strings.NewReader(export), table.ImportOptions{JobID: "import"})
			requireNoError(t, err)
			f.expectStatus(http.StatusCreated, f.acme, usageRequest, body, "Idempotency-Key: own")
			f.expectStatus(http.StatusUnprocessableEntity, f.acme, usageRequest, body, "Idempotency-Key: former")
			for org, token := range map[string]string{"acme": f.acme, "globex": f.globex} {
				if units := f.expectStatus(http.StatusOK, token, "GET /v1/orgs/"+org+"/usage", "").Units; units != 40 {
					t.Errorf("org=%s clockOffsets=%v units=%d, expected 40", org, clockOffsets, units)
				}
			}
		})
	}
}
