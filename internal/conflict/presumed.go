package conflict

import (
	"context"
	"fmt"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

// A purge removes the commit record of an attempt only after all its intents are resolved. So
// a presumed abort is right for every intent that still exists, and for nothing else.

var (
	errIntentOutdated   = fmt.Errorf("%w: %w", failure.ErrRetryable, partition.ErrIntentOutdated)
	errAbortUnconfirmed = fmt.Errorf("%w: a purge may have removed the commit record of an intent", failure.ErrRetryable)
)

// ConfirmAbort returns status, which is presumed, as certain if the attempt's intent in intentView still exists.
func (r *Resolver) ConfirmAbort(ctx context.Context, intentView *partition.View, status head.Status) (head.Status, error) {
	segments, err := r.Partitions.LoadRange(ctx, intentView.Keys, r.Partitions.RequireFresh())
	if err != nil {
		return head.Status{}, err
	}
	if !slices.ContainsFunc(segments, func(segment partition.Segment) bool { return segment.View.FindIntent(status.ID) != nil }) {
		return head.Status{}, errIntentOutdated
	}
	status.IsPresumed = false
	return r.RememberStatus(status), nil
}

// DecideAttempt is AbortAttempt for a caller that needs the true outcome. It returns
// ErrHistoryUnavailable if the attempt's commit record may have been removed.
func (r *Resolver) DecideAttempt(ctx context.Context, attempt head.Attempt) (head.Status, error) {
	status, _, err := r.AbortAttempt(ctx, attempt)
	if status.IsPresumed {
		return head.Status{}, fmt.Errorf("%w: an erasure or a retention policy has removed the commit records of that time", failure.ErrHistoryUnavailable)
	}
	return status, err
}
