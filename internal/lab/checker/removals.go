package checker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// RuleRemoval is violated by a wrong result beside range deletion, erasure or retention.
const RuleRemoval = "removal"

// RemovalKind is the type of a RemovalCall.
type RemovalKind string

// Kinds of calls.
const (
	RemovalWrite   RemovalKind = "write"
	RemovalExpire  RemovalKind = "expire"
	RemovalRead    RemovalKind = "read"
	RemovalHistory RemovalKind = "history"
	// RemovalStub, RemovalErase and RemovalTrim remove versions of Keys that had ended at Timestamp.
	RemovalStub  RemovalKind = "stub"
	RemovalErase RemovalKind = "erase"
	RemovalTrim  RemovalKind = "trim"
)

// RemovalStep is one write. An empty Value deletes Keys.Start or, if IsRange is set, all values in Keys.
type RemovalStep struct {
	Keys              keyrange.Range
	Value             string
	IsRange, IsInsert bool
}

// RemovalCall is one call of a client, with its result.
type RemovalCall struct {
	ID                 int
	Kind               RemovalKind
	StartTime, EndTime time.Time
	// Status is StatusOK, StatusLost if the outcome is unknown, and otherwise StatusRefused.
	Status Status
	// IsUnavailable means that the error was ErrHistoryUnavailable.
	IsUnavailable bool
	Keys          keyrange.Range
	// Timestamp is that of a read, or 0, or the cutoff of a removal or an expiry.
	Timestamp uint64
	Steps     []RemovalStep
	// Entries is what the call read in Keys. A write reads after its steps.
	Entries []ledger.Entry
	// CommitTimestamps is from a key that each transaction also writes, and that is never removed.
	CommitTimestamps []uint64
}

type modelVersion struct {
	timestamp uint64
	value     string
	writer    *RemovalCall
}

// removalModel has every version that was ever committed.
type removalModel struct {
	calls      []*RemovalCall
	versions   map[string][]modelVersion
	violations []Violation
}

