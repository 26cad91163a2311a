package service_test

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/examples/fleetapi/service"
	_ "github.com/nuvola-fleet/ledger/internal/lab/racetest"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
)

// fixture is instances of the service on one database, with the orgs acme and globex.
type fixture struct {
	t                      *testing.T
	instances              []*ledgertest.Instance
	services               []*service.Service
	requestCount           atomic.Int64
	operator, acme, globex string
	beginShutdown          func()
}

func runWithFixture(t *testing.T, instanceCount int, run func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		f, database := &fixture{t: t, beginShutdown: cancel}, ledgertest.NewDatabase(t)
		database.EnableStoreTime()
		authenticator := newAuthenticator(t, "test")
		for range instanceCount {
			instance := database.OpenInstance(ledger.WithOperationTimeout(service.RequestTimeout))
			f.instances = append(f.instances, instance)
			f.services = append(f.services, service.NewService(ctx, instance.DB, authenticator, slog.Default()))
		}
		f.operator, _ = authenticator.IssueToken(service.RoleOperator, "", "operator")
		for id, token := range map[string]*string{"acme": &f.acme, "globex": &f.globex} {
			f.expectStatus(http.StatusCreated, f.operator, "PUT /v1/orgs/"+id, `{"name":"Org"}`)
			*token = f.expectStatus(http.StatusCreated, f.operator, "POST /v1/orgs/"+id+"/tokens", `{"role":"admin","subject":"ada"}`).Token
		}
		run(t, f)
	})
}

func newAuthenticator(t *testing.T, seed string) *service.Authenticator {
	authenticator, err := service.NewAuthenticator(strings.Repeat(seed, 32))
	if err != nil {
		t.Fatal(err)
	}
	return authenticator
}

type reply struct {
	*httptest.ResponseRecorder      `json:"-"`
	ID, Org, Token, Version, Cursor string
	ActiveVersion                   string `json:"active_version"`
	Units                           int
	Config                          json.RawMessage
	Items                           []struct{ Action, Actor, Version, Email string }
}

// sendRequest uses the instances in turn. headers are "Name: value".
func (f *fixture) sendRequest(token, requestLine, body string, headers ...string) reply {
	method, target, _ := strings.Cut(requestLine, " ")
	request := httptest.NewRequestWithContext(f.t.Context(), method, target, strings.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set("Idempotency-Key", rand.Text())
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Set(name, value)
	}
	result := reply{ResponseRecorder: httptest.NewRecorder()}
	f.services[int(f.requestCount.Add(1))%len(f.services)].ServeHTTP(result.ResponseRecorder, request)
	if err := json.Unmarshal(result.Body.Bytes(), &result); err != nil && result.Code != http.StatusNotModified {
		f.t.Errorf("%s: body=%s: %v", requestLine, result.Body, err)
	}
	return result
}

func (f *fixture) expectStatus(expectedStatus int, token, requestLine, body string, headers ...string) reply {
	f.t.Helper()
	result := f.sendRequest(token, requestLine, body, headers...)
	if result.Code != expectedStatus {
		f.t.Errorf("%.100s: status=%d body=%s, expected %d", requestLine, result.Code, result.Body, expectedStatus)
	}
	return result
}

const channelPath = "/v1/orgs/acme/channels/stable"

func (f *fixture) publishConfig(expectedStatus int, slug string, headers ...string) reply {
	f.t.Helper()
	return f.expectStatus(expectedStatus, f.acme, "POST "+channelPath+"/publish", fmt.Sprintf(`{"slug":%q,"config":[%q]}`, slug, slug), headers...)
}

// listVersions follows the cursors of a listing, and calls betweenPages after each page.
func (f *fixture) listVersions(path string, betweenPages func()) (versions []string) {
	for cursor, isFirst := "", true; isFirst || cursor != ""; isFirst = false {
		page := f.expectStatus(http.StatusOK, f.acme, "GET "+path+"?limit=2&cursor="+cursor, "")
		for _, item := range page.Items {
			versions = append(versions, item.Version)
		}
		cursor = page.Cursor
		betweenPages()
	}
	return versions
}

