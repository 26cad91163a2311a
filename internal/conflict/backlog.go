package conflict

import (
	"context"
	"math"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// ClearExpiredIntents resolves the expired intents of view, if they are many or large. It is for
// a process that may end before noticeExpiredIntents has done so.
func (r *Resolver) ClearExpiredIntents(ctx context.Context, view *partition.View) error {
	var expired []Blocker
	size := 0
	for index := range view.Intents {
		if in := &view.Intents[index]; !r.hasLease(&in.Owner, head.Status{}) {
			expired, size = append(expired, Blocker{Owner: in.Owner, IntentView: view}), size+in.GetSize()
		}
	}
	if len(expired) < policy.MinExpiredIntentCount && size < policy.MinExpiredIntentSize {
		return nil
	}
	if err := r.LoadStatuses(ctx, expired); err != nil {
		return err
	}
	expired = slices.DeleteFunc(expired, func(b Blocker) bool { return r.hasLease(&b.Owner, b.Status) })
	// The youngest possible waiter aborts only the attempts whose leases have expired.
	if err := r.WaitForBlockers(ctx, &head.Owner{Priority: math.MaxUint64}, expired); err != nil {
		return err
	}
	return background.RunParallel(ctx, len(expired), func(ctx context.Context, index int) error {
		return r.ClearIntent(ctx, view, &expired[index].Owner)
	})
}
