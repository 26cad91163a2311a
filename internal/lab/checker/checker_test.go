package checker

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"
)

// historyBuilder writes a history in which the test states every effect.
type historyBuilder struct {
	operations []*Operation
	versions   map[string][]Entry
}

func putKey(key string) Step    { return Step{Action: ActionPut, Key: key} }
func deleteKey(key string) Step { return Step{Action: ActionDelete, Key: key} }
func getKey(key string) Step    { return Step{Action: ActionGet, Keys: []string{key}} }

func putRecord(key, attributes string) Step {
	return Step{Action: ActionPut, Key: TableMarker + key, Suffix: attributes}
}

func (b *historyBuilder) addOperation(kind Kind, start, end time.Duration, steps ...Step) *Operation {
	operation := &Operation{
		Start: start, End: end,
		Request:  Request{ID: len(b.operations) + 1, Kind: kind, Steps: steps},
		Response: Response{Status: StatusOK, Reads: make([][]Entry, len(steps))},
	}
	b.operations = append(b.operations, operation)
	return operation
}

// addCommit adds an acknowledged transaction whose point reads see the versions so far.
func (b *historyBuilder) addCommit(start, end time.Duration, timestamp uint64, steps ...Step) *Operation {
	operation := b.addOperation(KindTransaction, start, end, steps...)
	for stepIndex, step := range steps {
		if step.Action == ActionGet {
			operation.Response.Reads[stepIndex] = []Entry{b.getVersion(step.Keys[0], len(b.versions[step.Keys[0]]))}
		}
	}
	operation.Response.Commit = b.applyRequest(&operation.Request, timestamp)
	return operation
}

// addRepeatedCommit adds a commit with the digest "digest", and a later call with its idempotency key.
func (b *historyBuilder) addRepeatedCommit(retryDigest string) (first, retry *Operation) {
	first, retry = b.addCommit(2, 3, 20, putKey("x")), b.addOperation(KindTransaction, 4, 5, putKey("x"))
	first.Request.IdempotencyKey, first.Request.Digest = "key", "digest"
	retry.Request.IdempotencyKey, retry.Request.Digest = "key", retryDigest
	return first, retry
}

// addKeyedCall adds a call with the idempotency key "key" that does not commit.
func (b *historyBuilder) addKeyedCall(start, end time.Duration, status Status, isFailureFinal bool) {
	call := b.addOperation(KindTransaction, start, end)
	call.Request.IdempotencyKey, call.Request.IsFailureFinal, call.Response.Status = "key", isFailureFinal, status
}

// applyRequest adds the versions of request without evaluating its conditions.
func (b *historyBuilder) applyRequest(request *Request, timestamp uint64) Commit {
	commit := Commit{Timestamp: timestamp, TransactionID: fmt.Sprintf("%d-%d", request.ID, timestamp), Result: FormatResult(request.ID)}
	for stepIndex, step := range request.Steps {
		if !step.Action.IsWrite() {
			continue
		}
		key := step.Key
		if step.Action == ActionAppend {
			key = FormatAppendKey(key, commit, 0)
		}
		previous := b.getVersion(key, len(b.versions[key]))
		next, _ := applyWrite(&step, FormatValue(request.ID, 0, stepIndex, step.Suffix), previous.getContent())
		b.versions[key] = append(b.versions[key], Entry{key, next.exists, next.value, timestamp, commit.TransactionID})
	}
	return commit
}

// getVersion returns version number of key, counted from 1. Number 0 is its absence.
func (b *historyBuilder) getVersion(key string, number int) Entry {
	if number == 0 {
		return Entry{Key: key}
	}
	return b.versions[key][number-1]
}

// addRead adds a read transaction that saw the given version number of each key.
func (b *historyBuilder) addRead(start, end time.Duration, numbers map[string]int) *Operation {
	keys := slices.Sorted(maps.Keys(numbers))
	operation := b.addOperation(KindReadTransaction, start, end, Step{Action: ActionGet, Keys: keys})
	for _, key := range keys {
		operation.Response.Reads[0] = append(operation.Response.Reads[0], b.getVersion(key, numbers[key]))
	}
	return operation
}

