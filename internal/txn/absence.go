package txn

import (
	"context"
	"errors"

	"github.com/nuvola-fleet/ledger/internal/base/background"
)

var errKeyHasValue = errors.New("the key has a value")

// findAbsenceRevision returns head.Request.AbsenceRevision for the Commit of p, or 0 if the head must
// search its tree. An owner caches no leaves, so that search would add a round trip to the Commit.
// This one overlaps any prewrites, and reads through the pooled cache.
func (a *attempt) findAbsenceRevision(ctx context.Context, p *part) uint64 {
	checks, view := selectAbsenceChecks(p.writes), p.view
	if view.Excerpt == nil || len(checks) == 0 || !view.Keys.ContainsRange(p.span) {
		return 0
	}
	err := background.RunParallel(ctx, len(checks), func(ctx context.Context, index int) error {
		entry, found, err := view.FindVersion(ctx, a.partitions.Objects, checks[index].Key)
		if found && !entry.IsTombstone() {
			return errKeyHasValue
		}
		return err
	})
	if err != nil {
		return 0
	}
	return view.Revision
}