// CheckRemovals replays the commits in timestamp order and compares every result with that model.
// storedValues names an object for each value that the store holds at the end.
func CheckRemovals(calls []*RemovalCall, storedValues map[string]string) []Violation {
	m := &removalModel{calls: calls, versions: map[string][]modelVersion{}}
	var commits []*RemovalCall
	for _, call := range calls {
		count := len(call.CommitTimestamps)
		if count > 1 || call.Kind == RemovalWrite && call.Status != StatusLost && (count == 1) != (call.Status == StatusOK) {
			m.addViolation(call, "has status %s and %d commits", call.Status, count)
		}
		if count > 0 {
			commits = append(commits, call)
		}
	}
	slices.SortStableFunc(commits, func(first, second *RemovalCall) int {
		return cmp.Compare(first.CommitTimestamps[0], second.CommitTimestamps[0])
	})
	for _, call := range commits {
		m.applyCommit(call)
	}
	for _, call := range calls {
		switch {
		case call.IsUnavailable:
			if call.Timestamp == 0 || !m.hasRemoval(call.Keys, call.Timestamp+1, func(removal *RemovalCall) bool { return !removal.StartTime.After(call.EndTime) }) {
				m.addViolation(call, "found the history unavailable without a removal above its timestamp")
			}
		case call.Status != StatusOK:
		case call.Kind == RemovalRead:
			m.checkRead(call)
		case call.Kind == RemovalHistory:
			m.checkHistory(call)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(m.versions)) {
		for index, version := range m.versions[key] {
			if name, isStored := storedValues[version.value]; isStored && m.isErased(key, index, nil) {
				m.addViolation(version.writer, "wrote %q, which object %q holds after its erasure", version.value, name)
			}
		}
	}
	return m.violations
}

func (m *removalModel) addViolation(call *RemovalCall, format string, arguments ...any) {
	message := fmt.Sprintf("call %d (%s of %q at %d) ", call.ID, call.Kind, call.Keys, call.Timestamp) + fmt.Sprintf(format, arguments...)
	m.violations = append(m.violations, Violation{Rule: RuleRemoval, Message: message})
}

// countVersions returns how many versions of key are at or below timestamp.
func (m *removalModel) countVersions(key string, timestamp uint64) int {
	count, _ := slices.BinarySearchFunc(m.versions[key], timestamp+1, func(version modelVersion, end uint64) int { return cmp.Compare(version.timestamp, end) })
	return count
}

// getVersion returns the state of key after count versions.
func (m *removalModel) getVersion(key string, count int) modelVersion {
	if count == 0 {
		return modelVersion{}
	}
	return m.versions[key][count-1]
}

// countAcknowledged returns how many versions of key a call must see.
func (m *removalModel) countAcknowledged(key string, call *RemovalCall) int {
	for index, version := range slices.Backward(m.versions[key]) {
		if version.writer.Status == StatusOK && version.writer.EndTime.Before(call.StartTime) {
			return index + 1
		}
	}
	return 0
}

func (m *removalModel) applyCommit(call *RemovalCall) {
	timestamp, written := call.CommitTimestamps[0], map[string]string{}
	getValue := func(key string) string {
		if value, isWritten := written[key]; isWritten {
			return value
		}
		return m.getVersion(key, len(m.versions[key])).value
	}
	listKeys := func() []string { return slices.AppendSeq(slices.Collect(maps.Keys(m.versions)), maps.Keys(written)) }
	for _, step := range call.Steps {
		key := step.Keys.Start
		if last := m.getVersion(key, len(m.versions[key])); call.Kind == RemovalExpire && (last.value == "" || last.timestamp > call.Timestamp) {
			m.addViolation(call, "expired the version %d of %q", last.timestamp, key)
		}
		if step.IsInsert && getValue(key) != "" {
			m.addViolation(call, "inserted %q over %q", key, getValue(key))
		}
		if !step.IsRange {
			written[key] = step.Value
			continue
		}
		for _, key := range listKeys() {
			if step.Keys.ContainsKey(key) && getValue(key) != "" {
				written[key] = ""
			}
		}
	}
	for _, key := range listKeys() {
		if actual := findValue(call.Entries, key); call.Keys.End != "" && call.Keys.ContainsKey(key) && actual != getValue(key) {
			m.addViolation(call, "committed after reading %q=%q, expected %q", key, actual, getValue(key))
		}
	}
	for key, value := range written {
		m.versions[key] = append(m.versions[key], modelVersion{timestamp, value, call})
	}
}

func findValue(entries []ledger.Entry, key string) string {
	if index := slices.IndexFunc(entries, func(entry ledger.Entry) bool { return entry.Key == key }); index >= 0 {
		return string(entries[index].Value)
	}
	return ""
}

// hasRemoval reports whether a call that accept selects may remove versions of keys that end at endTimestamp.
func (m *removalModel) hasRemoval(keys keyrange.Range, endTimestamp uint64, accept func(*RemovalCall) bool) bool {
	return slices.ContainsFunc(m.calls, func(call *RemovalCall) bool {
		isRemoval := call.Kind == RemovalStub || call.Kind == RemovalErase || call.Kind == RemovalTrim
		return isRemoval && call.Keys.OverlapsRange(keys) && call.Timestamp >= endTimestamp && accept(call)
	})
}

// isRemovable reports whether a call that accept selects may remove a version of key.
func (m *removalModel) isRemovable(key string, index int, accept func(*RemovalCall) bool) bool {
	if m.versions[key][index].value != "" {
		index++
	}
	return index < len(m.versions[key]) && m.hasRemoval(keyrange.ForKey(key), m.versions[key][index].timestamp, accept)
}

// isErased reports whether an erasure of a version of key had returned before reader began, or at all if that is nil.
func (m *removalModel) isErased(key string, index int, reader *RemovalCall) bool {
	return m.versions[key][index].value != "" && m.isRemovable(key, index, func(call *RemovalCall) bool {
		return call.Kind != RemovalTrim && call.Status == StatusOK && (reader == nil || call.EndTime.Before(reader.StartTime))
	})
}

// checkRead checks a read at a timestamp exactly, and a current read key by key.
func (m *removalModel) checkRead(call *RemovalCall) {
	for _, entry := range call.Entries {
		if entry.Exists && len(m.versions[entry.Key]) == 0 {
			m.addViolation(call, "read %q, which no commit wrote", entry.Key)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(m.versions)) {
		actual, count, maxCount := findValue(call.Entries, key), m.countAcknowledged(key, call), len(m.versions[key])
		if call.Timestamp != 0 {
			count, maxCount = m.countVersions(key, call.Timestamp), m.countVersions(key, call.Timestamp)
		}
		expected := m.getVersion(key, count).value
		for count <= maxCount && m.getVersion(key, count).value != actual {
			count++
		}
		switch {
		case !call.Keys.ContainsKey(key):
		case count > maxCount:
			m.addViolation(call, "read %q=%q, expected %q", key, actual, expected)
		case count > 0 && m.isErased(key, count-1, call):
			m.addViolation(call, "read %q=%q after its erasure", key, actual)
		}
	}
}

// checkHistory requires consecutive versions, and a mark wherever one is missing.
func (m *removalModel) checkHistory(call *RemovalCall) {
	key, entries, index := call.Keys.Start, call.Entries, 0
	if len(entries) > 0 && entries[0].Removal == ledger.RemovalGap {
		entries, index = entries[1:], m.countVersions(key, uint64(entries[0].Timestamp))
	}
	if index > 0 && !m.isRemovable(key, index-1, func(removal *RemovalCall) bool { return removal.Kind != RemovalStub }) {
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
				return removal.Kind == RemovalStub || removal.StartTime.Before(call.EndTime)
			})
		} else {
			isValid = string(entry.Value) == expected.value && !m.isErased(key, index-1, call) && (entry.Removal == ledger.RemovalExpired) == (expected.writer.Kind == RemovalExpire)
		}
		if !isValid {
			m.addViolation(call, "has value %q and removal %q for the version %d=%q", entry.Value, entry.Removal, expected.timestamp, expected.value)
		}
	}
	if expected := m.countAcknowledged(key, call); index < expected {
		m.addViolation(call, "ends after %d versions, expected at least %d", index, expected)
	}
}
