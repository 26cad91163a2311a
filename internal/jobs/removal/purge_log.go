package removal

import (
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition/sweep"
)

// A head keeps only the ID of a finished purge, because its ranges name the erased keys. The purge log has the whole purges
// for a few seconds, so that a standby need not search the partition for them. It is a hint: a missing entry costs only that search.
// Its first entry is empty. A database that never had a standby has no log.

const maxLoggedPurgeCount, maxPurgeLogSize = 256, 4 << 20

func (r Remover) updatePurgeLog(ctx context.Context, edit func([]head.Purge) []head.Purge) (logged []head.Purge, err error) {
	err = r.runStep(ctx, func(ctx context.Context) (err error) {
		logged, err = sweep.GetPurgeLog(r.partitions).UpdateItems(ctx, edit)
		return err
	})
	return logged, err
}

// logPurges precedes the first request of purges. It returns the whole log.
func (r Remover) logPurges(ctx context.Context, purges []head.Purge) ([]head.Purge, error) {
	return r.updatePurgeLog(ctx, func(logged []head.Purge) []head.Purge {
		if len(logged) == 0 {
			return nil
		}
		all := slices.Concat(omitPurges(logged[1:], purges), purges)
		firstIndex := len(all)
		for size := 0; firstIndex > max(len(all)-maxLoggedPurgeCount, 0); firstIndex-- {
			if size += all[firstIndex-1].GetSize(); size > maxPurgeLogSize {
				break
			}
		}
		return append([]head.Purge{{}}, all[firstIndex:]...)
	})
}

// unlogErasures removes those of logged that may name erased keys from the log, and the later entries
// that overlap erasedKeys. Another call of the same job may have added those, and may never finish.
func (r Remover) unlogErasures(ctx context.Context, logged []head.Purge, erasedKeys keyrange.Set) (err error) {
	if len(logged) > 0 {
		_, err = r.removeLoggedErasures(ctx, logged, erasedKeys)
	}
	return err
}

// ReadPurgeLog creates the log if it is missing, and returns its entries. It first removes those of expired that may name erased keys.
func (r Remover) ReadPurgeLog(ctx context.Context, expired []head.Purge) ([]head.Purge, error) {
	return r.removeLoggedErasures(ctx, expired, nil)
}

func (r Remover) removeLoggedErasures(ctx context.Context, selected []head.Purge, keys keyrange.Set) ([]head.Purge, error) {
	return r.updatePurgeLog(ctx, func(logged []head.Purge) []head.Purge {
		return append([]head.Purge{{}}, slices.DeleteFunc(logged[min(len(logged), 1):], func(purge head.Purge) bool {
			return sweep.MayNameErasedKeys(purge) && (containsPurge(selected, purge) || slices.ContainsFunc(purge.Ranges, keys.OverlapsRange))
		})...)
	})
}

func containsPurge(purges []head.Purge, purge head.Purge) bool {
	return slices.ContainsFunc(purges, func(other head.Purge) bool { return other.ID == purge.ID })
}

func omitPurges(purges, omitted []head.Purge) []head.Purge {
	return slices.DeleteFunc(purges, func(purge head.Purge) bool { return containsPurge(omitted, purge) })
}
