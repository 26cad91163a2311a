package conflict

import (
	"context"

	"github.com/nuvola-fleet/ledger/internal/format/head"
)

// LoadCurrentStatus returns a status that attempt has had during the call. It may be a presumed abort.
func (r *Resolver) LoadCurrentStatus(ctx context.Context, attempt head.Attempt) (head.Status, error) {
	status, _, err := r.loadStatus(ctx, attempt, r.Partitions.RequireFresh())
	return status, err
}
