package service_test

import (
	"net/http"
	"testing"
)

func TestAmbiguousBodiesAreRefused(t *testing.T) {
	runWithFixture(t, 1, func(_ *testing.T, f *fixture) {
		f.expectStatus(http.StatusBadRequest, f.acme, "POST "+channelPath+"/publish", `{"slug":"a","config": null}`)
		f.expectStatus(http.StatusBadRequest, f.acme, "POST "+channelPath+"/publish", `{"slug":"b","slug":"c","config":1}`)
		f.expectStatus(http.StatusBadRequest, f.operator, "POST /v1/orgs/acme/tokens", `{"role":"agent","Role":"admin","subject":"ada"}`)
		f.expectStatus(http.StatusBadRequest, f.acme, "POST /v1/orgs/acme/members", `{"name":"A\ud83d","email":"a@example.com"}`)
		f.expectStatus(http.StatusCreated, f.acme, "POST /v1/orgs/acme/members", `{"name":"B\ud83d\ude00\uFFFD","email":"b@example.com"}`)
		f.expectStatus(http.StatusCreated, f.acme, "POST "+channelPath+"/publish", `{"slug":"d","config":{"slug":null,"Slug":1}}`)
	})
}
