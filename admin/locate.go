package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// KeyLocation is the result of [LocateKey]. Its JSON form omits the keys, which may not be UTF-8.
type KeyLocation struct {
	// ID identifies the partition in errors, spans and [WatchActivity].
	ID string `json:"id"`
	// Object is the name of the partition's head in the store.
	Object string `json:"object"`
	// The partition holds the keys [Start, End) of the namespace. An empty End is unbounded.
	Start, End string `json:"-"`
	// Owner is the address of the member that writes the partition, or empty if there is none.
	Owner string `json:"owner"`
	// Replicas has the addresses of the members that answer reads, or none if the owner does. Only members know how the replicas
	// divide a partition, as that is never stored. Any other instance lists the replicas of the whole partition.
	Replicas []string `json:"replicas"`
}

// LocateKey returns the partition of key, which need not exist, and the members that serve it.
func LocateKey(ctx context.Context, db *ledger.DB, namespace Namespace, key string) (location KeyLocation, err error) {
	prefix, isKnown := namespacePrefixes[namespace]
	if !isKnown {
		return location, fmt.Errorf("%w: namespace %q is unknown", ledger.ErrInvalidArgument, namespace)
	}
	instance := engine.UnwrapHandle(db)
	manager := instance.GetResolver().Partitions
	err = instance.RunOperation(ctx, "inspect", func(ctx context.Context) error {
		view, err := manager.LoadHead(ctx, prefix+key, manager.RequireFresh())
		if err != nil {
			return err
		}
		owners, err := loadOwners(ctx, manager)
		if err != nil {
			return err
		}
		start := view.Keys.Start
		location = KeyLocation{ID: engine.GetPartitionID(start), Object: manager.GetHeadName(start), Owner: owners.findOwner(start).Address, Replicas: []string{}}
		_, location.Start, location.End = splitRange(view.Keys.IntersectRange(keyrange.ForPrefix(prefix)))
		for _, unit := range owners.listReplicas(manager.Peers, start, prefix+key) {
			if address := owners.findMember(unit).Address; address != "" && !slices.Contains(location.Replicas, address) {
				location.Replicas = append(location.Replicas, address)
			}
		}
		return nil
	})
	slices.Sort(location.Replicas)
	return location, err
}

// listReplicas returns the units that serve reads of key. peers is nil in a store-only instance.
func (t *ownerTable) listReplicas(peers *peer.Service, start, key string) (units []uint64) {
	if peers != nil {
		if slice := peers.GetSliceMap(start).FindSlice(tree.SectionLive, keyrange.ForKey(key), false); slice != nil {
			return slice.Units
		}
	}
	for _, unit := range t.table.Units {
		if unit.Head == peer.HashHead(start) && unit.ID != unit.Head {
			units = append(units, unit.ID)
		}
	}
	return units
}
