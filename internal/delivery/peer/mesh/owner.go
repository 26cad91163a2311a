package mesh

import "slices"

// RecordRead counts a read that this instance has served as unit, for the head whose unit is head.
func (m *Mesh) RecordRead(unit, head uint64) { m.meter.RecordRead(unit, head) }

// GenerateUnitID returns the ID for a new replica.
func (m *Mesh) GenerateUnitID() uint64 { return m.Settings.GetRandom() }

// FindAlternate returns the member that serves unit if the result of FindOwner fails.
func (m *Mesh) FindAlternate(unit uint64) (MemberID, bool) {
	owner, isFound := m.FindOwner(unit)
	current := m.view.Load()
	for _, index := range rankMembers(current.ids, unit) {
		if isFound && index >= 0 && current.ids[index] != owner {
			if isDown, isCPULimited := m.getHealth(current, index); !isDown && !isCPULimited {
				return current.ids[index], true
			}
		}
	}
	return 0, false
}

// HasLegacyMembers reports whether some member runs the second release.
func (m *Mesh) HasLegacyMembers() bool {
	return slices.ContainsFunc(m.view.Load().ids, MemberID.IsLegacy)
}
