package sweep

import (
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// GetPurgeLog returns the log of package removal. It treats a damaged log as an empty one, so that it stops no erasure.
func GetPurgeLog(manager *partition.Manager) storeio.ListObject[head.Purge] {
	return storeio.ListObject[head.Purge]{
		Client: manager.Store, Name: manager.Directory.Names.GetStandbyPrefix() + "purges", Kind: codec.KindStandby,
		PutItem: head.PutPurge, GetItem: head.GetPurge, IgnoresDamage: true,
	}
}

// MayNameErasedKeys reports whether an entry of the purge log must leave it with the end of its erasure.
func MayNameErasedKeys(purge head.Purge) bool {
	return len(purge.Ranges) > 0 && purge.Removal != head.RemovalTrimmed && purge.Removal != head.RemovalJobCleanup
}

// sweepPurgeLog removes the entries of erasures that the log has had for ReclaimDelay, in which a running replicator has read them.
// A slow call of a completed job can add such an entry, and then be killed.
func (s *Sweeper) sweepPurgeLog(ctx context.Context) error {
	log := GetPurgeLog(s.manager)
	earlier, err := log.UpdateItems(ctx, func(logged []head.Purge) []head.Purge { return logged })
	if err != nil || !slices.ContainsFunc(earlier, MayNameErasedKeys) {
		return err
	}
	if err := background.SleepFor(ctx, s.manager.Settings.ReclaimDelay); err != nil {
		return err
	}
	_, err = log.UpdateItems(ctx, func(logged []head.Purge) []head.Purge {
		return slices.DeleteFunc(logged, func(purge head.Purge) bool {
			return MayNameErasedKeys(purge) && slices.ContainsFunc(earlier, func(other head.Purge) bool { return other.ID == purge.ID })
		})
	})
	return err
}
