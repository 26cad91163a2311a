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

// KeyLocation is the result of [LocateKey]. Its JSON form omits Start and End, which may not be UTF-8.
type KeyLocation struct {
	// ID identifies the partition in errors, spans and [WatchActivity].
	ID string `json:"id"`
	// Object is the name of the partition's head in the store.
	Object string `json:"object"`
	// The partition holds the keys [Start, End) of the namespace. An empty End is unbounded.
	Start, End string `json:"-"`
	// StartText is the readable form of the partition's first key, which may be in an earlier namespace.
	StartText string `json:"start"`
	// Owner is the address of the member that writes the partition, or empty if there is none.
	Owner string `json:"owner"`
	// Replicas has the addresses of the members that answer reads, or none if the owner does. Only members know how the replicas
	// divide a partition, as that is never stored. Any other instance lists the replicas of the whole partition.
	Replicas []string `json:"replicas"`
}

// LocateKey returns the partition of key, which need not exist, and the members that serve it.
func LocateKey(ctx context.Context, db *ledger.DB, namespace Namespace, key string) (KeyLocation, error) {
	locations, err := locateRange(ctx, db, namespace, key, keyrange.ForKey)
	if err != nil {
		return KeyLocation{}, err
	}
	return locations[0], nil
}

// LocatePrefix is [LocateKey] for each partition that can hold a key with prefix, in key order. It reads each of their heads.
// The methods GetKeyPrefix of package table return the prefix of a tenant or of a record.
func LocatePrefix(ctx context.Context, db *ledger.DB, namespace Namespace, prefix string) ([]KeyLocation, error) {
	return locateRange(ctx, db, namespace, prefix, keyrange.ForPrefix)
}

func locateRange(ctx context.Context, db *ledger.DB, namespace Namespace, key string, getRange func(string) keyrange.Range) (locations []KeyLocation, err error) {
	prefix, isKnown := namespacePrefixes[namespace]
	if !isKnown {
		return nil, fmt.Errorf("%w: namespace %q is unknown", ledger.ErrInvalidArgument, namespace)
	}
	instance := engine.UnwrapHandle(db)
	manager := instance.GetResolver().Partitions
	err = instance.RunOperation(ctx, "inspect", func(ctx context.Context) error {
		segments, err := manager.LoadRange(ctx, getRange(prefix+key), manager.RequireFresh())
		if err != nil {
			return err
		}
		owners, err := loadOwners(ctx, manager)
		if err != nil {
			return err
		}
		for _, segment := range segments {
			start := segment.View.Keys.Start
			location := KeyLocation{
				ID: engine.GetPartitionID(start), Object: manager.GetHeadName(start), StartText: instance.DescribeKey(start).String(),
				Owner: owners.findOwner(start).Address, Replicas: []string{},
			}
			_, location.Start, location.End = splitRange(segment.View.Keys.IntersectRange(keyrange.ForPrefix(prefix)))
			for _, unit := range owners.listReplicas(manager.Peers, start, segment.Keys) {
				if address := owners.findMember(unit).Address; address != "" && !slices.Contains(location.Replicas, address) {
					location.Replicas = append(location.Replicas, address)
				}
			}
			slices.Sort(location.Replicas)
			locations = append(locations, location)
		}
		return nil
	})
	return locations, err
}

// listReplicas returns the units that serve reads of keys. peers is nil in a store-only instance.
func (t *ownerTable) listReplicas(peers *peer.Service, start string, keys keyrange.Range) (units []uint64) {
	if peers != nil && keys.IsSingleKey() {
		if slice := peers.SliceMaps.GetSliceMap(start).FindSlice(tree.SectionLive, keys, false); slice != nil {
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
