package service

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net/http"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

const (
	maxNameSize     = 200
	createOrgAction = "create_org"
)

func validateName(field, name string) error {
	if name == "" || len(name) > maxNameSize {
		return newProblem(http.StatusBadRequest, "%s must have 1 to %d bytes", field, maxNameSize)
	}
	return nil
}

type orgResponse struct {
	ID string `json:"id"`
	org
}

func (s *Service) createOrg(c *call) (response, error) {
	value, err := decodeBody[org](c)
	if err := cmp.Or(err, validateName("name", value.Name)); err != nil {
		return response{}, err
	}
	if err := s.checkOrgID(c); err != nil {
		return response{}, err
	}
	return commitWrite(s, c, http.StatusCreated, orgResponse{c.org, value}, auditEvent{Action: createOrgAction}, func(tx *ledger.Tx) error {
		orgs.InsertRecord(tx, c.org, orgRecord{value, time.Now().UnixMicro()})
		return nil
	})
}

// checkOrgID refuses the ID of an org that was deleted and not erased. A new org would inherit its histories and its idempotency records.
func (s *Service) checkOrgID(c *call) error {
	ctx, cancel := context.WithTimeout(c.Context(), RequestTimeout) // Scans have no default timeout.
	defer cancel()
	isDeleted := false
	for record, err := range orgs.ScanHistory(ctx, s.db, c.org, ledger.HistoryQuery{Reverse: true}) {
		switch {
		case err != nil || record.Exists && !isDeleted:
			return err
		case record.Exists:
			return newProblem(http.StatusConflict, "the ID belongs to a deleted org; restore or erase that first")
		}
		isDeleted = true
	}
	return nil
}

func (s *Service) getOrg(c *call) (response, error) {
	record, err := orgs.LoadRecord(c.Context(), s.db, c.org)
	if err != nil {
		return response{}, err
	}
	return newResponse(http.StatusOK, orgResponse{c.org, record.Value.org})
}

func (s *Service) issueToken(c *call) (response, error) {
	body, err := decodeBody[struct {
		Role    Role   `json:"role"`
		Subject string `json:"subject"`
	}](c)
	if err := cmp.Or(err, validateName("subject", body.Subject)); err != nil {
		return response{}, err
	}
	switch {
	case body.Role != RoleAdmin && body.Role != RoleAgent:
		return response{}, newProblem(http.StatusBadRequest, "role must be %q or %q", RoleAdmin, RoleAgent)
	case body.Role == RoleAdmin && c.caller.Role != RoleOperator:
		return response{}, newProblem(http.StatusForbidden, "only an operator issues admin tokens")
	}
	record, err := orgs.LoadRecord(c.Context(), s.db, c.org)
	if err != nil {
		return response{}, err
	}
	token, err := s.authenticator.signToken(tokenClaims{Role: body.Role, Org: c.org, OrgCreatedAt: &record.Value.CreatedAt}, body.Subject)
	if err != nil {
		return response{}, err
	}
	c.responseHeader.Set("Cache-Control", "no-store")
	return newResponse(http.StatusCreated, map[string]string{"token": token})
}

// listOrgRecords responds with a page of the org's records. Its cursor continues the same snapshot.
func listOrgRecords[K, V, Item any](s *Service, c *call, isReverse bool,
	listPage func(context.Context, *ledger.DB, table.Query, string, ...ledger.ReadOption) (table.Page[K, V], error),
	newItem func(table.Record[K, V]) Item,
) (response, error) {
	limit, err := c.getPageSize()
	if err != nil {
		return response{}, err
	}
	query := table.Query{Prefix: tuple.Tuple{c.org}, Reverse: isReverse, Limit: limit}
	listed, err := listPage(c.Context(), s.db, query, c.URL.Query().Get("cursor"))
	if err != nil {
		return response{}, err
	}
	items := make([]Item, len(listed.Records))
	for index, record := range listed.Records {
		items[index] = newItem(record)
	}
	return newResponse(http.StatusOK, page[Item]{items, listed.Cursor})
}

func (s *Service) listAuditEvents(c *call) (response, error) {
	type item struct {
		auditEvent
		Time time.Time `json:"time"`
	}
	return listOrgRecords(s, c, true, auditLog.ListPage, func(record table.Record[string, auditEvent]) item {
		return item{record.Value, record.Timestamp.GetTime().UTC()}
	})
}

type usageBody struct {
	Units int64 `json:"units"`
}

// addUsage does not read the counter, so concurrent calls share PUTs instead of conflicting.
func (s *Service) addUsage(c *call) (response, error) {
	body, err := decodeBody[usageBody](c)
	if err != nil {
		return response{}, err
	}
	if body.Units == 0 {
		return response{}, newProblem(http.StatusBadRequest, "units must be an integer other than 0")
	}
	return commitWrite(s, c, http.StatusCreated, body, auditEvent{Action: "add_usage", Units: body.Units}, func(tx *ledger.Tx) error {
		usage.AddBoundedValue(tx, c.org, body.Units, 0, math.MaxInt64)
		return nil
	})
}

func (s *Service) getUsage(c *call) (response, error) {
	record, err := usage.LoadRecord(c.Context(), s.db, c.org)
	if err != nil && !errors.Is(err, ledger.ErrNotFound) {
		return response{}, err
	}
	return newResponse(http.StatusOK, usageBody{record.Value})
}
