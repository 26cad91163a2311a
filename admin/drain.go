package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/mesh"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/placement"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// DrainMember moves the partitions and replicas of a member to the others, one per second, and keeps it from getting
// new ones. member is an ID or an address from [InspectMembers]. The member still serves its own application.
//
// It returns once nothing is assigned to the member. If ctx ends first, the members finish the drain by themselves. It lasts until
// [ResumeMember], or until the member closes. The error is ErrInvalidArgument if member is unknown, is no worker, or is the last one.
func DrainMember(ctx context.Context, db *ledger.DB, member string) error {
	instance := engine.UnwrapHandle(db)
	return instance.RunUnboundedOperation(ctx, "drain", func(ctx context.Context) error {
		manager := instance.GetResolver().Partitions
		ids, err := storeDrain(ctx, manager, member, true)
		// The coordinator has to notice the drain even if it moves nothing, as idle partitions follow a hash of the other workers.
		for delay := 3 * policy.BalanceInterval; err == nil; delay = policy.BalanceInterval {
			var owners *ownerTable
			if err = background.SleepFor(ctx, delay); err == nil {
				owners, err = loadOwners(ctx, manager)
			}
			if err == nil && !slices.ContainsFunc(owners.table.Units, func(unit placement.Unit) bool {
				return slices.Contains(ids, unit.Member) && owners.members[unit.Member] != nil
			}) {
				return nil
			}
		}
		return err
	})
}

// ResumeMember undoes [DrainMember]. The member gets work again where that evens out the load.
func ResumeMember(ctx context.Context, db *ledger.DB, member string) error {
	instance := engine.UnwrapHandle(db)
	return instance.RunOperation(ctx, "drain", func(ctx context.Context) error {
		_, err := storeDrain(ctx, instance.GetResolver().Partitions, member, false)
		return err
	})
}

// storeDrain returns the IDs that member names. After a restart, an address has two until the earlier one is evicted.
func storeDrain(ctx context.Context, manager *partition.Manager, member string, isDrained bool) ([]mesh.MemberID, error) {
	owners, err := loadOwners(ctx, manager)
	if err != nil {
		return nil, err
	}
	rosterIDs := slices.Sorted(maps.Keys(owners.members))
	ids := slices.DeleteFunc(slices.Clone(rosterIDs), func(id mesh.MemberID) bool {
		return !id.IsWorker() || owners.members[id].ID != member && owners.members[id].Address != member
	})
	if len(ids) == 0 {
		return nil, fmt.Errorf("%w: no worker has the ID or address %q", ledger.ErrInvalidArgument, member)
	}
	for isStored := false; !isStored && err == nil; {
		next := owners.stored.Assignment
		for _, id := range ids {
			next = next.WithDrain(id, isDrained)
		}
		if placement.NewTable(rosterIDs, next).GetWorkerCount() == 0 {
			return nil, fmt.Errorf("%w: %q is the last worker", ledger.ErrInvalidArgument, member)
		}
		isStored, err = owners.stored.ReplaceAssignment(ctx, next)
	}
	return ids, err
}
