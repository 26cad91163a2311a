package service_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/examples/fleetapi/service"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/table"
)

func (f *fixture) exportAcme() string {
	var export strings.Builder
	_, err := orgGroup.ExportParent(f.t.Context(), f.instances[0].DB, "acme", &export, table.ExportOptions{})
	requireNoError(f.t, err)
	return export.String()
}

// recreateAcme follows the removal of that org, and replaces its token.
func (f *fixture) recreateAcme() {
	f.expectStatus(http.StatusCreated, f.operator, "PUT /v1/orgs/acme", `{"name":"Another"}`)
	f.acme = f.expectStatus(http.StatusCreated, f.operator, "POST /v1/orgs/acme/tokens", `{"role":"admin","subject":"bob"}`).Token
}

func TestTokenOfErasedOrgReachesNoLaterOrg(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		// Version 0.5 issues a token without the org's creation time.
		earlierRelease, err := newAuthenticator(t, "test").IssueToken(service.RoleAdmin, "acme", "ada")
		requireNoError(t, err)
		f.expectStatus(http.StatusOK, earlierRelease, "GET /v1/orgs/acme", "")
		formerTokens := []string{f.acme, earlierRelease}
		requireRefusals := func() {
			for _, token := range formerTokens {
				for _, path := range []string{"/v1/orgs/acme", "/v1/orgs/acme/audit", channelPath + "/history", channelPath + "/config", channelPath + "/config?wait=1"} {
					f.expectStatus(http.StatusUnauthorized, token, "GET "+path, "")
				}
				f.expectStatus(http.StatusUnauthorized, token, "POST /v1/orgs/acme/tokens", `{"role":"agent","subject":"agent"}`)
				f.expectStatus(http.StatusUnauthorized, token, "POST "+channelPath+"/publish", `{"slug":"first","config":["first"]}`, "Idempotency-Key: publish")
			}
		}
		time.Sleep(time.Second)
		requireNoError(t, orgGroup.EraseParent(t.Context(), f.instances[0].DB, "acme", jobtest.WithNewID()))
		requireRefusals()
		if export := f.exportAcme(); !strings.Contains(export, `"record_count":0`) {
			t.Errorf("export=%s, expected no record in the erased org", export)
		}
		f.recreateAcme()
		f.publishConfig(http.StatusCreated, "first", "Idempotency-Key: publish")
		requireRefusals()
	})
}

func TestIdempotencyRecordsHaveNoPersonalData(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		for path, body := range map[string]string{"members": `{"name":"Lovelace","email":"ada@example.com"}`, "invitations": `{"email":"bob@example.com","lifetime_seconds":60}`} {
			first := f.expectStatus(http.StatusCreated, f.acme, "POST /v1/orgs/acme/"+path, body, "Idempotency-Key: "+path).Body.String()
			if replayed := f.expectStatus(http.StatusCreated, f.acme, "POST /v1/orgs/acme/"+path, body, "Idempotency-Key: "+path).Body.String(); replayed != first {
				t.Errorf("replayed=%s, expected %s", replayed, first)
			}
			commit, err := f.instances[0].RunTransaction(t.Context(), func(*ledger.Tx) error { return nil }, ledger.WithIdempotencyKey(path), orgGroup.WithIdempotencyParent("acme"))
			if result := string(commit.Result); err != nil || !commit.IsReplay || strings.Contains(result, "@") || strings.Contains(result, "Lovelace") {
				t.Errorf("result=%s isReplay=%v err=%v, expected a replay without the email and the name", result, commit.IsReplay, err)
			}
		}
	})
}

// An instance of version 0.5 answers a repeated request with the stored result.
func TestReplayByVersion05HasEmail(t *testing.T) {
	expectation := knownbug.ExpectFailure(t, "fleetapi-replay-omits-fields")
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		const email = "ada@example.com"
		f.expectStatus(http.StatusCreated, f.acme, "POST /v1/orgs/acme/members", `{"name":"Lovelace","email":"`+email+`"}`, "Idempotency-Key: call")
		commit, err := f.instances[0].RunTransaction(t.Context(), func(*ledger.Tx) error { return nil }, ledger.WithIdempotencyKey("call"), orgGroup.WithIdempotencyParent("acme"))
		if err != nil || !commit.IsReplay {
			t.Fatalf("isReplay=%v err=%v, expected a replay", commit.IsReplay, err)
		}
		if !strings.Contains(string(commit.Result), email) {
			expectation.Errorf("result=%s, expected the email", commit.Result)
		}
	})
}