func (b *historyBuilder) addRangeRead(kind Kind, start, end time.Duration, query Query, entries ...Entry) *Operation {
	operation := b.addOperation(kind, start, end, Step{Action: ActionGetRange, Query: query})
	operation.Response.Reads[0] = entries
	return operation
}

func (b *historyBuilder) checkHistory() Report {
	for _, key := range slices.Concat(GetWrittenKeys(b.operations), slices.Sorted(maps.Keys(b.versions))) {
		operation := b.addOperation(KindScanHistory, 1000, 1001, Step{Key: key})
		operation.Request.IsFinal, operation.Response.Reads[0] = true, b.versions[key]
	}
	return CheckHistory(b.operations, 1)
}

func chooseValue[T any](isFaulty bool, faulty, correct T) T {
	if isFaulty {
		return faulty
	}
	return correct
}

// Each case builds a correct history and one with a single fault. Both start
// with a commit at timestamp 10, from time 0 to 1, that puts the keys x and y.
var historyCases = []struct {
	name            string
	expectedRule    Rule
	expectedMessage string
	build           func(b *historyBuilder, isFaulty bool)
}{
	{"lost commit", RuleAtomicity, "not in the final histories", func(b *historyBuilder, isFaulty bool) {
		b.addCommit(2, 3, 20, putKey("x"))
		b.versions["x"] = b.versions["x"][:chooseValue(isFaulty, 1, 2)]
	}},
	{"partial commit of a killed writer", RuleAtomicity, "missing from its history", func(b *historyBuilder, isFaulty bool) {
		b.addCommit(2, 3, 20, putKey("x"), deleteKey("y")).Response = Response{Status: StatusLost}
		b.versions["y"] = b.versions["y"][:chooseValue(isFaulty, 1, 2)]
	}},
	{"refused transaction is applied", RuleAtomicity, "has status refused", func(b *historyBuilder, isFaulty bool) {
		b.addCommit(2, 3, 20, putKey("x")).Response = Response{Status: chooseValue(isFaulty, StatusRefused, StatusUnknown)}
	}},
	{"earlier run commits", RuleAtomicity, "was the last", func(b *historyBuilder, isFaulty bool) {
		b.addCommit(2, 3, 20, putKey("x")).Response.RunIndex = chooseValue(isFaulty, 1, 0)
	}},
	{"token resolves to the wrong outcome", RuleAtomicity, "resolved to aborted", func(b *historyBuilder, isFaulty bool) {
		writer := b.addCommit(2, 3, 20, putKey("x"))
		resolution := b.addOperation(KindResolveToken, 4, 5)
		resolution.Request.ParentID = writer.Request.ID
		resolution.Response.Commit = chooseValue(isFaulty, Commit{}, writer.Response.Commit)
		writer.Response = Response{Status: StatusUnknown}
	}},
	{"stale read", RuleAtomicity, "stale read", func(b *historyBuilder, isFaulty bool) {
		b.addCommit(2, 3, 20, putKey("x"))
		b.addRead(4, 5, map[string]int{"x": 1}).Request.MaxStaleness = chooseValue[time.Duration](isFaulty, 0, 2)
	}},
	{"snapshot lacks an acknowledged commit", RuleAtomicity, "stale read", func(b *historyBuilder, isFaulty bool) {
		b.addCommit(2, chooseValue[time.Duration](isFaulty, 3, 6), 20, putKey("x"))
		b.addRead(4, 5, map[string]int{"x": 1}).Response.IsWideListing = true
	}},
	{"two owners", RuleUniqueness, "an insert replaced", func(b *historyBuilder, isFaulty bool) {
		b.addCommit(2, 3, 20, Step{Action: ActionInsert, Key: chooseValue(isFaulty, "x", "z")})
	}},
	{"two records with one unique value", RuleUniqueness, "have the unique value", func(b *historyBuilder, isFaulty bool) {
		b.addCommit(2, 3, 20, putRecord("1", "ax"), putRecord("2", "bx"))
		b.addCommit(4, 5, 30, putRecord("1", "bx"), putRecord("2", chooseValue(isFaulty, "by", "ax")))
	}},
	{"free unique value is refused", RuleUniqueness, "no other record", func(b *historyBuilder, isFaulty bool) {
		b.addCommit(2, 3, 20, putRecord("1", "ax"))
		b.addCommit(4, chooseValue[time.Duration](isFaulty, 5, 7), 30, putRecord("1", "bx"))
		b.addOperation(KindTransaction, 6, 8, putRecord("2", "ax")).Response = Response{Status: StatusDuplicate, ConditionKey: TableMarker, DuplicateValue: "a"}
	}},
	{"index lacks a record", RuleAtomicity, "stale read", func(b *historyBuilder, isFaulty bool) {
		b.addCommit(2, 3, 20, putRecord("1", "ax"), putRecord("2", chooseValue(isFaulty, "bx", "by")))
		b.addRangeRead(KindGetRange, 4, 5, Query{Table: TableMarker, Index: IndexGroup, Prefix: "x"}, b.getVersion(TableMarker+"1", 1))
	}},
	{"index lists a record under another value", RuleSnapshot, "entry 0 of query", func(b *historyBuilder, isFaulty bool) {
		b.addCommit(2, 3, 20, putRecord("1", chooseValue(isFaulty, "ay", "ax")))
		b.addRangeRead(KindGetRange, 4, 5, Query{Table: TableMarker, Index: IndexGroup, Prefix: "x"}, b.getVersion(TableMarker+"1", 1))
	}},
	{"add is applied twice", RuleExactlyOnce, "no request with an open outcome", func(b *historyBuilder, isFaulty bool) {
		writer := b.addCommit(2, 3, 20, Step{Action: ActionAdd, Key: "n", Delta: 7})
		writer.Response = Response{Status: StatusLost}
		if isFaulty {
			b.applyRequest(&writer.Request, 30)
		}
	}},
	{"put is applied twice", RuleExactlyOnce, "committed twice", func(b *historyBuilder, isFaulty bool) {
		if writer := b.addCommit(2, 3, 20, putKey("x")); isFaulty {
			b.applyRequest(&writer.Request, 30)
		}
	}},
	{"idempotent retry is applied", RuleExactlyOnce, "idempotency key", func(b *historyBuilder, isFaulty bool) {
		first, retry := b.addCommit(2, 3, 20, putKey("x")), b.addOperation(KindTransaction, 4, 5, putKey("x"))
		first.Request.IdempotencyKey, retry.Request.IdempotencyKey = "key", "key"
		retry.Response.Commit = first.Response.Commit
		retry.Response.Commit.IsReplay = true
		if isFaulty {
			retry.Response.Commit = b.applyRequest(&retry.Request, 30)
		}
	}},
	{"idempotent retry fails on its own insert", RuleSerializability, "idempotency", func(b *historyBuilder, isFaulty bool) {
		insert := Step{Action: ActionInsert, Key: "z"}
		b.addCommit(2, 3, 20, insert).Request.IdempotencyKey = "key"
		retry := b.addOperation(KindTransaction, 4, 5, insert)
		retry.Request.IdempotencyKey = chooseValue(isFaulty, "key", "other")
		retry.Response = Response{Status: StatusConditionFailed, ConditionKey: "z"}
	}},
	{"true condition fails", RuleSerializability, "holds for every version", func(b *historyBuilder, isFaulty bool) {
		key := chooseValue(isFaulty, "z", "x")
		b.addOperation(KindTransaction, 2, 3, Step{Action: ActionInsert, Key: key}).Response = Response{Status: StatusConditionFailed, ConditionKey: key}
	}},
	{"tentative write is read", RuleSnapshot, "never committed", func(b *historyBuilder, isFaulty bool) {
		b.addCommit(2, 6, 20, putKey("x")).Response = Response{Status: StatusUnknown}
		b.addRead(4, 5, map[string]int{"x": 2})
		b.versions["x"] = b.versions["x"][:chooseValue(isFaulty, 1, 2)]
	}},
	{"read from the future", RuleSnapshot, "before its writer began", func(b *historyBuilder, isFaulty bool) {
		b.addCommit(chooseValue[time.Duration](isFaulty, 6, 4), 7, 20, putKey("x"))
		b.addRead(2, 5, map[string]int{"x": 2})
	}},
	{"fractured read", RuleSerializability, "dependency cycle", func(b *historyBuilder, isFaulty bool) {
		b.addCommit(2, 9, 20, putKey("x"), putKey("y"))
		b.addRead(4, 5, map[string]int{"x": 2, "y": chooseValue(isFaulty, 1, 2)})
	}},
	{"write skew", RuleSerializability, "the version at timestamp", func(b *historyBuilder, isFaulty bool) {
		b.addCommit(2, 5, 20, getKey("x"), putKey("y"))
		b.addCommit(2, 5, 30, getKey("y"), putKey("x")).Response.Reads[0][0] = b.getVersion("y", chooseValue(isFaulty, 1, 2))
	}},
	{"phantom", RuleSerializability, "the version at timestamp", func(b *historyBuilder, isFaulty bool) {
		b.addCommit(2, 5, 20, putKey("z1"))
		writer := b.addCommit(2, 5, 30, Step{Action: ActionGetRange, Query: Query{Prefix: "z"}}, putKey("x"))
		writer.Response.Reads[0] = chooseValue(isFaulty, nil, b.versions["z1"])
	}},
	{"own write is not read", RuleSnapshot, "never committed", func(b *historyBuilder, isFaulty bool) {
		b.addCommit(2, 5, 20, putKey("x"), getKey("x")).Response.Reads[1][0] = b.getVersion("x", chooseValue(isFaulty, 1, 2))
	}},
	{"serial order contradicts real time", RuleSerializability, "real-time", func(b *historyBuilder, isFaulty bool) {
		b.addCommit(2, 9, 20, getKey("y"), putKey("x"))
		b.addCommit(3, chooseValue[time.Duration](isFaulty, 4, 6), 30, putKey("y"))
		b.addRead(5, 7, map[string]int{"x": 1})
	}},
	{"two keys that were never absent together", RuleSerializability, "Porcupine", func(b *historyBuilder, isFaulty bool) {
		b.addCommit(2, 9, 20, deleteKey("x"))
		b.addCommit(2, 9, 30, putKey("x"), deleteKey("y"))
		b.addCommit(2, 9, 40, deleteKey("x"), chooseValue(isFaulty, putKey("y"), deleteKey("y")))
		b.addRangeRead(KindReadTransaction, 2, 9, Query{})
	}},
	{"listing follows timestamp order against real time", RuleSerializability, "real-time", func(b *historyBuilder, isFaulty bool) {
		b.addCommit(3, chooseValue[time.Duration](isFaulty, 4, 6), 30, putKey("x"))
		b.addCommit(5, 6, 20, putKey("y"))
		b.addRangeRead(KindListPage, 2, 7, Query{}, b.getVersion("x", 1), b.getVersion("y", 2))
	}},
	{"wide listing follows timestamp order against real time", RuleSnapshot, "no instant", func(b *historyBuilder, isFaulty bool) {
		b.addCommit(3, chooseValue[time.Duration](isFaulty, 4, 6), 30, putKey("x"))
		b.addCommit(5, 6, 20, putKey("y"))
		b.addRangeRead(KindListPage, 2, 7, Query{}, b.getVersion("x", 1), b.getVersion("y", 2)).Response.IsWideListing = true
	}},
	{"snapshot follows timestamp order against real time", RuleSnapshot, "no instant", func(b *historyBuilder, isFaulty bool) {
		b.addCommit(3, chooseValue[time.Duration](isFaulty, 4, 6), 30, putKey("x"))
		b.addCommit(5, 6, 20, putKey("y"))
		b.addOperation(KindOpenSnapshot, 2, 7).Response.SnapshotTimestamp = 20
	}},
	{"snapshot has a commit that began after it", RuleSnapshot, "no instant", func(b *historyBuilder, isFaulty bool) {
		b.addCommit(5, 6, 20, putKey("y"))
		b.addOperation(KindOpenSnapshot, 2, chooseValue[time.Duration](isFaulty, 4, 5)).Response.SnapshotTimestamp = 20
	}},
	{"timestamps of one clock decrease", RuleTimestampOrder, "began after", func(b *historyBuilder, isFaulty bool) {
		b.addCommit(2, 3, 30, putKey("x")).Response.ClockID = 1
		b.addCommit(4, 5, 20, putKey("y")).Response.ClockID = chooseValue(isFaulty, 1, 2)
	}},
	{"timestamp is ahead of its acknowledgement", RuleTimestampOrder, "earlier wall time", func(b *historyBuilder, isFaulty bool) {
		response := &b.addCommit(2, 3, 30, putKey("x")).Response
		response.ClockID, response.WallTime = 1, chooseValue[uint64](isFaulty, 29, 30)
	}},
	{"call commits after its repetition failed", RuleExactlyOnce, "its repetition has status", func(b *historyBuilder, isFaulty bool) {
		first, retry := b.addCommit(2, chooseValue[time.Duration](isFaulty, 3, 6), 20, putKey("x")), b.addOperation(KindTransaction, 4, 5)
		first.Request.IdempotencyKey, retry.Request.IdempotencyKey = "key", "key"
		first.Response, retry.Response = Response{Status: StatusUnknown}, Response{Status: StatusClosureError}
	}},
	{"later call commits after a final failure", RuleExactlyOnce, "a final failure and a commit", func(b *historyBuilder, isFaulty bool) {
		b.addKeyedCall(2, 3, StatusClosureError, isFaulty)
		b.addCommit(4, 5, 20, putKey("x")).Request.IdempotencyKey = "key"
	}},
	{"committed key is reported as used up", RuleExactlyOnce, "a final failure and a commit", func(b *historyBuilder, isFaulty bool) {
		b.addCommit(2, 3, 20, putKey("x")).Request.IdempotencyKey = chooseValue(isFaulty, "key", "other")
		b.addKeyedCall(4, 5, StatusLost, true)
		b.addKeyedCall(6, 7, StatusEarlierCallFailed, true)
	}},
	{"two final failures", RuleExactlyOnce, "is used up, but", func(b *historyBuilder, isFaulty bool) {
		b.addKeyedCall(2, 4, StatusClosureError, true)
		b.addKeyedCall(3, 5, StatusClosureError, isFaulty)
	}},
	{"call misses a final failure", RuleExactlyOnce, "is used up, but", func(b *historyBuilder, isFaulty bool) {
		b.addKeyedCall(2, 3, StatusClosureError, true)
		b.addKeyedCall(4, 5, chooseValue(isFaulty, StatusClosureError, StatusEarlierCallFailed), false)
	}},
	{"reusable key is used up", RuleExactlyOnce, "no earlier call", func(b *historyBuilder, isFaulty bool) {
		b.addKeyedCall(2, 3, StatusClosureError, !isFaulty)
		b.addKeyedCall(4, 5, StatusEarlierCallFailed, true)
	}},
	{"key is used up before its failure", RuleExactlyOnce, "no earlier call", func(b *historyBuilder, isFaulty bool) {
		b.addKeyedCall(2, 4, StatusEarlierCallFailed, true)
		b.addKeyedCall(chooseValue[time.Duration](isFaulty, 5, 3), 6, StatusRefused, true)
	}},
	{"another request is replayed", RuleExactlyOnce, "replayed a commit with digest", func(b *historyBuilder, isFaulty bool) {
		first, retry := b.addRepeatedCommit(chooseValue(isFaulty, "other", "digest"))
		retry.Response.Commit = first.Response.Commit
		retry.Response.Commit.IsReplay = true
	}},
	{"same request is refused as a reuse", RuleExactlyOnce, "another digest", func(b *historyBuilder, isFaulty bool) {
		_, retry := b.addRepeatedCommit(chooseValue(isFaulty, "digest", "other"))
		retry.Response.Status = StatusKeyReused
	}},
	{"wide listing follows no order", RuleSerializability, "dependency cycle", func(b *historyBuilder, isFaulty bool) {
		b.addCommit(3, 4, 20, putKey("x"))
		b.addCommit(5, 6, 30, putKey("y"))
		b.addRead(2, 7, map[string]int{"x": chooseValue(isFaulty, 1, 2), "y": 2}).Response.IsWideListing = true
	}},
	{"pages of different snapshots", RuleSerializability, "dependency cycle", func(b *historyBuilder, isFaulty bool) {
		first := b.addRangeRead(KindListPage, 2, 3, Query{Limit: 1}, b.getVersion("x", 1))
		first.Response.Continuation = "cursor"
		b.addCommit(4, 5, 20, putKey("x"), putKey("y"))
		b.addRangeRead(KindListPage, 6, 7, Query{Limit: 1}, b.getVersion("y", chooseValue(isFaulty, 2, 1))).Request.ParentID = first.Request.ID
	}},
	{"listing out of order", RuleSnapshot, "entry 1 of query", func(b *historyBuilder, isFaulty bool) {
		b.addRangeRead(KindScanEntries, 2, 3, Query{Reverse: isFaulty}, b.getVersion("x", 1), b.getVersion("y", 1))
	}},
	{"wrong version as of a timestamp", RuleSnapshot, "the version at timestamp", func(b *historyBuilder, isFaulty bool) {
		b.addCommit(2, 3, 20, putKey("x"))
		b.addRead(4, 5, map[string]int{"x": 1}).Request.AsOf = chooseValue[uint64](isFaulty, 20, 19)
	}},
	{"history with a gap", RuleHistory, "not the requested part", func(b *historyBuilder, isFaulty bool) {
		b.addCommit(2, 3, 20, putKey("x"))
		b.addCommit(4, 5, 30, putKey("x"))
		history := b.addOperation(KindScanHistory, 6, 7, Step{Key: "x", Query: Query{Reverse: true, Limit: 2}})
		history.Response.Reads[0] = []Entry{b.getVersion("x", 3), b.getVersion("x", chooseValue(isFaulty, 1, 2))}
	}},
	{"history out of timestamp order", RuleHistory, "follows", func(b *historyBuilder, isFaulty bool) {
		b.addCommit(2, 3, chooseValue[uint64](isFaulty, 10, 11), putKey("x"))
	}},
	{"consumer misses an append", RuleAppendOrder, "lacks the append", func(b *historyBuilder, isFaulty bool) {
		appendStep := Step{Action: ActionAppend, Key: "log/"}
		key := FormatAppendKey("log/", b.addCommit(2, 3, 30, appendStep).Response.Commit, 0)
		b.addRangeRead(KindListPage, 4, 5, Query{Prefix: "log/"}, b.getVersion(key, 1))
		b.addCommit(2, 7, chooseValue[uint64](isFaulty, 20, 40), appendStep)
	}},
	{"notification without a change", RuleSnapshot, "WaitForChange", func(b *historyBuilder, isFaulty bool) {
		b.addCommit(3, 4, 20, putKey("x"))
		b.addRangeRead(KindWaitForChange, 2, 5, Query{Prefix: chooseValue(isFaulty, "y", "x")})
	}},
	{"no recovery", RuleProgress, "without faults", func(b *historyBuilder, isFaulty bool) {
		writer := b.addOperation(KindTransaction, 2, 3, putKey("x"))
		writer.Request.IsRequired, writer.Response.Status = isFaulty, StatusRefused
	}},
	{"nothing commits", RuleProgress, "0 transactions committed", func(b *historyBuilder, isFaulty bool) {
		b.operations[0].Response = Response{Status: StatusLost}
		if isFaulty {
			clear(b.versions)
		}
	}},
	{"corruption error", RuleError, "get_entry failed", func(b *historyBuilder, isFaulty bool) {
		b.addOperation(KindGetEntry, 2, 3, getKey("x")).Response.Status = chooseValue(isFaulty, StatusUnexpectedError, StatusRefused)
	}},
}

func TestCheckHistoryReportsExactlyTheFaultyHistories(t *testing.T) {
	for _, historyCase := range historyCases {
		t.Run(historyCase.name, func(t *testing.T) {
			checkVariant := func(isFaulty bool) Report {
				b := &historyBuilder{versions: map[string][]Entry{}}
				b.addCommit(0, 1, 10, putKey("x"), putKey("y"))
				historyCase.build(b, isFaulty)
				return b.checkHistory()
			}
			if report := checkVariant(false); len(report.Violations) > 0 || report.Counters[CounterPorcupineVerified] != 1 {
				t.Errorf("correct history: report=%+v, expected no violation and a verdict of Porcupine", report)
			}
			violations := checkVariant(true).Violations
			if !slices.ContainsFunc(violations, func(violation Violation) bool {
				return violation.Rule == historyCase.expectedRule && strings.Contains(violation.Message, historyCase.expectedMessage)
			}) {
				t.Errorf("faulty history: violations=%v, expected rule %s with %q", violations, historyCase.expectedRule, historyCase.expectedMessage)
			}
		})
	}
}
