// Package checker checks a history of client calls against Ledger's promises.
// It sees only what clients sent and received, and shares no code with the library.
//
// The history ends with the complete history of every key, read through the
// API. That gives the version order of each key. The checker then
//
//  1. attributes every version to exactly one run of one request, and replays
//     that run on the versions below its commit timestamp (commits.go);
//  2. turns every read into observations: for each key, the versions that are
//     consistent with the response (observations.go);
//  3. checks AsOf reads and wide listings against timestamp order (snapshots.go),
//     and that order and the snapshots of the present against real time (timestamps.go, instants.go);
//  4. checks all other calls for strict serializability, by a search for
//     dependency cycles (graph.go) and, if they are few, with Porcupine;
//  5. compares each change feed with the histories (feeds.go).
package checker

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// Rule names the guarantee that a Violation breaks.
type Rule string

// Rules of the checker.
const (
	RuleAtomicity       Rule = "atomicity"
	RuleUniqueness      Rule = "uniqueness"
	RuleSnapshot        Rule = "snapshot"
	RuleHistory         Rule = "history"
	RuleExactlyOnce     Rule = "exactly-once"
	RuleSerializability Rule = "strict-serializability"
	RuleAppendOrder     Rule = "append-order"
	RuleTimestampOrder  Rule = "timestamp-order"
	RuleProgress        Rule = "progress"
	RuleError           Rule = "unexpected-error"
)

// Violation is one broken guarantee.
type Violation struct {
	Rule       Rule
	Message    string
	RequestIDs []int `json:",omitzero"`
}

func (v Violation) String() string {
	return fmt.Sprintf("%s: %s (requests %v)", v.Rule, v.Message, v.RequestIDs)
}

// Report is the result of CheckHistory.
type Report struct {
	Violations []Violation
	// Counters holds the number of responses by "kind/status", and the Counter* values.
	Counters map[string]uint64
}

// Names in Report.Counters.
const (
	CounterCommitted            = "committed"
	CounterUnacknowledgedCommit = "committed_without_acknowledgement"
	CounterReplay               = "idempotent_replay"
	CounterWideListing          = "wide_listing"
	CounterFinalFailure         = "final_failure_of_repetition"
	CounterContinuedPage        = "continued_page"
	CounterPorcupineVerified    = "porcupine_verified"
	CounterPorcupineUndecided   = "porcupine_undecided"
)

// maxViolationCount bounds a report: one fault often breaks many reads.
const maxViolationCount = 50

// version is one element of a key's history.
type version struct {
	Entry
	// writer is nil for the absence that precedes the first version.
	writer *commitRecord
}

type checker struct {
	operations     []*Operation
	operationsByID map[int]*Operation
	// keys is sorted. versions[key][0] is the key's initial absence.
	keys     []string
	versions map[string][]version

	commits           []*commitRecord // In timestamp order.
	commitsByID       map[string]*commitRecord
	commitsByRequest  map[int]*commitRecord
	idempotentCommits map[idempotencyID]*commitRecord

	report Report
}

// CheckHistory checks operations, of which at least minCommitCount must have committed.
func CheckHistory(operations []*Operation, minCommitCount int) Report {
	c := &checker{
		operations:        operations,
		operationsByID:    make(map[int]*Operation, len(operations)),
		versions:          map[string][]version{},
		commitsByID:       map[string]*commitRecord{},
		commitsByRequest:  map[int]*commitRecord{},
		idempotentCommits: map[idempotencyID]*commitRecord{},
		report:            Report{Counters: map[string]uint64{}},
	}
	c.checkStatuses()
	if !c.loadFinalHistories() || !c.attributeCommits() {
		return c.report // The remaining checks need a writer for every version.
	}
	c.report.Counters[CounterCommitted] = uint64(len(c.commits))
	if len(c.commits) < minCommitCount {
		c.addViolation(RuleProgress, nil, "%d transactions committed, expected at least %d", len(c.commits), minCommitCount)
	}
	transactions := c.checkSnapshots(c.buildTransactions())
	if c.checkDependencyCycles(transactions) {
		c.checkWithPorcupine(transactions)
	}
	c.checkTimestampOrder()
	c.checkRepetitions()
	c.checkFinalFailures()
	c.checkAppendTimestamps()
	c.checkChangeNotifications()
	c.checkSnapshotHandles()
	c.checkFeeds()
	c.checkUniqueIndexes()
	c.checkDuplicateErrors()
	return c.report
}

func (c *checker) addViolation(rule Rule, operations []*Operation, format string, arguments ...any) {
	if len(c.report.Violations) == maxViolationCount {
		return
	}
	violation := Violation{Rule: rule, Message: fmt.Sprintf(format, arguments...)}
	for _, operation := range operations {
		violation.RequestIDs = append(violation.RequestIDs, operation.Request.ID)
	}
	c.report.Violations = append(c.report.Violations, violation)
}

func listOperations(operations ...*Operation) []*Operation { return operations }

