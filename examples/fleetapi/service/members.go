package service

import (
	"cmp"
	"errors"
	"net/http"
	"net/mail"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
)

const maxEmailSize = 254

type memberResponse struct {
	memberKey
	member
	// ActiveVersion is set by findMember.
	ActiveVersion string `json:"active_version,omitempty"`
}

func validateEmail(email string) error {
	if address, err := mail.ParseAddress(email); err != nil || address.Address != email || len(email) > maxEmailSize {
		return newProblem(http.StatusBadRequest, "email must be a plain address such as ada@example.com")
	}
	return nil
}

func decodeMember(c *call) (member, error) {
	value, err := decodeBody[member](c)
	return member{composeDottedI(value.Email), value.Name}, cmp.Or(err, validateEmail(value.Email), validateName("name", value.Name))
}

func (s *Service) createMember(c *call) (response, error) {
	value, err := decodeMember(c)
	if err != nil {
		return response{}, err
	}
	key := memberKey{c.org, generateID()}
	event := auditEvent{Action: "create_member", Member: key.ID}
	return commitWrite(s, c, http.StatusCreated, memberResponse{memberKey: key, member: value}, event, func(tx *ledger.Tx) error {
		if err := requireNoEmailVariant(tx, key, value.Email); err != nil {
			return err
		}
		members.InsertRecord(tx, key, value) // The commit fails if membersByEmail has the email.
		return nil
	})
}

func (s *Service) updateMember(c *call) (response, error) {
	value, err := decodeMember(c)
	if err != nil {
		return response{}, err
	}
	key := memberKey{c.org, c.PathValue("member")}
	event := auditEvent{Action: "update_member", Member: key.ID}
	return commitWrite(s, c, http.StatusOK, memberResponse{memberKey: key, member: value}, event, func(tx *ledger.Tx) error {
		current, err := members.GetRecord(tx, key)
		if err == nil && foldEmail(current.Value.Email) != foldEmail(value.Email) {
			err = requireNoEmailVariant(tx, key, value.Email)
		}
		if err != nil {
			return err
		}
		members.PutRecord(tx, key, value)
		return nil
	})
}

func (s *Service) deleteMember(c *call) (response, error) {
	key := memberKey{c.org, c.PathValue("member")}
	return commitWrite(s, c, http.StatusOK, key, auditEvent{Action: "delete_member", Member: key.ID}, func(tx *ledger.Tx) error {
		if _, err := members.GetRecord(tx, key); err != nil {
			return err
		}
		members.DeleteRecord(tx, key)
		return nil
	})
}

func (s *Service) listMembers(c *call) (response, error) {
	return listOrgRecords(s, c, false, members.ListPage, func(record table.Record[memberKey, member]) memberResponse {
		return memberResponse{memberKey: record.Key, member: record.Value}
	})
}

// findMember reads the member and, with ?channel=, the active version of that
// channel in the member's org, from one snapshot.
func (s *Service) findMember(c *call) (response, error) {
	email, channel := c.PathValue("email"), c.URL.Query().Get("channel")
	if err := validateEmail(email); err != nil {
		return response{}, err
	}
	var found memberResponse
	err := s.db.RunReadTransaction(c.Context(), func(tx *ledger.ReadTx) error {
		record, err := findMemberByEmail(tx, email, memberKey{})
		found = memberResponse{memberKey: record.Key, member: record.Value}
		if err != nil || channel == "" {
			return err
		}
		pointer, err := pointers.GetRecord(tx, channelKey{record.Key.Org, channel})
		if found.ActiveVersion = pointer.Value; errors.Is(err, ledger.ErrNotFound) {
			return nil
		}
		return err
	})
	if err != nil {
		return response{}, err
	}
	return newResponse(http.StatusOK, found)
}
