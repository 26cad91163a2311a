package table

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/jobs/expiry"
)

// DeclareExpiry deletes each record of the table of index once its time in index has passed, in the background, until db is closed.
// Declare it in every instance: one of them does the work. A time at or before the Unix epoch, such as the zero time, never expires.
//
// The deletion is an ordinary commit, normally within 2 s. It is never before the clocks of both the instance and the store have passed the
// time, and never of a record whose time a commit has moved to the future. Until then, reads and writes find the record unchanged.
//
// It returns ledger.ErrInvalidArgument if index is multivalued or already declared, or if the store reports no time.
func DeclareExpiry[K, V any](db *ledger.DB, index *Index[time.Time, K, V]) error {
	return expiry.DeclareExpiry(engine.UnwrapHandle(db), index.index)
}

// ApplyExpiry deletes the records that DeclareExpiry would delete now. Only a deployment without long-lived instances needs it.
// It skips a record that it cannot decode or delete, and returns that error at the end.
func ApplyExpiry[K, V any](ctx context.Context, db *ledger.DB, index *Index[time.Time, K, V]) error {
	e := engine.UnwrapHandle(db)
	return e.RunUnboundedOperation(ctx, "apply_expiry", func(ctx context.Context) error { return expiry.ApplyExpiry(ctx, e, index.index) })
}

// ComputeExpiryTime returns the time, in UTC, that is lifetime from now. It uses the later of the
// instance's clock and the store's, so that one clock that is behind does not shorten lifetime.
func ComputeExpiryTime(db *ledger.DB, lifetime time.Duration) time.Time {
	return engine.UnwrapHandle(db).GetResolver().Store.GetLatestTime().Add(lifetime).UTC()
}
