// Package service is Nuvola's HTTP API. It keeps no state outside the database,
// so any instance answers any request.
package service

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger"
)

// RequestTimeout is the operation timeout with which an instance opens its database.
const RequestTimeout = 5 * time.Second

// Service is the http.Handler of one instance.
type Service struct {
	http.Handler
	db            *ledger.DB
	authenticator *Authenticator
	logger        *slog.Logger
	// shutdown ends the long polls.
	shutdown context.Context
	// hasLegacySlugs is nil until a request has read that table.
	hasLegacySlugs atomic.Pointer[bool]
}

// NewService returns a Service. When ctx ends, long polls return at once.
func NewService(ctx context.Context, db *ledger.DB, authenticator *Authenticator, logger *slog.Logger) *Service {
	mux := http.NewServeMux()
	s := &Service{Handler: mux, db: db, authenticator: authenticator, logger: logger, shutdown: ctx}
	addRoute := func(pattern string, handle handler, roles ...Role) { mux.Handle(pattern, s.newEndpoint(handle, roles)) }

	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusNoContent) })
	addRoute("PUT /v1/orgs/{org}", s.createOrg, RoleOperator)
	addRoute("GET /v1/orgs/{org}", s.getOrg, RoleOperator, RoleAdmin)
	addRoute("POST /v1/orgs/{org}/tokens", s.issueToken, RoleOperator, RoleAdmin)
	addRoute("GET /v1/orgs/{org}/audit", s.listAuditEvents, RoleAdmin)
	addRoute("POST /v1/orgs/{org}/usage", s.addUsage, RoleAdmin)
	addRoute("GET /v1/orgs/{org}/usage", s.getUsage, RoleAdmin)

	addRoute("POST /v1/orgs/{org}/members", s.createMember, RoleAdmin)
	addRoute("GET /v1/orgs/{org}/members", s.listMembers, RoleAdmin)
	addRoute("PUT /v1/orgs/{org}/members/{member}", s.updateMember, RoleAdmin)
	addRoute("DELETE /v1/orgs/{org}/members/{member}", s.deleteMember, RoleAdmin)
	addRoute("GET /v1/members/{email}", s.findMember, RoleOperator)

	addRoute("POST /v1/orgs/{org}/invitations", s.createInvitation, RoleAdmin)
	addRoute("GET /v1/orgs/{org}/invitations", s.listInvitations, RoleAdmin)
	addRoute("GET /v1/orgs/{org}/invitations/count", s.countInvitations, RoleAdmin)
	addRoute("DELETE /v1/orgs/{org}/invitations", s.revokeInvitations, RoleAdmin)
	addRoute("POST /v1/orgs/{org}/invitations/{member}/accept", s.acceptInvitation, RoleAdmin)

	addRoute("DELETE /v1/orgs/{org}/channels/{channel}", s.deleteChannel, RoleAdmin)
	addRoute("POST /v1/orgs/{org}/channels/{channel}/publish", s.publishConfig, RoleAdmin)
	addRoute("POST /v1/orgs/{org}/channels/{channel}/rollback", s.rollBackConfig, RoleAdmin)
	addRoute("GET /v1/orgs/{org}/channels/{channel}/config", s.pollConfig, RoleAdmin, RoleAgent)
	addRoute("GET /v1/orgs/{org}/channels/{channel}/history", s.listHistory, RoleAdmin)
	addRoute("GET /v1/orgs/{org}/channels/{channel}/versions/{version}", s.getVersion, RoleAdmin)
	addRoute("PUT /v1/orgs/{org}/slugs/{slug}", s.claimSlug, RoleAdmin)
	addRoute("GET /v1/orgs/{org}/slugs/{slug}", s.getSlug, RoleAdmin)
	return s
}

type handler func(*call) (response, error)

// response has no body if body is nil.
type response struct {
	status int
	body   []byte
}

func newResponse[T any](status int, content T) (response, error) {
	body, err := json.Marshal(content)
	return response{status, body}, err
}

func (s *Service) newEndpoint(handle handler, roles []Role) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("Content-Type", "application/json")
		header.Set("Cache-Control", "private, no-cache")
		header.Set("X-Content-Type-Options", "nosniff")

		var result response
		c, err := s.newCall(writer, request, roles)
		if err == nil {
			result, err = s.runHandler(handle, c)
		}
		if err != nil {
			result = s.newErrorResponse(request, header, err)
		}
		writer.WriteHeader(result.status)
		if result.body != nil {
			_, _ = writer.Write(append(result.body, '\n')) // It fails only if the client has disconnected.
		}
	}
}

func (s *Service) newErrorResponse(request *http.Request, header http.Header, err error) response {
	problem := classifyError(err)
	header.Set("Content-Type", "application/problem+json")
	header.Del("ETag")
	switch {
	case problem.isRetryable():
		header.Set("Retry-After", "1")
	case problem.Status == http.StatusUnauthorized:
		header.Set("WWW-Authenticate", "Bearer")
	case problem.Status == http.StatusInternalServerError:
		s.logger.ErrorContext(request.Context(), "request failed", "route", request.Pattern, "error", err)
	}
	result, _ := newResponse(problem.Status, problem) // An integer and a string always encode.
	return result
}
