// Package audit is an independent check of Ledger's guarantees. Client processes call
// the public API with default settings against a local store cluster, while both suffer
// faults. A checker then compares all that they sent and received with each guarantee.
//
// It shares no code with the simulation's workload and checker, so that a wrong
// assumption in those does not hide a fault.
package audit

import (
	"fmt"
	"time"

	"github.com/nuvola-fleet/ledger"
)

// Kind selects the function that a Request calls.
type Kind string

const (
	kindTransaction     Kind = "transaction"
	kindReadTransaction Kind = "read_transaction"
	kindGet             Kind = "get"
	kindGetRange        Kind = "get_range"
	kindListPage        Kind = "list_page"
	kindScan            Kind = "scan"
	kindHistory         Kind = "history"
	kindWait            Kind = "wait"
	kindResolveToken    Kind = "resolve_token"
	kindCollectGarbage  Kind = "collect_garbage"
	kindVerify          Kind = "verify"
)

// Operation selects the method of a Write.
type Operation string

const (
	operationPut           Operation = "put"
	operationInsert        Operation = "insert"
	operationCompareAndSet Operation = "compare_and_set"
	operationDelete        Operation = "delete"
	operationIncrement     Operation = "increment"
	operationAppend        Operation = "append"
	// operationDeleteAbsent deletes the range of familyAbsent, and so creates no version.
	operationDeleteAbsent Operation = "delete_absent"
)

// Status is the class of a call's error.
type Status string

const (
	statusOK              Status = "ok"
	statusConditionFailed Status = "condition_failed"
	statusClosureFailed   Status = "closure_failed"
	statusKeyUsedUp       Status = "key_used_up"
	statusRetryable       Status = "retryable"
	// statusUnknown is ErrUnknownOutcome, or the exit of the process.
	statusUnknown    Status = "unknown"
	statusUnexpected Status = "unexpected"
)

// A key is a group's name, a family and an index. Members are the records of a table, and
// emails the values of its unique index. The log and the queue are prefixes of appends. An absent key never has a value.
const (
	familyAbsent   = "/a/"
	familyRegister = "/k/"
	familyLog      = "/l/"
	familyCounter  = "/n/"
	familyQueue    = "/q/"
	familyMember   = "/t/"
	familyEmail    = "/u/"
)

var familySizes = map[string]int{familyAbsent: 1, familyRegister: 8, familyCounter: 1, familyMember: 3, familyEmail: 4}

const groupNameSize = len("g00000")

func formatGroup(groupIndex int) string { return fmt.Sprintf("g%05d", groupIndex) }
func getGroup(key string) string        { return key[:groupNameSize] }
func getFamily(key string) string       { return key[groupNameSize:][:len(familyLog)] }

// listKeys returns every key that can exist under prefix, which is a group's name and a family.
func listKeys(prefix string) (keys []string) {
	for index := range familySizes[getFamily(prefix)] {
		keys = append(keys, fmt.Sprint(prefix, index))
	}
	return keys
}

// formatTag returns the value that one run of a call's closure writes.
func formatTag(callID, runNumber int) string { return fmt.Sprintf("%d:%d", callID, runNumber) }

// Write is one write of a transaction.
type Write struct {
	Operation Operation
	Key       string
	// Expected is the tag of a compare-and-set, and Email the indexed value of a member.
	Expected, Email string `json:",omitzero"`
}

// Request is the arguments of a call.
type Request struct {
	ID   int
	Kind Kind
	// Keys are read one after the other, and then the keys with Prefix that follow After.
	Keys                  []string         `json:",omitzero"`
	Prefix, After, Cursor string           `json:",omitzero"`
	Reverse               bool             `json:",omitzero"`
	Limit                 int              `json:",omitzero"`
	AsOf                  ledger.Timestamp `json:",omitzero"`
	MaxStaleness          time.Duration    `json:",omitzero"`
	// KnownValue is the value of the first key during which a wait continues.
	KnownValue string `json:",omitzero"`
	// StalledFlipNumber, if set, is the commit of an operation on a tenant that waits for kindResumeCall.
	StalledFlipNumber int `json:",omitzero"`

	Writes         []Write `json:",omitzero"`
	FailsInClosure bool    `json:",omitzero"`
	IdempotencyKey string  `json:",omitzero"`
	HasPrefix      bool    `json:",omitzero"` // Whether the call has WithIdempotencyPrefix.
	Token          string  `json:",omitzero"`
	Timeout        time.Duration
}

// Version is a version of a key, as a call returned it.
type Version struct {
	Key          string
	Exists       bool             `json:",omitzero"`
	Value, Email string           `json:",omitzero"`
	Timestamp    ledger.Timestamp `json:",omitzero"`
	Transaction  string           `json:",omitzero"`
}

// Response is the results of a call. Those of a closure are from its last run.
type Response struct {
	ID     int
	Status Status
	Error  string `json:",omitzero"`
	// Values has one element for each of Request.Keys. Listing is a range or a history.
	Values, Listing          []Version `json:",omitzero"`
	Cursor, Token, FailedKey string    `json:",omitzero"`
	// Tag is that of the last run, and Result is Commit.Result.
	Tag, Result string           `json:",omitzero"`
	Timestamp   ledger.Timestamp `json:",omitzero"`
	Transaction string           `json:",omitzero"`
	IsReplay    bool             `json:",omitzero"`
	// AppendedKey is set after a commit whose first write is an append.
	AppendedKey string `json:"-"`
	// Counters is set only in a process's periodic report, which answers no request.
	Counters map[string]uint64 `json:"-"`
}

// Call is a request with its response. A paged listing is one Call, with the times of its first page.
type Call struct {
	Request   Request
	Response  Response
	ProcessID int
	// StartTime and EndTime enclose the call, on the monotonic clock of the parent process.
	StartTime, EndTime time.Duration
}

// Record is the input of CheckRecord.
type Record struct {
	Calls []*Call
	// Histories has the final history of each key, and Logs the final appends under each prefix.
	Histories, Logs map[string][]Version
	// EqualClocksEndTime precedes the first clock offset.
	EqualClocksEndTime time.Duration
	// MinCommitCount is the lowest count of commits that passes.
	MinCommitCount int
	// RouteRecords has the record of the database of each kind of route round.
	RouteRecords map[string]*Record `json:",omitzero"`
}
