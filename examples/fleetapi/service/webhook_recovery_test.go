package service_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/table"
)

func TestWebhookKeepsIDOfRestoredEvent(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		r, db := newReceiver(), f.instances[0].DB
		defer f.startWebhook(0, r)()
		r.requireSlugs(t)
		before := db.GetTimestamp()
		time.Sleep(time.Second)
		f.publishConfig(http.StatusCreated, "first")
		r.requireSlugs(t, "first")
		for _, timestamp := range []ledger.Timestamp{before, db.GetTimestamp()} {
			_, err := orgGroup.RestoreParent(t.Context(), db, "acme", timestamp, table.RestoreOptions{JobID: jobtest.NewID()})
			requireNoError(t, err)
		}
		r.requireSlugs(t, "first") // The receiver refuses another ID.
	})
}

func TestWebhookPassesBacklogUnderRateLimit(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		r := newReceiver()
		var acceptedAt time.Time
		defer f.startWebhook(0, interruptingTransport{r, func() {
			if r.status.Store(http.StatusTooManyRequests); time.Since(acceptedAt) >= time.Second {
				acceptedAt = time.Now()
				r.status.Store(http.StatusNoContent)
			}
		}})()
		r.requireSlugs(t)
		slugs := make([]string, 1200)
		auditLog := table.NewLog[string, map[string]string]("audit", table.InGroup(orgGroup))
		_, err := f.instances[0].RunTransaction(t.Context(), func(tx *ledger.Tx) error {
			for index := range slugs {
				slugs[index] = fmt.Sprint(index)
				auditLog.AppendRecord(tx, "acme", map[string]string{"slug": slugs[index]})
			}
			return nil
		})
		requireNoError(t, err)
		r.requireSlugs(t, slugs...)
	})
}

func TestWebhookContinuesAfterErasureOfAnotherOrg(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		r := newReceiver()
		stopWebhook := f.startWebhook(0, r)
		r.requireSlugs(t)
		stopWebhook()
		f.expectStatus(http.StatusCreated, f.globex, "POST /v1/orgs/globex/usage", `{"units":1}`)
		f.publishConfig(http.StatusCreated, "first")
		requireNoError(t, orgGroup.EraseParent(t.Context(), f.instances[0].DB, "globex", jobtest.WithNewID()))
		defer f.startWebhook(0, r)()
		r.requireSlugs(t, "first")
	})
}

func TestNewWebhookKeepsItsStartIfFirstCursorIsNotSaved(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		r := newReceiver()
		f.services = f.services[1:]
		requireNoError(t, admin.SetReadOnly(t.Context(), f.instances[1].DB, true))
		defer f.startWebhook(0, r)()
		r.requireSlugs(t)
		f.instances[0].DisconnectStore()
		requireNoError(t, admin.SetReadOnly(t.Context(), f.instances[1].DB, false))
		f.publishConfig(http.StatusCreated, "first")
		time.Sleep(2 * time.Minute)
		f.instances[0].ReconnectStore()
		r.requireSlugs(t, "first")
	})
}
