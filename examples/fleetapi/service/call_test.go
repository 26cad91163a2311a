package service_test

import (
	"net/http"
	"strings"
	"testing"
)

func TestAmbiguousBodiesAreRefused(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		refusal := f.expectStatus(http.StatusBadRequest, f.acme, "POST "+channelPath+"/publish", `{"slug": null,"config":1}`)
		if !strings.Contains(refusal.Body.String(), "is null") {
			t.Errorf("body=%s, expected the refusal of a null field", refusal.Body)
		}
		f.expectStatus(http.StatusBadRequest, f.acme, "POST "+channelPath+"/publish", `{"slug":"a","config":1,"Config":null}`)
		f.expectStatus(http.StatusBadRequest, f.acme, "POST "+channelPath+"/publish", `{"slug":"b","slug":"c","config":1}`)
		f.expectStatus(http.StatusBadRequest, f.operator, "POST /v1/orgs/acme/tokens", `{"role":"agent","Role":"admin","subject":"ada"}`)
		f.expectStatus(http.StatusBadRequest, f.acme, "POST /v1/orgs/acme/members", `{"name":"A\ud83d","email":"a@example.com"}`)
		f.expectStatus(http.StatusCreated, f.acme, "POST /v1/orgs/acme/members", `{"name":"B\ud83d\ude00\uFFFD","email":"b@example.com"}`)
		f.expectStatus(http.StatusCreated, f.acme, "POST "+channelPath+"/publish", `{"slug":"d","config":{"slug":null,"Slug":1}}`)
	})
}

func TestNullConfigIsPublished(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		version := f.expectStatus(http.StatusCreated, f.acme, "POST "+channelPath+"/publish", `{"slug":"a","config": null}`).Version
		for _, path := range []string{"/config", "/config?wait=20", "/versions/" + version} {
			if stored := f.expectStatus(http.StatusOK, f.acme, "GET "+channelPath+path, ""); string(stored.Config) != "null" {
				t.Errorf("path=%s config=%q, expected null", path, stored.Config)
			}
		}
	})
}
