package service

import (
	"errors"
	"net/http"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

// An operator can delete an org, or erase it and give its ID to another customer. A token
// therefore names the org's creation time too, and each request compares that with the org's record.

// errFormerOrg is a ledger.ErrInvalidArgument, so that a refused write stores no idempotency record in the org.
var errFormerOrg = errors.Join(newProblem(http.StatusUnauthorized, "the org of the token no longer exists"), ledger.ErrInvalidArgument)

// checkOrg returns errFormerOrg unless reader has the org for which the caller's token was issued.
func (c *call) checkOrg(reader ledger.Reader) error {
	if c.caller.Role == RoleOperator {
		return nil
	}
	record, err := orgs.GetRecord(reader, c.org)
	if errors.Is(err, ledger.ErrNotFound) || err == nil && !c.caller.belongsToOrg(record.Value) {
		return errFormerOrg
	}
	return err
}

func (claims tokenClaims) belongsToOrg(stored orgRecord) bool {
	if claims.OrgCreatedAt != nil {
		return *claims.OrgCreatedAt == stored.CreatedAt
	}
	// Version 0.5 compatibility: its tokens have only their expiry, in seconds.
	return claims.ExpiresAt.Add(-tokenLifetime).Unix() >= time.UnixMicro(stored.CreatedAt).Unix()
}

// checkReplay refuses a commit from before the org's creation. A restore without history frees the ID of a deleted org, and keeps its
// idempotency records. An event and a replay keep their timestamps in every copy of the org, unlike its record.
func (s *Service) checkReplay(c *call, replayed ledger.Commit) error {
	events, err := auditLog.LoadRange(c.Context(), s.db, table.Query{Prefix: tuple.Tuple{c.org}, Limit: 1})
	if len(events) > 0 && events[0].Value.Action == createOrgAction && replayed.Timestamp < events[0].Timestamp {
		return ledger.ErrIdempotencyKeyReused
	}
	return err
}

// runHandler checks the org after handle, unless that has done so in its transaction. An org that exists then has also existed during handle.
func (s *Service) runHandler(handle handler, c *call) (response, error) {
	result, err := handle(c)
	if c.isOrgChecked || c.caller.Role == RoleOperator || err != nil && classifyError(err).isRetryable() {
		return result, err
	}
	if err := s.db.RunReadTransaction(c.Context(), func(tx *ledger.ReadTx) error { return c.checkOrg(tx) }); err != nil {
		return response{}, err
	}
	return result, err
}
