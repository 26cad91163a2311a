package removal

import (
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/jobs"
)

// excludeProtectedHistory divides purge, the trim of policy, into purges that keep the history of the unfinished imports and restores.
// The job of a tenant delays only that tenant's trims. A job that starts after this call has a cutoff above the timestamps of purge.
func (r Remover) excludeProtectedHistory(ctx context.Context, policy *Policy, purge head.Purge) ([]head.Purge, error) {
	protections, err := jobs.ListProtections(ctx, r.engine, purge.Scope)
	purges := []head.Purge{purge}
	for _, protection := range protections {
		if protection.Timestamp >= purge.MaxEndTimestamp || !purge.Pattern.MayMatchRange(protection.Keys) {
			continue
		}
		r.partitions.Settings.Logger.WarnContext(ctx, "ledger: an unfinished job delays the removal of history; complete or cancel it", "policy", policy.Name, "job", protection.JobID)
		if protection.HasInputBounds {
			protection.Keys = purge.Scope
		}
		purges = slices.Concat(divideEachPurge(purges, protection)...)
	}
	return purges, err
}

func divideEachPurge(purges []head.Purge, protection jobs.Protection) [][]head.Purge {
	divided := make([][]head.Purge, len(purges))
	for index, purge := range purges {
		for keys, isProtected := range (keyrange.Set{protection.Keys}).DivideRange(purge.Scope) {
			part := purge
			if part.Ranges, part.Scope = (keyrange.Set{keys}), keys; isProtected {
				part.MaxTimestamp, part.MaxEndTimestamp = min(part.MaxTimestamp, protection.Timestamp), min(part.MaxEndTimestamp, protection.Timestamp)
				part.MaxStatusTimestamp = min(part.MaxStatusTimestamp, protection.Timestamp)
			}
			divided[index] = append(divided[index], part)
		}
	}
	return divided
}