func (c *checker) checkStatuses() {
	for _, operation := range c.operations {
		request, response := &operation.Request, &operation.Response
		c.operationsByID[request.ID] = operation
		c.report.Counters[string(request.Kind)+"/"+string(response.Status)]++
		switch {
		case response.Status == StatusUnexpectedError, response.Status == StatusHistoryUnavailable && !c.hasEarlierIndexDrop(operation):
			c.addViolation(RuleError, listOperations(operation), "%s failed: %s", request.Kind, response.Error)
		case request.IsRequired && !response.Status.IsAnswer():
			c.addViolation(RuleProgress, listOperations(operation), "%s has status %s after %v without faults: %s",
				request.Kind, response.Status, (operation.End - operation.Start).Round(time.Millisecond), response.Error)
		case response.Status == StatusOK && request.ClosureExit != ExitNil && !response.Commit.IsReplay:
			c.addViolation(RuleAtomicity, listOperations(operation), "the closure failed, but the call succeeded")
		}
	}
}

// hasEarlierIndexDrop reports whether a drop of the index that listing reads has begun before its end.
func (c *checker) hasEarlierIndexDrop(listing *Operation) bool {
	return slices.ContainsFunc(c.operations, func(drop *Operation) bool {
		return drop.Request.Kind == KindDropIndex && drop.Start <= listing.End && drop.Request.Steps[0].Query.Index == listing.Request.Steps[0].Query.Index
	})
}

// IsAnswer reports whether the call ran to its end, so that a retry is pointless.
func (s Status) IsAnswer() bool {
	return slices.Contains([]Status{StatusOK, StatusClosureError, StatusConditionFailed, StatusDuplicate, StatusSchemaError, StatusHistoryUnavailable, StatusKeyReused, StatusEarlierCallFailed}, s)
}

// loadFinalHistories reports whether every written key has a well-formed final history.
func (c *checker) loadFinalHistories() bool {
	isValid := true
	for _, operation := range c.operations {
		if !operation.Request.IsFinal || operation.Response.Status != StatusOK {
			continue
		}
		key := operation.Request.Steps[0].Key
		versions := []version{{Entry: Entry{Key: key}}}
		for _, entry := range operation.Response.Reads[0] {
			if previous := versions[len(versions)-1]; entry.Key != key || entry.Timestamp <= previous.Timestamp {
				c.addViolation(RuleHistory, listOperations(operation), "key %q: version %+v follows %+v", key, entry, previous.Entry)
				isValid = false
			}
			versions = append(versions, version{Entry: entry})
		}
		c.versions[key] = versions
		c.keys = append(c.keys, key)
	}
	slices.Sort(c.keys)
	c.keys = slices.Compact(c.keys)
	for _, key := range GetWrittenKeys(c.operations) {
		if c.versions[key] == nil {
			c.addViolation(RuleProgress, nil, "key %q has no final history", key)
			isValid = false
		}
	}
	return isValid
}

// GetWrittenKeys returns, sorted, the keys that need a final history: those that
// a request tried to write, and those that a read returned.
func GetWrittenKeys(operations []*Operation) []string {
	isListed := map[string]bool{}
	var keys []string
	addKey := func(key string) {
		if !isListed[key] {
			isListed[key] = true
			keys = append(keys, key)
		}
	}
	for _, operation := range operations {
		for _, step := range operation.Request.Steps {
			if step.Action.IsWrite() && step.Action != ActionAppend {
				addKey(step.Key)
			}
		}
		for _, entries := range operation.Response.Reads {
			for _, entry := range entries {
				addKey(entry.Key)
			}
		}
	}
	slices.Sort(keys)
	return keys
}

// selectKeys returns the keys that query can select, in ascending order.
func (c *checker) selectKeys(query Query) []string {
	if query.Table != "" {
		query = Query{Prefix: query.Table}
	}
	var keys []string
	firstIndex, _ := slices.BinarySearch(c.keys, max(query.Prefix, query.Start))
	for _, key := range c.keys[firstIndex:] {
		if !strings.HasPrefix(key, query.Prefix) || query.End != "" && key >= query.End {
			break
		}
		if query.containsKey(key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// checkChangeNotifications checks that WaitForChange returned only after a write
// in its range that was not already known to be committed when the call began.
func (c *checker) checkChangeNotifications() {
	for _, operation := range c.operations {
		if operation.Request.Kind != KindWaitForChange || operation.Response.Status != StatusOK {
			continue
		}
		hasChange := slices.ContainsFunc(c.selectKeys(operation.Request.Steps[0].Query), func(key string) bool {
			return slices.ContainsFunc(c.versions[key][1:], func(v version) bool {
				return v.writer.operation.Start <= operation.End && v.writer.knownTime >= operation.Start
			})
		})
		if !hasChange {
			c.addViolation(RuleSnapshot, listOperations(operation), "WaitForChange returned without a commit in its range")
		}
	}
}
