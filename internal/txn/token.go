package txn

import (
	"context"
	"errors"
	"fmt"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// UnknownOutcomeError means that a Commit was sent and Err ended the wait for its outcome.
type UnknownOutcomeError struct {
	Token string
	Err   error
}

func (e *UnknownOutcomeError) Error() string { return failure.FormatUnknownOutcome(e.Err) }

// Unwrap makes e match ErrUnknownOutcome and whatever Err matches, but never ErrRetryable.
func (e *UnknownOutcomeError) Unwrap() []error {
	return []error{failure.ErrUnknownOutcome, failure.HideRetryable(e.Err)}
}

func (d *dependencies) encodeToken(attempt head.Attempt) string {
	var e codec.Encoder
	e.PutFixed(d.partitions.Directory.Names.ID[:])
	head.PutAttempt(&e, attempt)
	return codec.SealText(codec.KindToken, e.Bytes)
}

// ResolveToken returns the final outcome of a token's attempt, which it aborts if it is still pending.
func (r *Runner) ResolveToken(ctx context.Context, token string) (commit Commit, isCommitted bool, err error) {
	d, err := codec.OpenText(codec.KindToken, token)
	if err != nil {
		return commit, false, fmt.Errorf("%w: token: %w", failure.ErrInvalidArgument, err)
	}
	var databaseID storeio.DatabaseID
	d.GetFixed(databaseID[:])
	attempt := head.GetAttempt(d)
	if d.FinishDecoding() != nil || databaseID != r.partitions.Directory.Names.ID {
		return commit, false, fmt.Errorf("%w: token is malformed or belongs to another database", failure.ErrInvalidArgument)
	}
	view, err := r.partitions.LoadHead(ctx, attempt.PrimaryKey, r.partitions.RequireFresh())
	if err != nil {
		return commit, false, &UnknownOutcomeError{Token: token, Err: err}
	}
	if attempt.BaseRevision > view.Revision+delivery.MaxRevisionLead {
		// The watermark might never pass its abort record.
		return commit, false, fmt.Errorf("%w: token names revision %d of a partition that is at revision %d",
			failure.ErrInvalidArgument, attempt.BaseRevision, view.Revision)
	}
	if err := r.partitions.Directory.Format.RequireWritableFormat(ctx); err != nil {
		return Commit{}, false, err
	}
	status, err := r.resolver.DecideAttempt(ctx, attempt)
	if errors.Is(err, failure.ErrHistoryUnavailable) {
		return commit, false, err
	}
	if err != nil {
		return commit, false, &UnknownOutcomeError{Token: token, Err: err}
	}
	if status.State != head.StateCommitted {
		return commit, false, nil
	}
	if err := r.waitToAcknowledge(ctx, status.Timestamp, r.partitions.GetMaxWallMicros()); err != nil {
		return commit, false, &UnknownOutcomeError{Token: token, Err: err}
	}
	return Commit{Timestamp: status.Timestamp, Transaction: attempt.ID}, true, nil
}
