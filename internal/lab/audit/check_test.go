package audit

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
)

const (
	registers, log, counter   = "g00000/k/", "g00000/l/", "g00000/n/0"
	firstKey, secondKey       = "g00000/k/0", "g00000/k/4"
	firstMember, secondMember = "g00000/t/0", "g00000/t/1"
	firstEmail, secondEmail   = "g00000/u/0", "g00000/u/1"
)

// script builds a record of consecutive calls. If hasBug is set, chooseValue makes one detail wrong.
type script struct {
	Record
	hasBug bool
}

func chooseValue[Value any](s *script, correct, wrong Value) Value {
	if s.hasBug {
		return wrong
	}
	return correct
}

func (s *script) addCall(request Request, response Response) *Call {
	request.ID = len(s.Calls) + 1
	startTime := time.Duration(request.ID) * time.Second
	s.Calls = append(s.Calls, &Call{request, response, request.ID, startTime, startTime + time.Millisecond})
	return s.Calls[request.ID-1]
}

func (s *script) addCommit(writes ...Write) *Call {
	return s.addCommitAt(ledger.Timestamp(100*(len(s.Calls)+1)), writes...)
}

func (s *script) addCommitAt(timestamp ledger.Timestamp, writes ...Write) *Call {
	tag := formatTag(len(s.Calls)+1, 1)
	for _, write := range writes {
		version, destination := Version{write.Key, true, tag, write.Email, timestamp, tag}, s.Histories
		switch write.Operation {
		case operationDelete:
			version.Exists, version.Value = false, ""
		case operationIncrement:
			version.Value = fmt.Sprint(len(s.Histories[write.Key]) + 1)
		case operationAppend:
			version.Key, destination = fmt.Sprint(write.Key, timestamp), s.Logs
		default:
		}
		destination[write.Key] = append(destination[write.Key], version)
	}
	return s.addCall(Request{Kind: kindTransaction, Writes: writes}, Response{Status: statusOK, Tag: tag, Result: tag, Timestamp: timestamp, Transaction: tag})
}

func (s *script) addRead(keys []string, values ...Version) *Call {
	return s.addCall(Request{Kind: kindReadTransaction, Keys: keys}, Response{Status: statusOK, Values: values})
}

func (s *script) addListing(prefix string, versions ...Version) *Call {
	return s.addCall(Request{Kind: kindListPage, Prefix: prefix}, Response{Status: statusOK, Listing: versions})
}

func makeConcurrent(calls ...*Call) {
	for _, call := range calls {
		call.StartTime, call.EndTime = 0, time.Hour
	}
}

func newWrite(operation Operation, key string) Write { return Write{Operation: operation, Key: key} }

var putFirst, putSecond, deleteFirst, appendEvent = newWrite(operationPut, firstKey), newWrite(operationPut, secondKey), newWrite(operationDelete, firstKey), newWrite(operationAppend, log)

