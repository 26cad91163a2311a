package ledger

import (
	"context"
	"fmt"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
)

// Retention limits how long data is kept. An age is 0 or at least one second, and one must be set.
//
// Nothing is removed before both the instance's clock and the store's have passed its age. It is removed by the
// next pass after that. Passes run every sixteenth of the shorter age, and at least daily.
type Retention struct {
	// MaxAge, if set, is the time after its last write at which a value is deleted.
	MaxAge time.Duration
	// HistoryAge, if set, is how long a version stays readable after it was replaced or deleted. Otherwise
	// such a version is removed once it has MaxAge, and only timestamps since the previous pass are sure to be readable.
	HistoryAge time.Duration
}

// DeclareRetention applies retention to the keys that have prefix, in the background, until Close. Declare it
// in every instance: they share the work. The database stores the longest ages that were ever declared for
// any of the keys, and those apply. A shorter declaration is logged, and takes effect only with ShortenRetention.
// The ages are stored in the background. Close, and this instance's commits of the keys, wait for that.
//
// It returns ErrInvalidArgument if prefix is empty or overlaps an earlier one, or if the store reports no time.
func (db *DB) DeclareRetention(prefix string, retention Retention) error {
	if prefix == "" {
		return fmt.Errorf("%w: the prefix of a retention is empty, which would select all keys", ErrInvalidArgument)
	}
	scan, err := Query{Prefix: prefix}.getScan()
	if err != nil {
		return err
	}
	return removal.NewRemover(db.getEngine()).DeclarePolicy(&removal.Policy{
		Name: prefix, Keys: scan.Keys, Pattern: keyrange.Pattern{Records: keyrange.WithoutRecords},
		MaxAge: retention.MaxAge, HistoryAge: retention.HistoryAge,
	})
}

// DeclareIdempotencyRetention expires idempotency records at maxAge, except those in groups of package table. A
// call that is repeated after that commits again. Each pass searches all keys for the records of WithIdempotencyPrefix.
func (db *DB) DeclareIdempotencyRetention(maxAge time.Duration) error {
	for _, namespace := range []string{keyrange.IdempotencyNamespace, keyrange.UserNamespace} {
		policy := &removal.Policy{Name: "idempotency records", Keys: keyrange.ForPrefix(namespace), Pattern: keyrange.Pattern{Records: keyrange.OnlyRecords}, MaxAge: maxAge}
		if err := removal.NewRemover(db.getEngine()).DeclarePolicy(policy); err != nil {
			return err
		}
	}
	return nil
}

// ShortenRetention makes the ages that this instance has declared the stored ones, even where they are shorter, and logs each change.
// The next pass then removes the older data, which cannot be undone. Call it once, after every instance runs with the
// new declarations, and never at startup: an instance that starts with longer ages stores those again.
func (db *DB) ShortenRetention(ctx context.Context) error {
	return db.getEngine().RunUnboundedOperation(ctx, "shorten_retention", removal.NewRemover(db.getEngine()).ShortenPolicies)
}

// ApplyRetention runs a pass of each declared retention now. Only a deployment without long-lived instances needs it.
func (db *DB) ApplyRetention(ctx context.Context) error {
	return db.getEngine().RunUnboundedOperation(ctx, "apply_retention", removal.NewRemover(db.getEngine()).ApplyPolicies)
}
