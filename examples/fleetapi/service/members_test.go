package service_test

import (
	"fmt"
	"net/http"
	"net/url"
	"testing"
)

func TestEmailsAreUniqueAcrossUnicodeLetterCase(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		for first, second := range map[string]string{"νικος@example.com": "ΝΙΚΟΣ@EXAMPLE.COM", "yılmaz@example.com": "YILMAZ@EXAMPLE.COM", "STRASSE@example.com": "straße@example.com"} {
			f.expectStatus(http.StatusCreated, f.acme, "POST /v1/orgs/acme/members", fmt.Sprintf(`{"name":"A","email":%q}`, first))
			f.expectStatus(http.StatusConflict, f.globex, "POST /v1/orgs/globex/members", fmt.Sprintf(`{"name":"B","email":%q}`, second))
			if found := f.expectStatus(http.StatusOK, f.operator, "GET /v1/members/"+url.PathEscape(second), ""); found.Org != "acme" {
				t.Errorf("email=%q: org=%q, expected acme", second, found.Org)
			}
		}
	})
}
