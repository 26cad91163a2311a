package audit

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger"
)

// Rule names a guarantee.
type Rule string

const (
	ruleAtomicity      Rule = "atomicity"
	ruleExactlyOnce    Rule = "exactly-once"
	ruleUniqueness     Rule = "uniqueness"
	ruleSnapshot       Rule = "snapshot"
	ruleSerialOrder    Rule = "serial-order"
	ruleTimestampOrder Rule = "timestamp-order"
	ruleAppendOrder    Rule = "append-order"
	ruleHistory        Rule = "history"
	ruleProgress       Rule = "progress"
	ruleError          Rule = "error"
)

// Violation is a part of a record that contradicts a guarantee.
type Violation struct {
	Rule    Rule
	Message string
}

// Report has the violations in a record, and counts of what was checked.
type Report struct {
	Violations []Violation
	Counts     map[string]int
}

func (r *Report) addViolation(rule Rule, format string, arguments ...any) {
	r.Violations = append(r.Violations, Violation{rule, fmt.Sprintf(format, arguments...)})
}

// addRouteReport adds the violations of the route rounds called name, and their count called countName.
func (r *Report) addRouteReport(name string, routeReport Report, countName string) {
	for _, violation := range routeReport.Violations {
		r.addViolation(violation.Rule, "in the %s rounds, %s", name, violation.Message)
	}
	r.Counts[name+":"+countName] = routeReport.Counts[countName]
}

const neverAcknowledged = time.Duration(math.MaxInt64)

// commit is a transaction of the final state.
type commit struct {
	call      *Call
	id, tag   string
	timestamp ledger.Timestamp
	// indexes has the index of each of its versions, by key or log prefix.
	indexes map[string]int
	// acknowledgeTime is the end of the first call that reported it: its own, a replay or ResolveToken.
	acknowledgeTime time.Duration
	node            *node
}

type checker struct {
	*Record
	Report
	// histories is Record.Histories with the derived history of each email.
	histories     map[string][]Version
	commitsByID   map[string]*commit
	commitsByCall map[*Call]*commit
	graph         graph
	logNodes      map[string]logNodes
	// ambiguousReads has the reads that match several versions, by key.
	ambiguousReads map[string][]*ambiguousRead
}

// CheckRecord compares record with each guarantee.
func CheckRecord(record *Record) Report {
	c := &checker{
		Record: record, Report: Report{Counts: map[string]int{}}, histories: maps.Clone(record.Histories),
		commitsByID: map[string]*commit{}, commitsByCall: map[*Call]*commit{},
		logNodes: map[string]logNodes{}, ambiguousReads: map[string][]*ambiguousRead{},
	}
	if c.attributeVersions() {
		c.checkOutcomes()
		c.deriveEmailHistories()
		for _, committed := range c.commitsByID {
			c.checkWrites(committed)
		}
		c.checkTimestampOrder()
		c.checkSerialOrder()
	}
	for _, call := range c.Calls {
		c.Counts["calls"]++
		c.Counts[fmt.Sprintf("%s:%s", call.Request.Kind, call.Response.Status)]++
		if call.Response.Status == statusUnexpected {
			c.addViolation(ruleError, "%v failed: %s", call, call.Response.Error)
		}
	}
	if c.Counts["commits"] = len(c.commitsByID); len(c.commitsByID) < c.MinCommitCount {
		c.addViolation(ruleProgress, "%d transactions committed, expected at least %d", len(c.commitsByID), c.MinCommitCount)
	}
	for name, routeRecord := range c.RouteRecords {
		c.addRouteReport(name, CheckRecord(routeRecord), "commits")
	}
	return c.Report
}

func (c *Call) String() string { return fmt.Sprintf("%s %d", c.Request.Kind, c.Request.ID) }

