package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/mesh"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

// Membership is the result of [InspectMembers].
type Membership struct {
	// PartitionCount comes from the directory, which can lack recent splits and merges.
	PartitionCount int `json:"partition_count"`
	// Members lists the instances in peer mode, by address.
	Members []MemberInfo `json:"members"`
}

// MemberInfo describes one instance in peer mode.
type MemberInfo struct {
	// ID is new each time that a process opens the database.
	ID      string `json:"id"`
	Address string `json:"address"`
	// IsSuspected means that another member cannot reach it, and is going to remove it unless it objects.
	IsSuspected bool `json:"is_suspected"`
	// PartitionCount is how many partitions it owns if all members without a suspicion reach each other.
	PartitionCount int `json:"partition_count"`
}

// InspectMembers returns the instances in peer mode and their shares of the partitions. It reads no
// head and contacts no member, so it takes a few round trips to the store at any database size.
func InspectMembers(ctx context.Context, db *ledger.DB) (membership Membership, err error) {
	instance := engine.UnwrapHandle(db)
	err = instance.RunUnboundedOperation(ctx, "inspect", func(ctx context.Context) error {
		owners, err := loadOwners(ctx, instance.GetResolver().Partitions)
		if err != nil {
			return err
		}
		for _, start := range owners.starts {
			owners.findOwner(start).PartitionCount++
		}
		membership = Membership{PartitionCount: len(owners.starts), Members: []MemberInfo{}}
		for _, member := range owners.members {
			membership.Members = append(membership.Members, *member)
		}
		return nil
	})
	slices.SortFunc(membership.Members, func(first, second MemberInfo) int {
		return cmp.Or(cmp.Compare(first.Address, second.Address), cmp.Compare(first.ID, second.ID))
	})
	return membership, err
}

// ownerTable is the stored roster and the start keys in the directory.
type ownerTable struct {
	starts     []string
	members    map[mesh.MemberID]*MemberInfo
	healthyIDs []mesh.MemberID
}

func loadOwners(ctx context.Context, manager *partition.Manager) (*ownerTable, error) {
	table := &ownerTable{members: map[mesh.MemberID]*MemberInfo{}}
	var members []mesh.Member
	err := background.RunParallel(ctx, 2, func(ctx context.Context, index int) (err error) {
		if index == 0 {
			table.starts, err = manager.Directory.ListStarts(ctx, keyrange.Range{})
		} else {
			members, err = mesh.ListMembers(ctx, manager.Store, manager.Directory.Names)
		}
		return err
	})
	for _, member := range members {
		table.members[member.ID] = &MemberInfo{ID: fmt.Sprintf("%016x", member.ID), Address: member.Address, IsSuspected: member.SuspectedVersion != 0}
		if member.SuspectedVersion == 0 {
			table.healthyIDs = append(table.healthyIDs, member.ID)
		}
	}
	return table, err
}

// findOwner returns an empty MemberInfo if there is no healthy member.
func (t *ownerTable) findOwner(start string) *MemberInfo {
	if len(t.healthyIDs) == 0 {
		return &MemberInfo{}
	}
	return t.members[mesh.FindOwnerAmong(t.healthyIDs, peer.HashHead(start))]
}
