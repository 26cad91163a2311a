package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/mesh"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/placement"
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
	// ReplicaCount is how many busy read replicas it holds.
	ReplicaCount int        `json:"replica_count"`
	Role         MemberRole `json:"role"`
}

// A MemberRole says which work a member takes.
type MemberRole string

// Roles.
const (
	// RoleWorker owns partitions and holds replicas.
	RoleWorker MemberRole = "worker"
	// RoleCoordinator is the worker that last assigned them.
	RoleCoordinator MemberRole = "coordinator"
	// RoleDrained is a worker after [DrainMember].
	RoleDrained MemberRole = "drained"
	// RoleClient was opened with [ledger.WithoutPeerWork].
	RoleClient MemberRole = "client"
)

// InspectMembers returns the instances in peer mode and their shares of the partitions. It reads no
// head and contacts no member, so it takes a few round trips to the store at any database size.
func InspectMembers(ctx context.Context, db *ledger.DB) (membership Membership, err error) {
	instance := engine.UnwrapHandle(db)
	err = instance.RunOperation(ctx, "inspect", func(ctx context.Context) error {
		owners, err := loadOwners(ctx, instance.GetResolver().Partitions)
		if err != nil {
			return err
		}
		for _, start := range owners.starts {
			owners.findOwner(start).PartitionCount++
		}
		for _, unit := range owners.table.Units {
			if unit.ID != unit.Head {
				owners.findMember(unit.ID).ReplicaCount++
			}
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

// ownerTable is the stored roster and assignment, and the start keys in the directory.
type ownerTable struct {
	starts  []string
	members map[mesh.MemberID]*MemberInfo
	stored  *mesh.StoredAssignment
	table   *placement.Table
}

func loadOwners(ctx context.Context, manager *partition.Manager) (*ownerTable, error) {
	t := &ownerTable{members: map[mesh.MemberID]*MemberInfo{}, stored: mesh.NewStoredAssignment(manager.Store, manager.Directory.Names)}
	var members []mesh.Member
	err := background.RunParallel(ctx, 3, func(ctx context.Context, index int) (err error) {
		switch index {
		case 0:
			t.starts, err = manager.Directory.ListStarts(ctx, keyrange.Range{})
		case 1:
			members, err = mesh.ListMembers(ctx, manager.Store, manager.Directory.Names)
		default:
			err = t.stored.LoadAssignment(ctx)
		}
		return err
	})
	for _, member := range members {
		t.members[member.ID] = &MemberInfo{
			ID: fmt.Sprintf("%016x", member.ID), Address: member.Address, IsSuspected: member.SuspectedVersion != 0, Role: getRole(member.ID, t.stored.Assignment),
		}
	}
	t.table = placement.NewTable(slices.Sorted(maps.Keys(t.members)), t.stored.Assignment)
	return t, err
}

func getRole(id mesh.MemberID, assignment *placement.Assignment) MemberRole {
	switch {
	case id.IsClient():
		return RoleClient
	case assignment.IsDrained(id):
		return RoleDrained
	case id == assignment.Coordinator:
		return RoleCoordinator
	default:
		return RoleWorker
	}
}

// findOwner returns an empty MemberInfo if there is no healthy member.
func (t *ownerTable) findOwner(start string) *MemberInfo { return t.findMember(peer.HashHead(start)) }

func (t *ownerTable) findMember(unit uint64) *MemberInfo {
	return cmp.Or(t.members[t.table.FindOwner(unit, func(id mesh.MemberID) placement.Health {
		if member := t.members[id]; member == nil || member.IsSuspected {
			return placement.Down
		}
		return placement.Healthy
	})], &MemberInfo{})
}
