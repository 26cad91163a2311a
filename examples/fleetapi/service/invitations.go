package service

import (
	"cmp"
	"net/http"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

const maxInvitationLifetime = 30 * 24 * time.Hour

var (
	invitations = table.NewTable[memberKey, invitation]("invitations", table.InGroup(orgGroup))
	// An org invites an address once at a time. The expiry frees it.
	_                   = table.DeclareUniqueIndex[struct{ Org, Email string }](invitations, "invited-email", table.OnKeyField("Org"), table.OnField("Email", table.FoldCase))
	invitationsByExpiry = table.DeclareIndex[time.Time](invitations, "expiry", table.OnField("ExpiresAt"))
	invitationCounts    = table.DeclareCount[string](invitations, "count", table.OnKeyField("Org"))
)

type invitation struct {
	Email     string    `json:"email"`
	ExpiresAt time.Time `json:"expires_at"`
}

type invitationResponse struct {
	memberKey
	invitation
}

// DeclareExpiries makes the instance take part in deleting expired invitations.
func DeclareExpiries(db *ledger.DB) error { return table.DeclareExpiry(db, invitationsByExpiry) }

func (s *Service) createInvitation(c *call) (response, error) {
	body, err := decodeBody[struct {
		Email           string `json:"email"`
		LifetimeSeconds int64  `json:"lifetime_seconds"`
	}](c)
	if err := cmp.Or(err, validateEmail(body.Email)); err != nil {
		return response{}, err
	}
	if maxSeconds := int64(maxInvitationLifetime.Seconds()); body.LifetimeSeconds < 1 || body.LifetimeSeconds > maxSeconds {
		return response{}, newProblem(http.StatusBadRequest, "lifetime_seconds must be from 1 to %d", maxSeconds)
	}
	key, value := memberKey{c.org, generateID()}, invitation{composeDottedI(body.Email), table.ComputeExpiryTime(s.db, time.Duration(body.LifetimeSeconds)*time.Second)}
	return commitWrite(s, c, http.StatusCreated, invitationResponse{key, value}, auditEvent{Action: "invite_member", Member: key.ID}, func(tx *ledger.Tx) error {
		invitations.InsertRecord(tx, key, value)
		return nil
	})
}

func (s *Service) listInvitations(c *call) (response, error) {
	return listOrgRecords(s, c, false, invitations.ListPage, func(record table.Record[memberKey, invitation]) invitationResponse {
		return invitationResponse{record.Key, record.Value}
	})
}

// countInvitations reads one total, whatever the count of records.
func (s *Service) countInvitations(c *call) (response, error) {
	count, err := invitationCounts.LoadTotal(c.Context(), s.db, c.org)
	if err != nil {
		return response{}, err
	}
	return newResponse(http.StatusOK, map[string]int64{"count": count})
}

// acceptInvitation replaces the invitation with a member of the same ID.
func (s *Service) acceptInvitation(c *call) (response, error) {
	body, err := decodeBody[struct {
		Name string `json:"name"`
	}](c)
	if err := cmp.Or(err, validateName("name", body.Name)); err != nil {
		return response{}, err
	}
	key := memberKey{c.org, c.PathValue("member")}
	return commitWrite(s, c, http.StatusCreated, key, auditEvent{Action: "accept_invitation", Member: key.ID}, func(tx *ledger.Tx) error {
		record, err := invitations.GetRecord(tx, key)
		if err != nil {
			return err
		}
		// The record stays for a moment after its time.
		if s.db.GetTimestamp().GetTime().After(record.Value.ExpiresAt) {
			return ledger.ErrNotFound
		}
		email := composeDottedI(record.Value.Email)
		if err := requireNoEmailVariant(tx, key, email); err != nil {
			return err
		}
		invitations.DeleteRecord(tx, key)
		members.InsertRecord(tx, key, member{Email: email, Name: body.Name})
		return nil
	})
}

// maxRevokedCount keeps the records of one request, with their index entries and count, below ledger.MaxTransactionKeys.
const maxRevokedCount = 1000

// revokeInvitations deletes up to maxRevokedCount invitations of the org.
func (s *Service) revokeInvitations(c *call) (response, error) {
	return commitWrite(s, c, http.StatusOK, struct{}{}, auditEvent{Action: "revoke_invitations"}, func(tx *ledger.Tx) error {
		invitations.DeleteRange(tx, table.Query{Prefix: tuple.Tuple{c.org}, Limit: maxRevokedCount})
		return nil
	})
}