// attributeVersions finds the call of each transaction in the final state, and reports whether each has its own.
func (c *checker) attributeVersions() bool {
	var commits []*commit // The commits of one key that write no other key are in the order of its history.
	for _, collection := range []map[string][]Version{c.Histories, c.Logs} {
		for key, versions := range collection {
			for index, version := range versions {
				committed := c.commitsByID[version.Transaction]
				if committed == nil {
					committed = &commit{id: version.Transaction, timestamp: version.Timestamp, indexes: map[string]int{}, acknowledgeTime: neverAcknowledged}
					commits, c.commitsByID[committed.id] = append(commits, committed), committed
				}
				if _, isRepeated := committed.indexes[key]; isRepeated {
					c.addViolation(ruleExactlyOnce, "transaction %s has two versions of %s", committed.id, key)
				}
				if committed.indexes[key] = index; version.Exists && getFamily(key) != familyCounter {
					committed.tag = version.Value
				}
			}
		}
	}
	callsByID, callsByTransaction, unknownDeletions := map[string]*Call{}, map[string]*Call{}, map[string][]*Call{}
	resolutions := c.listResolutions()
	for _, call := range slices.SortedFunc(slices.Values(c.Calls), func(first, second *Call) int { return cmp.Compare(first.StartTime, second.StartTime) }) {
		callsByID[strconv.Itoa(call.Request.ID)] = call
		writes, outcome := call.Request.Writes, cmp.Or(resolutions[call.Response.Token], call).Response
		if outcome.Status == statusUnknown && len(writes) == 1 && writes[0].Operation == operationDelete {
			unknownDeletions[writes[0].Key] = append(unknownDeletions[writes[0].Key], call)
		} else if len(writes) > 0 && !outcome.IsReplay {
			callsByTransaction[outcome.Transaction] = call
		}
	}
	for _, committed := range commits {
		callID, _, _ := strings.Cut(committed.tag, ":")
		committed.call = cmp.Or(callsByID[callID], callsByTransaction[committed.id])
		for key := range committed.indexes {
			// A single deletion has no tag. The candidate that began first constrains the order least.
			if candidates := unknownDeletions[key]; committed.call == nil && len(candidates) > 0 {
				committed.call, unknownDeletions[key] = candidates[0], candidates[1:]
			}
		}
		if committed.call == nil {
			c.addViolation(ruleAtomicity, "no call can have committed transaction %s, with the versions %v", committed.id, committed.indexes)
		} else if c.commitsByCall[committed.call] != nil {
			c.addViolation(ruleExactlyOnce, "%v committed twice", committed.call)
		}
		c.commitsByCall[committed.call] = committed
	}
	return len(c.Violations) == 0
}

// listResolutions returns the successful calls of ResolveToken, by token.
func (c *checker) listResolutions() map[string]*Call {
	resolutions := map[string]*Call{}
	for _, call := range c.Calls {
		if call.Request.Kind == kindResolveToken && call.Response.Status == statusOK {
			resolutions[call.Request.Token] = call
		}
	}
	return resolutions
}

func isFinalFailure(status Status) bool {
	return status == statusConditionFailed || status == statusClosureFailed
}

// checkOutcomes compares the result of each transaction, or of its token, with the final state.
func (c *checker) checkOutcomes() {
	commitsByKey := map[string]*commit{}
	for call, committed := range c.commitsByCall {
		if key := call.Request.IdempotencyKey; key != "" {
			if other := commitsByKey[key]; other != nil {
				c.addViolation(ruleExactlyOnce, "%v and %v committed with one idempotency key", other.call, call)
			}
			commitsByKey[key] = committed
		}
	}
	resolutions := c.listResolutions()
	for _, call := range c.Calls {
		if len(call.Request.Writes) == 0 {
			continue
		}
		committed, original := c.commitsByCall[call], commitsByKey[call.Request.IdempotencyKey]
		reporter := cmp.Or(resolutions[call.Response.Token], call)
		outcome := &reporter.Response
		if outcome.IsReplay {
			committed = original
			c.Counts["replays"]++
		}
		switch {
		case outcome.Status == statusUnknown:
		case outcome.Status != statusOK || reporter != call && outcome.Timestamp == 0:
			if committed != nil {
				c.addViolation(ruleAtomicity, "%v committed, although %v reported that it was not applied", call, reporter)
			}
			if (isFinalFailure(outcome.Status) || outcome.Status == statusKeyUsedUp) && original != nil {
				c.addViolation(ruleExactlyOnce, "%v has status %s, although %v with its idempotency key committed", call, outcome.Status, original.call)
			}
		case committed == nil:
			c.addViolation(ruleAtomicity, "%v was acknowledged, and is not in the final state", call)
		case outcome.Transaction != committed.id || outcome.Timestamp != committed.timestamp || reporter == call && committed.tag != "" && outcome.Result != committed.tag:
			c.addViolation(ruleExactlyOnce, "%v returned %+v, expected transaction %s at %d with result %s", reporter, *outcome, committed.id, committed.timestamp, committed.tag)
		default:
			committed.acknowledgeTime = min(committed.acknowledgeTime, reporter.EndTime)
		}
	}
}

// getVersion returns a version of key. Index -1 is the state before the first write.
func (c *checker) getVersion(key string, index int) Version {
	if index < 0 {
		return Version{Key: key}
	}
	return c.histories[key][index]
}

