package conflict

import (
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/atomicmax"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
)

// BoundCommitTimestamps returns a timestamp at or above that of each of owners that had committed when freshness was
// required. It reads the clock of each status object once, however many attempts share it: no commit is above that clock.
func (r *Resolver) BoundCommitTimestamps(ctx context.Context, owners []head.Owner, freshness partition.Freshness) (uint64, error) {
	var bound atomicmax.Uint64
	var starts []string
	keysByStart := map[string][]string{}
	for index := range owners {
		owner := &owners[index]
		if status, found := r.finalStatuses.Peek(owner.Attempt); found {
			bound.RaiseValue(status.Timestamp)
			continue
		}
		start, err := r.Partitions.Directory.FindStart(ctx, directory.Position{Key: owner.PrimaryKey})
		if err != nil {
			return 0, err
		}
		if keysByStart[start] == nil {
			starts = append(starts, start)
		}
		keysByStart[start] = append(keysByStart[start], owner.PrimaryKey)
	}
	err := background.RunParallel(ctx, len(starts), func(ctx context.Context, index int) error {
		for keys := keysByStart[starts[index]]; len(keys) > 0; { // The directory may lack a split.
			r.Telemetry.CountEvent(telemetry.IntentLookedUp)
			view, err := r.Partitions.LoadExtent(ctx, head.Extent{Keys: keyrange.ForKey(keys[0])}, freshness)
			if err != nil {
				return err
			}
			bound.RaiseValue(view.Clock)
			keys = slices.DeleteFunc(keys, view.Keys.ContainsKey)
		}
		return nil
	})
	return bound.GetValue(), err
}
