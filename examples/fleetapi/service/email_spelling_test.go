package service_test

import (
	"fmt"
	"net/http"
	"net/url"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
)

// insertOlderMember stores email unchanged, and leaves the index folded-email unbuilt, as version 0.3 does.
func (f *fixture) insertOlderMember(email string) {
	type memberKey struct{ Org, ID string }
	olderMembers := table.NewTable[memberKey, map[string]string]("members", table.InGroup(table.NewGroup[string]("org")))
	table.NewUniqueIndex(olderMembers, "email", func(_ memberKey, value map[string]string) string { return value["email"] })
	_, err := f.instances[0].RunTransaction(f.t.Context(), func(tx *ledger.Tx) error {
		olderMembers.InsertRecord(tx, memberKey{"acme", "older"}, map[string]string{"email": email})
		return nil
	})
	requireNoError(f.t, err)
}

func formatMember(email string) string { return fmt.Sprintf(`{"name":"A","email":%q}`, email) }

func TestInvitationIsAcceptedBeforeFoldedIndexIsBuilt(t *testing.T) {
	runWithFixture(t, 1, func(_ *testing.T, f *fixture) {
		f.insertOlderMember("weiß@example.com")
		for email, expectedStatus := range map[string]int{"bob@example.com": http.StatusCreated, "weiss@example.com": http.StatusConflict} {
			id := f.expectStatus(http.StatusCreated, f.acme, "POST /v1/orgs/acme/invitations", fmt.Sprintf(`{"email":%q,"lifetime_seconds":60}`, email)).ID
			f.expectStatus(expectedStatus, f.acme, "POST /v1/orgs/acme/invitations/"+id+"/accept", `{"name":"A"}`)
		}
	})
}

func TestEmailWithDottedIIsUniqueInAnyCase(t *testing.T) {
	runWithFixture(t, 1, func(_ *testing.T, f *fixture) {
		for first, second := range map[string]string{"İpek": "i\u0307pek", "i\u0307nan": "İNAN", "İli\u0307": "I\u0307Lİ"} {
			f.expectStatus(http.StatusCreated, f.acme, "POST /v1/orgs/acme/members", formatMember(first+"@example.com"))
			f.expectStatus(http.StatusOK, f.operator, "GET /v1/members/"+url.PathEscape(second+"@example.com"), "")
			f.expectStatus(http.StatusConflict, f.globex, "POST /v1/orgs/globex/members", formatMember(second+"@example.com"))
		}
	})
	runWithFixture(t, 1, func(_ *testing.T, f *fixture) {
		f.insertOlderMember("i\u0307pek@example.com")
		f.expectStatus(http.StatusConflict, f.globex, "POST /v1/orgs/globex/members", formatMember("İpek@example.com"))
		f.expectStatus(http.StatusOK, f.acme, "PUT /v1/orgs/acme/members/older", formatMember("i\u0307pek@example.com"))
	})
}