func TestPublishAndRollbackAppearInPollHistoryAndAudit(t *testing.T) {
	runWithFixture(t, 3, func(t *testing.T, f *fixture) {
		first, second := f.publishConfig(http.StatusCreated, "first").Version, f.publishConfig(http.StatusCreated, "second").Version
		f.publishConfig(http.StatusConflict, "first")
		f.expectStatus(http.StatusNotFound, f.acme, "POST "+channelPath+"/rollback", `{"version":"absent"}`)
		f.expectStatus(http.StatusOK, f.acme, "POST "+channelPath+"/rollback", fmt.Sprintf(`{"version":%q}`, first))

		if active := f.expectStatus(http.StatusOK, f.acme, "GET "+channelPath+"/config", ""); string(active.Config) != `["first"]` {
			t.Errorf("config=%s, expected that of the first publish", active.Config)
		}
		if stored := f.expectStatus(http.StatusOK, f.acme, "GET "+channelPath+"/versions/"+second, ""); string(stored.Config) != `["second"]` {
			t.Errorf("config=%s, expected that of the second publish", stored.Config)
		}
		if versions := f.listVersions(channelPath+"/history", func() {}); !slices.Equal(versions, []string{first, second, first}) {
			t.Errorf("history=%q, expected %s, %s and %s", versions, first, second, first)
		}
		publishMore := func() { f.publishConfig(http.StatusCreated, strings.ToLower(rand.Text())) }
		if versions := f.listVersions("/v1/orgs/acme/audit", publishMore); !slices.Equal(versions, []string{first, second, first, ""}) {
			t.Errorf("audit=%q, expected the three changes and the creation of the org", versions)
		}

		claim := fmt.Sprintf(`{"channel":"stable","version":%q}`, second)
		f.expectStatus(http.StatusCreated, f.acme, "PUT /v1/orgs/acme/slugs/alias", claim)
		f.expectStatus(http.StatusConflict, f.acme, "PUT /v1/orgs/acme/slugs/first", claim)
		if named := f.expectStatus(http.StatusOK, f.acme, "GET /v1/orgs/acme/slugs/alias", ""); named.Version != second {
			t.Errorf("version=%s, expected %s", named.Version, second)
		}
	})
}

func TestRetryWithIdempotencyKeyPublishesOnce(t *testing.T) {
	for fault, expectedStatus := range map[ledgertest.CommitFault]int{
		ledgertest.CommitRefused:     http.StatusServiceUnavailable,
		ledgertest.CommitRequestLost: http.StatusGatewayTimeout,
		ledgertest.CommitReplyLost:   http.StatusGatewayTimeout,
	} {
		runWithFixture(t, 2, func(t *testing.T, f *fixture) {
			f.publishConfig(http.StatusCreated, "initial")
			f.instances[(f.requestCount.Load()+1)%2].FailNextCommit(fault)
			const header = "Idempotency-Key: deploy-1"
			if failed := f.publishConfig(expectedStatus, "production", header); failed.Header().Get("Retry-After") == "" {
				t.Errorf("fault=%d: Retry-After is missing", fault)
			}
			retried, repeated := f.publishConfig(http.StatusCreated, "production", header), f.publishConfig(http.StatusCreated, "production", header)
			if repeated.Version != retried.Version || repeated.Header().Get("Idempotent-Replayed") != "true" {
				t.Errorf("fault=%d: version=%s header=%v, expected a replay of %s", fault, repeated.Version, repeated.Header(), retried.Version)
			}
			f.publishConfig(http.StatusUnprocessableEntity, "different", header)
			if versions := f.listVersions(channelPath+"/history", func() {}); len(versions) != 2 || versions[0] != retried.Version {
				t.Errorf("fault=%d: history=%q, expected %s once", fault, versions, retried.Version)
			}
		})
	}
}

func TestStoreOutageGivesRetryableStatus(t *testing.T) {
	runWithFixture(t, 1, func(_ *testing.T, f *fixture) {
		f.publishConfig(http.StatusCreated, "initial")
		f.instances[0].DisconnectStore()
		f.publishConfig(http.StatusServiceUnavailable, "production")
		for _, path := range []string{channelPath + "/config", channelPath + "/history", "/v1/orgs/acme/audit", "/v1/orgs/acme/usage"} {
			f.expectStatus(http.StatusServiceUnavailable, f.acme, "GET "+path, "")
		}
		f.instances[0].ReconnectStore()
		f.publishConfig(http.StatusCreated, "production")
	})
}

