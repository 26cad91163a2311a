package service_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/examples/fleetapi/service"
)

const invitationsPath = "/v1/orgs/acme/invitations"

func (f *fixture) inviteMember(expectedStatus int, email string, lifetimeSeconds int) (acceptLine string) {
	f.t.Helper()
	id := f.expectStatus(expectedStatus, f.acme, "POST "+invitationsPath, fmt.Sprintf(`{"email":%q,"lifetime_seconds":%d}`, email, lifetimeSeconds)).ID
	return "POST " + invitationsPath + "/" + id + "/accept"
}

func (f *fixture) requireInvitationCount(token, path string, expected int) {
	f.t.Helper()
	if items := f.expectStatus(http.StatusOK, token, "GET "+path, "").Items; len(items) != expected {
		f.t.Errorf("invitations=%v, expected %d", items, expected)
	}
	if body := f.expectStatus(http.StatusOK, token, "GET "+path+"/count", "").Body.String(); body != fmt.Sprintf("{\"count\":%d}\n", expected) {
		f.t.Errorf("body=%s, expected the count %d", body, expected)
	}
}

func TestInvitationExpiresAndFreesItsAddress(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		f.inviteMember(http.StatusBadRequest, "ada@example.com", 0)
		expired := f.inviteMember(http.StatusCreated, "ada@example.com", 60)
		f.inviteMember(http.StatusConflict, "ADA@example.com", 60)
		time.Sleep(61 * time.Second)
		f.requireInvitationCount(f.acme, invitationsPath, 1)
		f.expectStatus(http.StatusNotFound, f.acme, expired, `{"name":"Ada"}`)

		requireNoError(t, service.DeclareExpiries(f.instances[0].DB))
		time.Sleep(2 * time.Second)
		f.expectStatus(http.StatusCreated, f.acme, f.inviteMember(http.StatusCreated, "ada@example.com", 60), `{"name":"Ada"}`)
		f.requireInvitationCount(f.acme, invitationsPath, 0)
		f.expectStatus(http.StatusOK, f.operator, "GET /v1/members/ada@example.com", "")
	})
}

func TestRangeDeletionsSpareOtherOrgsAndChannels(t *testing.T) {
	runWithFixture(t, 2, func(_ *testing.T, f *fixture) {
		f.inviteMember(http.StatusCreated, "ada@example.com", 60)
		f.expectStatus(http.StatusCreated, f.globex, "POST /v1/orgs/globex/invitations", `{"email":"ada@example.com","lifetime_seconds":60}`)
		f.expectStatus(http.StatusOK, f.acme, "DELETE "+invitationsPath, "")
		f.requireInvitationCount(f.acme, invitationsPath, 0)
		f.requireInvitationCount(f.globex, "/v1/orgs/globex/invitations", 1)

		version := f.publishConfig(http.StatusCreated, "first").Version
		f.expectStatus(http.StatusCreated, f.acme, "POST "+channelPath+"2/publish", `{"slug":"second","config":1}`)
		f.expectStatus(http.StatusOK, f.acme, "DELETE "+channelPath, "")
		f.expectStatus(http.StatusNotFound, f.acme, "DELETE "+channelPath, "")
		f.expectStatus(http.StatusNotFound, f.acme, "GET "+channelPath+"/versions/"+version, "")
		f.expectStatus(http.StatusNotFound, f.acme, "GET "+channelPath+"/config", "")
		f.expectStatus(http.StatusOK, f.acme, "GET "+channelPath+"2/config", "")
	})
}

func TestStandbyWebhookPostsOnlyAfterLeaderIsLost(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		leader, standby := newReceiver(), newReceiver()
		f.services = f.services[1:]
		defer f.startWebhook(0, leader)()
		leader.requireSlugs(t)
		defer f.startWebhook(1, standby)()
		f.publishConfig(http.StatusCreated, "first")
		leader.requireSlugs(t, "first")
		f.instances[0].DisconnectStore()
		f.publishConfig(http.StatusCreated, "second")
		standby.requireSlugs(t, "second")
		f.instances[0].ReconnectStore()
		f.publishConfig(http.StatusCreated, "third")
		standby.requireSlugs(t, "third")
		leader.requireSlugs(t)
	})
}
