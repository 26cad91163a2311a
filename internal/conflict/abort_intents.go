package conflict

import (
	"context"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

// AbortIntents returns when every attempt that had a selected intent in a head of keys is committed or aborted.
func (r *Resolver) AbortIntents(ctx context.Context, keys keyrange.Range, isSelected func(*head.Intent) bool) error {
	return r.Partitions.VisitHeads(ctx, keyrange.Set{keys}, func(ctx context.Context, view *partition.View, _ keyrange.Set) (*partition.View, error) {
		return view, background.RunParallel(ctx, len(view.Intents), func(ctx context.Context, index int) (err error) {
			if in := &view.Intents[index]; isSelected(in) {
				_, _, err = r.AbortAttempt(ctx, in.Attempt)
			}
			return err
		})
	})
}
