package checker

import (
	"maps"
	"slices"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// listKeys returns the keys in keys that have ever been written, in order.
func (m *removalModel) listKeys(keys keyrange.Range) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.versions)), func(key string) bool { return !keys.ContainsKey(key) })
}

// countStarted returns how many versions of key a call may see.
func (m *removalModel) countStarted(key string, call *RemovalCall) int {
	count := m.countAcknowledged(key, call)
	for count < len(m.versions[key]) && m.versions[key][count].writer.mayPrecedeCall(call) {
		count++
	}
	return count
}

// needsRemovedVersion reports whether a removal explains the ErrHistoryUnavailable of call. A stub
// fails only a read of its version, and a floor every read of its range below the end of a removed version.
func (m *removalModel) needsRemovedVersion(call *RemovalCall) bool {
	return call.Timestamp != 0 && !call.isRemoval() && slices.ContainsFunc(m.calls, func(removal *RemovalCall) bool {
		if !removal.isRemoval() || !removal.mayPrecedeCall(call) || !removal.Keys.OverlapsRange(call.Keys) {
			return false
		}
		return slices.ContainsFunc(m.listKeys(removal.Keys), func(key string) bool {
			count := m.countVersions(key, call.Timestamp)
			isNeeded := m.getVersion(key, count).value != "" && m.selectsVersion(removal, key, count-1)
			if removal.Kind == RemovalStub {
				return isNeeded && call.Kind == RemovalRead && call.Keys.ContainsKey(key)
			}
			for ; !isNeeded && count < len(m.versions[key]); count++ {
				isNeeded = m.selectsVersion(removal, key, count)
			}
			return isNeeded
		})
	})
}

// checkKeys requires that call has read each key once, and none outside its range.
func (m *removalModel) checkKeys(call *RemovalCall) {
	isSeen := map[string]bool{}
	for _, entry := range call.Entries {
		if isSeen[entry.Key] || !call.Keys.ContainsKey(entry.Key) {
			m.addViolation(call, "read %q twice, or outside its range", entry.Key)
		}
		isSeen[entry.Key] = true
	}
}

// checkRead checks a read at a timestamp exactly. For a current read it finds the earliest state that has the values that
// were read, and all or nothing of each commit. Every step is forced, so if that state does not exist, no other does.
func (m *removalModel) checkRead(call *RemovalCall) {
	m.checkKeys(call)
	for _, entry := range call.Entries {
		if entry.Exists && len(m.versions[entry.Key]) == 0 {
			m.addViolation(call, "read %q, which no commit wrote", entry.Key)
		}
	}
	keys, counts, isVisible := m.listKeys(call.Keys), map[string]int{}, map[*RemovalCall]bool{}
	for visibleCount := -1; visibleCount < len(isVisible); {
		visibleCount = len(isVisible)
		for _, key := range keys {
			count, isFound := m.findReadVersion(call, key, isVisible)
			if counts[key] = count; !isFound {
				m.addViolation(call, "read %q=%q, expected %q from the commits that it has seen or must see", key, findValue(call.Entries, key), m.getVersion(key, count).value)
				return
			}
			for _, version := range m.versions[key][:count] {
				isVisible[version.writer] = true
			}
		}
	}
	for _, key := range keys {
		if count := counts[key]; count > 0 && m.isErased(key, count-1, call) {
			m.addViolation(call, "read %q=%q after its erasure", key, findValue(call.Entries, key))
		}
	}
}

// findReadVersion returns the least count of versions of key that includes the visible commits, and ends with the value that call has read.
func (m *removalModel) findReadVersion(call *RemovalCall, key string, isVisible map[*RemovalCall]bool) (count int, isFound bool) {
	minCount, maxCount := m.countAcknowledged(key, call), m.countStarted(key, call)
	if call.Timestamp != 0 {
		minCount, maxCount = m.countVersions(key, call.Timestamp), m.countVersions(key, call.Timestamp)
	}
	for index, version := range m.versions[key] {
		if isVisible[version.writer] {
			minCount = max(minCount, index+1)
		}
	}
	for count := minCount; count <= maxCount; count++ {
		if m.getVersion(key, count).value == findValue(call.Entries, key) {
			return count, true
		}
	}
	return minCount, false
}

// checkHistory requires consecutive versions, and a mark wherever one is missing.
func (m *removalModel) checkHistory(call *RemovalCall) {
	key, entries, index := call.Keys.Start, call.Entries, 0
	if len(entries) > 0 && entries[0].Removal == ledger.RemovalGap {
		entries, index = entries[1:], m.countVersions(key, uint64(entries[0].Timestamp))
	}
	if index > 0 && !m.isRemovable(key, index-1, func(removal *RemovalCall) bool { return removal.Kind != RemovalStub && removal.mayPrecedeCall(call) }) {
		m.addViolation(call, "lacks version %d, which nothing may remove", m.versions[key][index-1].timestamp)
	}
	for _, entry := range entries {
		if index++; index > len(m.versions[key]) || m.getVersion(key, index).timestamp != uint64(entry.Timestamp) {
			m.addViolation(call, "has version %d at index %d, expected the versions %v", entry.Timestamp, index-1, m.versions[key])
			return
		}
		var isValid bool
		expected := m.getVersion(key, index)
		if entry.Removal == ledger.RemovalErased {
			isValid = expected.value != "" && m.isRemovable(key, index-1, func(removal *RemovalCall) bool {
				// An external value that any removal takes during the scan is reported as a stub too.
				return removal.mayPrecedeCall(call)
			})
		} else {
			isValid = string(entry.Value) == expected.value && !m.isErased(key, index-1, call) && (entry.Removal == ledger.RemovalExpired) == (expected.writer.Kind == RemovalExpire)
		}
		if !isValid {
			m.addViolation(call, "has value %q and removal %q for the version %d=%q", entry.Value, entry.Removal, expected.timestamp, expected.value)
		}
	}
	if expected := m.countAcknowledged(key, call); call.Status == StatusOK && index < expected {
		m.addViolation(call, "ends after %d versions, expected at least %d", index, expected)
	}
}
