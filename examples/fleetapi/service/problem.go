package service

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
)

// problemError is an error response, in the format of RFC 9457.
type problemError struct {
	Status int    `json:"status"`
	Detail string `json:"detail"`
}

func (p *problemError) Error() string { return p.Detail }

func newProblem(status int, format string, arguments ...any) error {
	return &problemError{status, fmt.Sprintf(format, arguments...)}
}

// isRetryable reports whether the client should repeat the request unchanged.
func (p *problemError) isRetryable() bool {
	return p.Status == http.StatusServiceUnavailable || p.Status == http.StatusGatewayTimeout
}

// classifyError maps err to a response. The text of a database error is never
// sent, because it can name objects and other orgs' records.
func classifyError(err error) *problemError {
	if known, isProblem := errors.AsType[*problemError](err); isProblem {
		return known
	}
	if duplicate, isDuplicate := errors.AsType[*table.UniquenessError](err); isDuplicate {
		subject := "the org ID"
		switch duplicate.Table {
		case members.GetName():
			subject = "the email"
		case slugs.GetName():
			subject = "the slug"
		case invitations.GetName():
			return &problemError{http.StatusConflict, "the email has an invitation"}
		}
		return &problemError{http.StatusConflict, subject + " is taken"}
	}
	switch {
	case errors.Is(err, ledger.ErrUnknownOutcome):
		return &problemError{http.StatusGatewayTimeout, "the request may have been applied; repeat it with the same Idempotency-Key"}
	case errors.Is(err, ledger.ErrRetryable), errors.Is(err, ledger.ErrClosed), errors.Is(err, table.ErrIndexNotReady):
		return &problemError{http.StatusServiceUnavailable, "the request was not applied; repeat it"}
	case errors.Is(err, ledger.ErrIdempotencyKeyReused):
		return &problemError{http.StatusUnprocessableEntity, "the Idempotency-Key was used for a different request"}
	case errors.Is(err, ledger.ErrEarlierCallFailed):
		return &problemError{http.StatusConflict, "an earlier request with this Idempotency-Key has failed"}
	case errors.Is(err, ledger.ErrHistoryUnavailable):
		return &problemError{http.StatusGone, "the snapshot is no longer available; repeat the request without a cursor"}
	case errors.Is(err, ledger.ErrNotFound):
		return &problemError{http.StatusNotFound, "the record does not exist"}
	case errors.Is(err, ledger.ErrConditionFailed):
		return &problemError{http.StatusConflict, "the sum would be negative or overflow"}
	case errors.Is(err, ledger.ErrInvalidArgument):
		return &problemError{http.StatusBadRequest, "the cursor or another parameter is invalid"}
	case errors.Is(err, ledger.ErrTooLarge):
		return &problemError{http.StatusRequestEntityTooLarge, "a parameter is too large"}
	}
	return &problemError{http.StatusInternalServerError, "internal error"}
}
