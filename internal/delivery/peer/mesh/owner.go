package mesh

import (
	"slices"

	"github.com/nuvola-fleet/ledger/internal/placement"
)

// unitIDCandidateCount is how many random IDs GenerateUnitID chooses from.
const unitIDCandidateCount = 16

// FindOwner returns the member that serves unit, which is the hash of a head or the ID of a replica.
// An instance that is not a member finds none. One that reaches no other keeps its own units, and takes no more.
func (m *Mesh) FindOwner(unit uint64) (MemberID, bool) { return m.findOwnerExcept(unit, 0) }

// FindAlternate returns the member that serves unit if the result of FindOwner fails.
func (m *Mesh) FindAlternate(unit uint64) (MemberID, bool) {
	owner, _ := m.FindOwner(unit)
	return m.findOwnerExcept(unit, owner)
}

func (m *Mesh) findOwnerExcept(unit uint64, excluded MemberID) (MemberID, bool) {
	if !m.isMember() || m.isRejected.Load() {
		return 0, false
	}
	current := m.view.Load()
	if m.IsIsolated() {
		if excluded != m.self.ID && m.isServing() && current.table.Load().FindOwner(unit, current.assumeHealthy) == m.self.ID {
			return m.self.ID, true
		}
		return 0, false
	}
	owner := current.table.Load().FindOwner(unit, func(id MemberID) placement.Health {
		if id == excluded {
			return placement.Down
		}
		return m.getHealth(id)
	})
	return owner, owner != 0
}

// getHealth implements placement.HealthFunc.
func (m *Mesh) getHealth(id MemberID) placement.Health {
	current := m.view.Load()
	switch index, isFound := slices.BinarySearch(current.ids, id); {
	case !isFound || id == m.self.ID && !m.isServing():
		return placement.Down
	case id != m.self.ID:
		return current.getHealth(index)
	case m.isDegraded():
		return placement.Degraded
	default:
		return placement.Healthy
	}
}

func (m *Mesh) isDegraded() bool { return m.service.isCPULimited.Load() || m.isFlapping() }

// IsHealthy reports whether this instance is neither resigned, closing nor denied CPU time.
func (m *Mesh) IsHealthy() bool { return m.isServing() && !m.service.isCPULimited.Load() }

// HasGivenUpWork reports whether this instance is denied CPU time, and knows a healthy worker. It then refuses the calls for all units.
func (m *Mesh) HasGivenUpWork() bool {
	return m.service.isCPULimited.Load() && !m.IsIsolated() && !m.HasLegacyMembers() && m.getHealth(m.findCoordinator()) == placement.Healthy
}

func (m *Mesh) getTable() *placement.Table { return m.view.Load().table.Load() }

// HasLegacyMembers reports whether some member runs the second release.
func (m *Mesh) HasLegacyMembers() bool { return m.getTable().HasLegacyMembers() }

// GetWorkerCount returns the count of members to which units can be assigned.
func (m *Mesh) GetWorkerCount() int { return m.getTable().GetWorkerCount() }

// GenerateUnitID returns the ID for a new replica.
func (m *Mesh) GenerateUnitID() uint64 {
	var candidates [unitIDCandidateCount]uint64
	for index := range candidates {
		candidates[index] = m.Settings.GetRandom()
	}
	return m.getTable().SelectUnitID(candidates[:], m.getHealth)
}
