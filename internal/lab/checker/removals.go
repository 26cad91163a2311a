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
	// IsUnderJoinedFloor means that a head then had one floor above Timestamp for several erasures and the keys between them, some of which are in Keys.
	IsUnderJoinedFloor bool
	// HasExistingKey means that the error was ErrKeyExists.
	HasExistingKey bool
	Keys           keyrange.Range
	// Timestamp is that of a read, or 0, or the cutoff of a removal or an expiry.
	Timestamp uint64
	// A trim expires the values up to ExpiryTimestamp, and removes no value above MaxValueTimestamp.
	ExpiryTimestamp, MaxValueTimestamp uint64
	// StoredValues names an object for each value that the store held when an erasure returned, except in late uploads.
	StoredValues map[string]string
	Steps        []RemovalStep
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
		if call.IsUnavailable && (call.Timestamp == 0 || !call.IsUnderJoinedFloor) && !m.needsRemovedVersion(call) {
			m.addViolation(call, "found the history unavailable without a removal of a version that it needs")
		}
		switch {
		case call.Kind == RemovalHistory:
			m.checkHistory(call)
		case call.HasExistingKey:
			m.checkRefusedInsert(call)
		case call.Status != StatusOK:
		case call.Kind == RemovalRead:
			m.checkRead(call)
		case call.isRemoval():
			m.checkRemoval(call)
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
	m.checkKeys(call)
	keys := listKeys()
	for _, entry := range call.Entries {
		keys = append(keys, entry.Key)
	}
	for _, key := range slices.Compact(slices.Sorted(slices.Values(keys))) {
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

func (c *RemovalCall) isRemoval() bool {
	return c.Kind == RemovalStub || c.Kind == RemovalErase || c.Kind == RemovalTrim
}

// mayPrecedeCall reports whether other can see an effect of c.
func (c *RemovalCall) mayPrecedeCall(other *RemovalCall) bool {
	return !c.StartTime.After(other.EndTime)
}

// selectsVersion reports whether removal covers a version of key.
func (m *removalModel) selectsVersion(removal *RemovalCall, key string, index int) bool {
	versions := m.versions[key]
	if !removal.isRemoval() || !removal.Keys.ContainsKey(key) {
		return false
	}
	if versions[index].value == "" {
		return versions[index].timestamp <= removal.Timestamp
	}
	return index+1 < len(versions) && versions[index+1].timestamp <= removal.Timestamp && (removal.Kind != RemovalTrim || versions[index].timestamp <= removal.MaxValueTimestamp)
}

// isRemovable reports whether a call that accept selects may remove a version of key.
func (m *removalModel) isRemovable(key string, index int, accept func(*RemovalCall) bool) bool {
	return slices.ContainsFunc(m.calls, func(call *RemovalCall) bool { return m.selectsVersion(call, key, index) && accept(call) })
}

// isErased reports whether an erasure of a value of key had returned before reader began, or at all if that is
// nil. For a history, which reads no cached head, a trim counts too.
func (m *removalModel) isErased(key string, index int, reader *RemovalCall) bool {
	return m.versions[key][index].value != "" && m.isRemovable(key, index, func(call *RemovalCall) bool {
		if reader == nil {
			return call.Status == StatusOK && call.Kind != RemovalTrim
		}
		return call.Status == StatusOK && call.EndTime.Before(reader.StartTime) && (call.Kind != RemovalTrim || reader.Kind == RemovalHistory)
	})
}

// checkRemoval requires that a call that has succeeded has done all of its work.
func (m *removalModel) checkRemoval(call *RemovalCall) {
	for _, key := range m.listKeys(call.Keys) {
		for index, version := range m.versions[key] {
			if name, isStored := call.StoredValues[version.value]; isStored && m.selectsVersion(call, key, index) {
				m.addViolation(call, "returned while object %q held %q", name, version.value)
			}
		}
		count := m.countAcknowledged(key, call)
		if last := m.getVersion(key, count); last.value != "" && last.timestamp <= call.ExpiryTimestamp && m.countStarted(key, call) == count {
			m.addViolation(call, "did not expire the version %d of %q", last.timestamp, key)
		}
	}
}

// checkRefusedInsert requires that a key that call inserts had a value during the call, or from one of its earlier steps.
func (m *removalModel) checkRefusedInsert(call *RemovalCall) {
	for index, insert := range call.Steps {
		key := insert.Keys.Start
		candidates := m.versions[key][max(m.countAcknowledged(key, call), 1)-1 : m.countStarted(key, call)]
		mayExist := slices.ContainsFunc(candidates, func(version modelVersion) bool { return version.value != "" })
		for _, step := range call.Steps[:index] {
			if step.Keys.Start == key || step.IsRange && step.Keys.ContainsKey(key) {
				mayExist = step.Value != ""
			}
		}
		if insert.IsInsert && mayExist {
			return
		}
	}
	m.addViolation(call, "got ErrKeyExists, and none of its inserted keys had a value")
}
