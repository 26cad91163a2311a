package service_test

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
)

func TestEmailsAreUniqueBeforeFoldedIndexIsBuilt(t *testing.T) {
	type memberKey struct{ Org, ID string }
	olderMembers := table.NewTable[memberKey, map[string]string]("members", table.InGroup(table.NewGroup[string]("org")))
	table.NewUniqueIndex(olderMembers, "email", func(_ memberKey, value map[string]string) string { return strings.ToLower(value["email"]) })
	encodeMember := func(email string) string { return fmt.Sprintf(`{"name":"A","email":%q}`, email) }
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		_, err := f.instances[0].RunTransaction(t.Context(), func(tx *ledger.Tx) error {
			olderMembers.InsertRecord(tx, memberKey{"acme", "older"}, map[string]string{"email": "ışık@example.com"})
			return nil
		})
		requireNoError(t, err)
		f.expectStatus(http.StatusConflict, f.globex, "POST /v1/orgs/globex/members", encodeMember("IŞIK@example.com"))
		for first, second := range map[string]string{"νικος@example.com": "ΝΙΚΟΣ@EXAMPLE.COM", "STRASSE@example.com": "straße@example.com", "weiß@example.com": "weiss@example.com"} {
			path := "PUT /v1/orgs/acme/members/" + f.expectStatus(http.StatusCreated, f.acme, "POST /v1/orgs/acme/members", encodeMember(first)).ID
			f.expectStatus(http.StatusOK, f.operator, "GET /v1/members/"+url.PathEscape(second), "")
			f.expectStatus(http.StatusConflict, f.globex, "POST /v1/orgs/globex/members", encodeMember(second))
			f.expectStatus(http.StatusConflict, f.acme, path, encodeMember("işık@example.com"))
			f.expectStatus(http.StatusOK, f.acme, path, encodeMember(second))
		}
		var requests sync.WaitGroup
		statuses := make([]int, 3)
		for index, email := range []string{"kırı@example.com", "kiri@example.com", "kıri@example.com"} {
			requests.Go(func() {
				statuses[index] = f.sendRequest(f.acme, "POST /v1/orgs/acme/members", encodeMember(email)).Code
			})
		}
		requests.Wait()
		if slices.Sort(statuses); !slices.Equal(statuses, []int{http.StatusCreated, http.StatusConflict, http.StatusConflict}) {
			t.Errorf("concurrent requests: statuses=%v, expected one 201 and two 409", statuses)
		}
	})
}
