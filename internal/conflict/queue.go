package conflict

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/partition"
)

// MeasureQueue returns how many of blockers have advisory locks, and how long the first of those has waited. The
// length is 0 if the lease of that one has expired, so that the caller goes on to abort it. It seldom needs a lookup.
func (r *Resolver) MeasureQueue(ctx context.Context, blockers []Blocker) (length int, delay time.Duration, err error) {
	queue := slices.DeleteFunc(slices.Clone(blockers), func(b Blocker) bool {
		return !b.Holder.FindIntent(b.ID).IsQueued() || r.finalStatuses.Contains(b.Attempt)
	})
	slices.SortFunc(queue, func(first, second Blocker) int { return cmp.Compare(first.Priority, second.Priority) })
	for ; len(queue) > 0; queue = queue[1:] {
		first := queue[0]
		if !r.hasLease(&first.Owner, first.Status) {
			if first.Status, _, err = r.loadStatus(ctx, first.Attempt, partition.Freshness{MaxAge: toDuration(first.Expiry) / 4}); err != nil {
				return 0, 0, err
			}
		}
		if r.hasLease(&first.Owner, first.Status) {
			return len(queue), r.getAge(first.CreatedAt), nil
		}
		if first.IsPending() {
			break
		}
	}
	return 0, 0, nil
}