func TestLongPollEndsOnChangeTimeoutAndShutdown(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		version := f.publishConfig(http.StatusCreated, "first").Version
		pollConfig := func(expectedStatus int, expectedDuration time.Duration, query string) reply {
			t.Helper()
			startedAt := time.Now()
			result := f.expectStatus(expectedStatus, f.acme, "GET "+channelPath+"/config"+query, "", `If-None-Match: "other", W/"`+version+`"`)
			if duration := time.Since(startedAt).Truncate(time.Second); duration != expectedDuration {
				t.Errorf("query=%q: duration=%v, expected %v", query, duration, expectedDuration)
			}
			return result
		}
		pollConfig(http.StatusNotModified, 0, "")
		pollConfig(http.StatusNotModified, 20*time.Second, "?wait=20")

		time.AfterFunc(7*time.Second, func() { f.publishConfig(http.StatusCreated, "second") })
		changed := pollConfig(http.StatusOK, 7*time.Second, "?wait=20")
		if version = changed.Version; string(changed.Config) != `["second"]` || changed.Header().Get("ETag") != `"`+version+`"` {
			t.Errorf("config=%s header=%v, expected the second config and its ETag", changed.Config, changed.Header())
		}
		time.AfterFunc(3*time.Second, f.beginShutdown)
		pollConfig(http.StatusNotModified, 3*time.Second, "?wait=20")
	})
}

func TestEmailsAreUniqueAcrossOrgsAndLetterCase(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		const original, changed = `{"name":"Ada","email":"ada@example.com"}`, `{"name":"Ada","email":"lovelace@example.com"}`
		path := "/v1/orgs/acme/members/" + f.expectStatus(http.StatusCreated, f.acme, "POST /v1/orgs/acme/members", original).ID
		f.expectStatus(http.StatusConflict, f.globex, "POST /v1/orgs/globex/members", strings.ReplaceAll(original, "ada@", "ADA@"))
		f.expectStatus(http.StatusOK, f.acme, "PUT "+path, changed)
		f.expectStatus(http.StatusCreated, f.globex, "POST /v1/orgs/globex/members", original)
		f.expectStatus(http.StatusConflict, f.acme, "PUT "+path, original)

		version := f.publishConfig(http.StatusCreated, "first").Version
		if found := f.expectStatus(http.StatusOK, f.operator, "GET /v1/members/Lovelace@example.com?channel=stable", ""); found.Org != "acme" || found.ActiveVersion != version {
			t.Errorf("body=%s, expected org acme and version %s", found.Body, version)
		}
		if page := f.expectStatus(http.StatusOK, f.acme, "GET /v1/orgs/acme/members", ""); len(page.Items) != 1 || page.Items[0].Email != "lovelace@example.com" {
			t.Errorf("body=%s, expected the one member of acme", page.Body)
		}
		f.expectStatus(http.StatusOK, f.acme, "DELETE "+path, "")
		f.expectStatus(http.StatusNotFound, f.acme, "PUT "+path, changed)
		f.expectStatus(http.StatusNotFound, f.operator, "GET /v1/members/lovelace@example.com", "")
	})
}

func TestConcurrentRequestsUnderFaultsClaimSlugOnceAndCountAllUsage(t *testing.T) {
	const clientCount = 20
	runWithFixture(t, 5, func(t *testing.T, f *fixture) {
		for _, instance := range f.instances {
			instance.SetProfile(faultstore.GetStandardProfile())
		}
		sendUntilFinal := func(requestLine, body string) (status int) {
			for header := "Idempotency-Key: " + rand.Text(); status == 0 || status > http.StatusInternalServerError; {
				status = f.sendRequest(f.acme, requestLine, body, header).Code
			}
			return status
		}
		var clients sync.WaitGroup
		var winnerCount atomic.Int64
		for range clientCount {
			clients.Go(func() {
				if sendUntilFinal("POST "+channelPath+"/publish", `{"slug":"production","config":{}}`) == http.StatusCreated {
					winnerCount.Add(1)
				}
				sendUntilFinal("POST /v1/orgs/acme/usage", `{"units":3}`)
			})
		}
		clients.Wait()
		f.expectStatus(http.StatusConflict, f.acme, "POST /v1/orgs/acme/usage", `{"units":-1000}`)
		if units := f.expectStatus(http.StatusOK, f.acme, "GET /v1/orgs/acme/usage", "").Units; units != 3*clientCount || winnerCount.Load() != 1 {
			t.Errorf("units=%d winnerCount=%d, expected %d and 1", units, winnerCount.Load(), 3*clientCount)
		}
	})
}