var plantedBugs = []struct {
	name  string
	rule  Rule
	build func(s *script)
}{
	{"lost commit", ruleAtomicity, func(s *script) {
		s.addCall(Request{Writes: []Write{putFirst}}, Response{Status: chooseValue(s, statusUnknown, statusOK)})
	}},
	{"partial commit", ruleAtomicity, func(s *script) {
		s.addCommit(putFirst, putSecond)
		s.Histories[secondKey] = chooseValue(s, s.Histories[secondKey], nil)
	}},
	{"commit after a retryable error", ruleAtomicity, func(s *script) {
		s.addCommit(putFirst).Response = Response{Status: chooseValue(s, statusUnknown, statusRetryable)}
	}},
	{"deletion after a retryable error", ruleAtomicity, func(s *script) {
		s.addCommit(deleteFirst).Response = Response{Status: chooseValue(s, statusUnknown, statusRetryable)}
	}},
	{"commit of an earlier run", ruleAtomicity, func(s *script) {
		s.addCommit(putFirst).Response.Tag = formatTag(1, chooseValue(s, 1, 2))
	}},
	{"token of a commit resolves as aborted", ruleAtomicity, func(s *script) {
		call := s.addCommit(deleteFirst)
		s.addCall(Request{Kind: kindResolveToken, Token: "token"}, chooseValue(s, call.Response, Response{Status: statusOK}))
		call.Response = Response{Status: statusUnknown, Token: "token"}
	}},
	{"lost increment", ruleAtomicity, func(s *script) {
		s.addCommit(newWrite(operationIncrement, counter))
		s.addCommit(newWrite(operationIncrement, counter))
		s.Histories[counter][1].Value = chooseValue(s, "2", "1")
	}},
	{"idempotency key commits twice", ruleExactlyOnce, func(s *script) {
		s.addCommit(putFirst).Request.IdempotencyKey = "key"
		s.addCommit(putFirst).Request.IdempotencyKey = chooseValue(s, "other", "key")
	}},
	{"commit after a final failure", ruleExactlyOnce, func(s *script) {
		call := s.addCommit(putFirst)
		call.Request.IdempotencyKey, call.Response = "key", Response{Status: statusUnknown}
		s.addCall(call.Request, Response{Status: chooseValue(s, statusRetryable, statusClosureFailed)})
	}},
	{"replay has another result", ruleExactlyOnce, func(s *script) {
		call := s.addCommit(putFirst)
		call.Request.IdempotencyKey = "key"
		replay := &s.addCall(call.Request, call.Response).Response
		replay.IsReplay, replay.Result = true, chooseValue(s, replay.Result, "other")
	}},
	{"insert over a value", ruleUniqueness, func(s *script) {
		s.addCommit(chooseValue(s, deleteFirst, putFirst))
		s.addCommit(newWrite(operationInsert, firstKey))
	}},
	{"duplicate in a unique index", ruleUniqueness, func(s *script) {
		s.addCommit(Write{Operation: operationPut, Key: firstMember, Email: firstEmail})
		s.addCommit(Write{Operation: operationPut, Key: secondMember, Email: chooseValue(s, secondEmail, firstEmail)})
	}},
	{"index lookup misses a record", ruleSerialOrder, func(s *script) {
		s.addCommit(Write{Operation: operationPut, Key: firstMember, Email: firstEmail})
		s.addRead([]string{firstEmail}, chooseValue(s, s.Histories[firstMember][0], Version{}))
	}},
	{"read of a tentative write", ruleSnapshot, func(s *script) {
		s.addRead([]string{firstKey}, Version{Key: firstKey, Exists: s.hasBug})
	}},
	{"AsOf misses a commit", ruleSnapshot, func(s *script) {
		s.addCommitAt(100, putFirst)
		s.addListing(registers).Request.AsOf = chooseValue[ledger.Timestamp](s, 99, 100)
	}},
	{"read is older than its staleness", ruleSerialOrder, func(s *script) {
		s.addCommit(putFirst)
		s.addListing(registers).Request.MaxStaleness = chooseValue(s, time.Second, time.Second/2)
	}},
	{"listing has two owners", ruleSerialOrder, func(s *script) {
		s.addCommit(putFirst)
		s.addCommit(deleteFirst)
		s.addCommit(putSecond)
		owners := []Version{s.Histories[firstKey][0], s.Histories[secondKey][0]}
		makeConcurrent(s.addListing(registers, chooseValue(s, owners[:1], owners)...))
	}},
	{"readers see opposite orders", ruleSerialOrder, func(s *script) {
		makeConcurrent(s.addCommit(putFirst), s.addCommit(putSecond))
		makeConcurrent(s.addListing(registers, s.Histories[firstKey]...), s.addListing(registers, chooseValue(s, nil, s.Histories[secondKey])...))
	}},
	{"key is absent between two deletions", ruleSerialOrder, func(s *script) {
		s.addCommit(deleteFirst, putSecond)
		s.addCommit(putFirst, putSecond)
		s.addCommit(deleteFirst, putSecond)
		makeConcurrent(s.addListing(registers, s.Histories[secondKey][chooseValue(s, 0, 1)]))
	}},
	{"insert fails on an absent key", ruleSerialOrder, func(s *script) {
		s.addCommit(putFirst)
		s.addCommit(chooseValue(s, putFirst, deleteFirst))
		s.addCall(Request{Writes: []Write{newWrite(operationInsert, firstKey)}}, Response{Status: statusConditionFailed, FailedKey: firstKey})
		s.addCommit(putFirst)
	}},
	{"write skew", ruleSerialOrder, func(s *script) {
		first, second := s.addCommit(putFirst), s.addCommit(putSecond)
		first.Request.Keys, first.Response.Values = []string{secondKey}, []Version{{}}
		second.Request.Keys, second.Response.Values = []string{firstKey}, chooseValue(s, s.Histories[firstKey], []Version{{}})
		makeConcurrent(first, second)
	}},
	{"consumer skips an append", ruleAppendOrder, func(s *script) {
		makeConcurrent(s.addCommit(appendEvent), s.addCommit(appendEvent))
		s.addListing(log, chooseValue(s, s.Logs[log][:1], s.Logs[log][1:])...)
	}},
	{"consumer misses an acknowledged append", ruleSerialOrder, func(s *script) {
		s.addCommit(appendEvent)
		s.addListing(log, chooseValue(s, s.Logs[log], nil)...)
	}},
	{"append sorts below an acknowledged one", ruleAppendOrder, func(s *script) {
		s.addCommitAt(200, appendEvent)
		s.addCommitAt(chooseValue[ledger.Timestamp](s, 300, 100), appendEvent)
	}},
	{"timestamp does not rise with equal clocks", ruleTimestampOrder, func(s *script) {
		s.addCommitAt(100, putFirst)
		s.addCommitAt(100, putSecond)
		s.EqualClocksEndTime = chooseValue(s, 0, time.Hour)
	}},
	{"timestamp falls in one process", ruleTimestampOrder, func(s *script) {
		s.addCommitAt(200, putFirst)
		s.addCommitAt(100, putSecond).ProcessID = chooseValue(s, 2, 1)
	}},
	{"history lacks a version", ruleHistory, func(s *script) {
		s.addCommit(putFirst)
		s.addCommit(putFirst)
		s.addCall(Request{Kind: kindHistory, Keys: []string{firstKey}, Limit: chooseValue(s, 1, 2)}, Response{Status: statusOK, Listing: s.Histories[firstKey][1:]})
	}},
	{"undocumented error", ruleError, func(s *script) {
		s.addCall(Request{}, Response{Status: chooseValue(s, statusRetryable, statusUnexpected)})
	}},
	{"route round commits despite its error", ruleAtomicity, func(s *script) {
		s.addCommit(putFirst).Response.Status = chooseValue(s, statusOK, statusRetryable)
		routeRecord := s.Record
		s.Record = Record{RouteRecords: map[string]*Record{"rejected_outbox": &routeRecord}}
	}},
	{"too few commits", ruleProgress, func(s *script) {
		s.addCommit(putFirst)
		s.MinCommitCount = chooseValue(s, 1, 2)
	}},
}

func TestCheckerRejectsPlantedBugs(t *testing.T) {
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			checkScript := func(hasBug bool) []Violation {
				s := &script{Record{Histories: map[string][]Version{}, Logs: map[string][]Version{}}, hasBug}
				bug.build(s)
				return CheckRecord(&s.Record).Violations
			}
			if violations := checkScript(false); len(violations) > 0 {
				t.Errorf("without the bug: violations=%v, expected none", violations)
			}
			if violations := checkScript(true); !slices.ContainsFunc(violations, func(v Violation) bool { return v.Rule == bug.rule }) {
				t.Errorf("with the bug: violations=%v, expected one of rule %s", violations, bug.rule)
			}
		})
	}
}