// checkWrites requires the versions of a commit to be exactly the writes of its call's last run.
func (c *checker) checkWrites(committed *commit) {
	call := committed.call
	writes := slices.DeleteFunc(slices.Clone(call.Request.Writes), func(write Write) bool { return write.Operation == operationDeleteAbsent })
	if len(committed.indexes) > len(writes) {
		c.addViolation(ruleAtomicity, "%v has the versions %v, expected %v", call, committed.indexes, call.Request.Writes)
	}
	for _, write := range writes {
		index, isWritten := committed.indexes[write.Key]
		if !isWritten {
			c.addViolation(ruleAtomicity, "%v committed without its write of %s", call, write.Key)
			continue
		}
		expected := Version{write.Key, true, cmp.Or(call.Response.Tag, committed.tag), write.Email, committed.timestamp, committed.id}
		var actual, previous Version
		if write.Operation == operationAppend {
			actual = c.Logs[write.Key][index]
			expected.Key = actual.Key
		} else {
			actual, previous = c.getVersion(write.Key, index), c.getVersion(write.Key, index-1)
		}
		switch {
		case write.Operation == operationDelete:
			expected.Exists, expected.Value, expected.Email = false, "", ""
		case write.Operation == operationIncrement:
			expected.Value = strconv.Itoa(index + 1)
		case write.isRefusedBy(previous):
			c.addViolation(ruleUniqueness, "%v committed %+v over %+v", call, write, previous)
		}
		if actual != expected {
			c.addViolation(ruleAtomicity, "%v stored %+v, expected %+v", call, actual, expected)
		}
		if previous.Timestamp >= actual.Timestamp {
			c.addViolation(ruleHistory, "%+v follows %+v", actual, previous)
		}
	}
}

func (w Write) isRefusedBy(current Version) bool {
	return w.Operation == operationInsert && current.Exists || w.Operation == operationCompareAndSet && (!current.Exists || current.Value != w.Expected)
}

// deriveEmailHistories applies the commits of members in timestamp order. An email's versions are those of its owners.
func (c *checker) deriveEmailHistories() {
	owners := map[string]Version{}
	for _, committed := range slices.SortedFunc(maps.Values(c.commitsByID), func(first, second *commit) int { return cmp.Compare(first.timestamp, second.timestamp) }) {
		changes := map[string]Version{}
		for key, index := range committed.indexes {
			if getFamily(key) == familyMember && c.getVersion(key, index-1).Exists {
				changes[c.getVersion(key, index-1).Email] = Version{Timestamp: committed.timestamp, Transaction: committed.id}
			}
		}
		maps.Copy(owners, changes)
		for key, index := range committed.indexes {
			if getFamily(key) != familyMember || !c.getVersion(key, index).Exists {
				continue
			}
			version := c.getVersion(key, index)
			if owner := owners[version.Email]; owner.Exists {
				c.addViolation(ruleUniqueness, "%+v and %+v have one email", owner, version)
			}
			owners[version.Email], changes[version.Email] = version, version
		}
		for email, version := range changes {
			c.histories[email] = append(c.histories[email], version)
		}
	}
}

// checkTimestampOrder requires a commit that began after another was acknowledged to have the higher
// timestamp: in one process, in one log, and in the whole database while the clocks are equal.
func (c *checker) checkTimestampOrder() {
	// Each scope has the earliest acknowledgement of a commit at or above the current timestamp.
	type acknowledgement struct {
		call *Call
		time time.Duration
	}
	earliest := map[string]acknowledgement{}
	for _, committed := range slices.SortedFunc(maps.Values(c.commitsByID), func(first, second *commit) int {
		return cmp.Or(cmp.Compare(second.timestamp, first.timestamp), cmp.Compare(first.call.StartTime, second.call.StartTime))
	}) {
		call := committed.call
		checkScope := func(rule Rule, scope string, acknowledgeTime time.Duration) {
			other, exists := earliest[scope]
			if exists && other.time < call.StartTime {
				c.addViolation(rule, "in %s, %v began after %v was acknowledged, and has no higher timestamp", scope, call, other.call)
			}
			if !exists || acknowledgeTime < other.time {
				earliest[scope] = acknowledgement{call, acknowledgeTime}
			}
		}
		ownAcknowledgeTime := neverAcknowledged
		if call.Response.Status == statusOK {
			ownAcknowledgeTime = call.EndTime
		}
		checkScope(ruleTimestampOrder, fmt.Sprint("process ", call.ProcessID), ownAcknowledgeTime)
		if committed.acknowledgeTime < c.EqualClocksEndTime {
			checkScope(ruleTimestampOrder, "the database", committed.acknowledgeTime)
		}
		for key := range committed.indexes {
			if getFamily(key) == familyLog {
				checkScope(ruleAppendOrder, key, committed.acknowledgeTime)
			}
		}
	}
}