func TestTokensAreLimitedToTheirOrgRoleAndLifetime(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.publishConfig(http.StatusCreated, "first", "Idempotency-Key: shared")
		agent := f.expectStatus(http.StatusCreated, f.acme, "POST /v1/orgs/acme/tokens", `{"role":"agent","subject":"host-1"}`).Token
		foreign, _ := newAuthenticator(t, "other").IssueToken(service.RoleAdmin, "acme", "ada")
		for _, route := range []string{
			"PUT ", "GET ", "POST /tokens", "GET /audit", "POST /usage", "GET /usage", "POST /members", "GET /members", "PUT /members/m", "DELETE /members/m",
			"POST /channels/stable/publish", "POST /channels/stable/rollback", "GET /channels/stable/config", "GET /channels/stable/history",
			"GET /channels/stable/versions/v", "PUT /slugs/first", "GET /slugs/first",
		} {
			requestLine := strings.Replace(route, " ", " /v1/orgs/acme", 1)
			f.expectStatus(http.StatusUnauthorized, "", requestLine, "")
			f.expectStatus(http.StatusUnauthorized, foreign, requestLine, "")
			f.expectStatus(http.StatusForbidden, f.globex, requestLine, "")
			if !strings.HasSuffix(route, "/config") {
				f.expectStatus(http.StatusForbidden, agent, requestLine, "")
			}
		}
		f.expectStatus(http.StatusForbidden, f.acme, "GET /v1/members/ada@example.com", "")
		f.expectStatus(http.StatusForbidden, f.acme, "POST /v1/orgs/acme/tokens", `{"role":"admin","subject":"ada"}`)
		f.expectStatus(http.StatusBadRequest, f.acme, "POST /v1/orgs/acme/tokens", `{"role":"operator","subject":"ada"}`)
		f.expectStatus(http.StatusNotFound, f.operator, "POST /v1/orgs/absent/tokens", `{"role":"admin","subject":"ada"}`)

		// Slugs, cursors and idempotency keys reveal nothing to another org.
		f.expectStatus(http.StatusNotFound, f.globex, "GET /v1/orgs/globex/slugs/first", "")
		cursor := f.expectStatus(http.StatusOK, f.acme, "GET /v1/orgs/acme/audit?limit=1", "").Cursor
		f.expectStatus(http.StatusBadRequest, f.globex, "GET /v1/orgs/globex/audit?cursor="+cursor, "")
		f.expectStatus(http.StatusCreated, f.globex, "POST /v1/orgs/globex/usage", `{"units":1}`, "Idempotency-Key: shared")

		f.expectStatus(http.StatusOK, agent, "GET "+channelPath+"/config", "")
		time.Sleep(25 * time.Hour)
		f.expectStatus(http.StatusUnauthorized, agent, "GET "+channelPath+"/config", "")
	})
}

func TestInvalidRequestsChangeNothing(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		const publishLine = "POST " + channelPath + "/publish"
		for _, request := range [][2]string{
			{publishLine, ``}, {publishLine, `{"slug":"a"}`}, {publishLine, `{"slug":"A b","config":1}`}, {publishLine, `{"slug":"a","config":1,"extra":1}`},
			{publishLine, `{"slug":"a","config":1} {}`}, {publishLine, "{\"slug\":\"a\",\"config\":\"\xff\"}"},
			{"POST /v1/orgs/acme/channels/a%2Fb/publish", `{"slug":"a","config":1}`},
			{"POST /v1/orgs/acme/members", `{"name":"Ada","email":"Ada <ada@example.com>"}`}, {"POST /v1/orgs/acme/usage", `{"units":1.5}`},
			{"GET /v1/orgs/acme/audit?limit=0"}, {"GET /v1/orgs/acme/audit?cursor=x"}, {"GET " + channelPath + "/config?wait=61"}, {"GET " + channelPath + "/history?cursor=x"},
		} {
			f.expectStatus(http.StatusBadRequest, f.acme, request[0], request[1])
		}
		f.publishConfig(http.StatusBadRequest, "first", "Idempotency-Key: ")
		f.expectStatus(http.StatusRequestEntityTooLarge, f.acme, publishLine, strings.Repeat(" ", 1<<20))
		f.expectStatus(http.StatusConflict, f.operator, "PUT /v1/orgs/acme", `{"name":"Other"}`)
		if events := f.listVersions("/v1/orgs/acme/audit", func() {}); len(events) != 1 {
			t.Errorf("eventCount=%d, expected only the creation of the org", len(events))
		}
	})
}
