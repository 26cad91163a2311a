package checker

import (
	"encoding/json"
	"io"
	"slices"
	"strings"
	"time"
)

// Operation is one call of a client. Start and End are readings of one
// monotonic clock, taken before the request was sent and after the response
// arrived.
type Operation struct {
	Instance   int
	Start, End time.Duration
	Request    Request
	Response   Response
}

// WriteHistory writes operations as JSON Lines.
func WriteHistory(writer io.Writer, operations []*Operation) error {
	encoder := json.NewEncoder(writer)
	for _, operation := range operations {
		if err := encoder.Encode(operation); err != nil {
			return err
		}
	}
	return nil
}

// Kind names the API call of a Request.
type Kind string

// Kinds of Request.
const (
	KindTransaction     Kind = "transaction"
	KindReadTransaction Kind = "read_transaction"
	KindGetEntry        Kind = "get_entry"
	KindGetRange        Kind = "get_range"
	KindListPage        Kind = "list_page"
	KindScanEntries     Kind = "scan_entries"
	KindScanHistory     Kind = "scan_history"
	KindWaitUntil       Kind = "wait_until"
	KindWaitForChange   Kind = "wait_for_change"
	KindOpenSnapshot    Kind = "open_snapshot"
	KindFollowFeed      Kind = "follow_feed"
	KindDivideFeed      Kind = "divide_feed"
	KindResolveToken    Kind = "resolve_token"
	KindCollectGarbage  Kind = "collect_garbage"
	KindVerify          Kind = "verify"
	KindSplit           Kind = "split"
	KindMerge           Kind = "merge"
	KindMarkShared      Kind = "mark_shared"
	KindBuildIndex      Kind = "build_index"
	KindDropIndex       Kind = "drop_index"
	KindVerifyIndexes   Kind = "verify_indexes"
)

// returnsData reports whether a call of this kind reads or writes keys as one transaction.
func (k Kind) returnsData() bool {
	return !slices.Contains([]Kind{
		KindWaitForChange, KindResolveToken, KindCollectGarbage, KindVerify, KindSplit, KindMerge, KindMarkShared, KindBuildIndex, KindDropIndex, KindVerifyIndexes,
		KindOpenSnapshot, KindFollowFeed, KindDivideFeed,
	}, k)
}

// ClosureExit says how a transaction's closure ends.
type ClosureExit string

// Values of ClosureExit.
const (
	ExitNil   ClosureExit = ""
	ExitError ClosureExit = "error"
	ExitPanic ClosureExit = "panic"
)

// Request is what a client sent.
type Request struct {
	// ID is positive and unique in a history.
	ID   int
	Kind Kind
	// Steps is the body of a closure, or the single read of any other call.
	Steps       []Step      `json:",omitzero"`
	ClosureExit ClosureExit `json:",omitzero"`
	Timeout     time.Duration

	IdempotencyKey    string `json:",omitzero"`
	IdempotencyPrefix string `json:",omitzero"`
	Digest            string `json:",omitzero"`
	// IsFailureFinal selects the library's default for IdempotencyKey instead of WithReusableKey.
	IsFailureFinal bool `json:",omitzero"`

	AsOf         uint64        `json:",omitzero"`
	MaxStaleness time.Duration `json:",omitzero"`
	// IsFutureRead means that AsOf may be ahead of every clock, so that the read may be refused.
	IsFutureRead bool `json:",omitzero"`
	// AfterTimestamp is the exclusive start of KindScanHistory. KindWaitUntil
	// waits until it reads a version above it.
	AfterTimestamp uint64 `json:",omitzero"`

	// Continuation is a cursor or a token that the request ParentID returned.
	Continuation string `json:",omitzero"`
	ParentID     int    `json:",omitzero"`

	Feed *FeedRequest `json:",omitzero"`

	// IsFullSweep makes KindCollectGarbage check every object.
	IsFullSweep bool `json:",omitzero"`
	// SplitKey is the internal key of KindSplit, KindMerge and KindMarkShared.
	SplitKey string `json:",omitzero"`
	// IsExactSplit keeps KindSplit from choosing another key of the partition.
	IsExactSplit bool `json:",omitzero"`
	// HasOldSchema means that the caller does not declare the online indexes.
	HasOldSchema bool `json:",omitzero"`

	// IsRequired marks a request that ran without faults and has to be answered.
	IsRequired bool `json:",omitzero"`
	// IsFinal marks a complete history that was read after the last commit.
	IsFinal bool `json:",omitzero"`
}

// Action names the effect of a Step.
type Action string

// Actions of a Step.
const (
	ActionGet           Action = "get"
	ActionGetRange      Action = "get_range"
	ActionSleep         Action = "sleep"
	ActionPut           Action = "put"
	ActionInsert        Action = "insert"
	ActionDelete        Action = "delete"
	ActionCompareAndSet Action = "compare_and_set"
	ActionAdd           Action = "add"
	ActionMerge         Action = "merge"
	ActionAppend        Action = "append"
)

// IsWrite reports whether the action buffers a write.
func (a Action) IsWrite() bool { return a != ActionGet && a != ActionGetRange && a != ActionSleep }

// Step is one call inside a closure.
type Step struct {
	Action Action
	// Key is the written key, the prefix of an append, or the key of a history.
	Key   string   `json:",omitzero"`
	Keys  []string `json:",omitzero"`
	Query Query    `json:",omitzero"`

	// Suffix ends the written value. It is padding, and a record's attributes.
	Suffix   string `json:",omitzero"`
	Expected string `json:",omitzero"`
	Delta    int64  `json:",omitzero"`
	// Bound, if positive, limits the result of an add to [-Bound, Bound].
	Bound    int64         `json:",omitzero"`
	Duration time.Duration `json:",omitzero"`
	// IsValueOnly makes a get of one key return no timestamp or transaction ID.
	IsValueOnly bool `json:",omitzero"`
	// IsFirstRunOnly omits the step when the closure runs again, which exposes
	// a commit that includes the intents of an earlier attempt.
	IsFirstRunOnly bool `json:",omitzero"`
	// IsRerunOnly omits a read in the first run, as if its key depended on a value that then changed.
	IsRerunOnly bool `json:",omitzero"`
}

// IsActive reports whether the closure performs the step in run runIndex.
func (s *Step) IsActive(runIndex int) bool {
	return runIndex == 0 && !s.IsRerunOnly || runIndex > 0 && !s.IsFirstRunOnly
}

// Query has the meaning of ledger.Query. Limit 0 selects all entries.
type Query struct {
	// Table, if set, selects its records. With Index, the other fields apply to a
	// record's attribute, followed by its key unless the index is unique.
	Table string `json:",omitzero"`
	Index Index  `json:",omitzero"`

	Prefix  string `json:",omitzero"`
	Start   string `json:",omitzero"`
	End     string `json:",omitzero"`
	After   string `json:",omitzero"`
	Reverse bool   `json:",omitzero"`
	Limit   int    `json:",omitzero"`
}

// getSortKey returns where the query lists a key with state, or "" if it does not, disregarding Limit.
func (q Query) getSortKey(key string, state content) string {
	if !state.exists || GetTableName(key) != q.Table || q.Index != "" && q.Index.GetAttribute(state.value) == "" {
		return ""
	}
	if q.Index.IsUnique() {
		key = q.Index.GetAttribute(state.value)
	} else if q.Index != "" {
		key = q.Index.GetAttribute(state.value) + key
	}
	if !q.containsKey(key) {
		return ""
	}
	return key
}

func (q Query) containsKey(key string) bool {
	return strings.HasPrefix(key, q.Prefix) && key >= q.Start && (q.End == "" || key < q.End) &&
		(q.After == "" || q.isBefore(q.After, key))
}

// isBefore compares two keys in scan order.
func (q Query) isBefore(first, second string) bool {
	if q.Reverse {
		return first > second
	}
	return first < second
}

// Status classifies a Response.
type Status string

// Statuses of a Response.
const (
	StatusOK Status = "ok"
	// StatusClosureError is the error of ExitError, returned unchanged.
	StatusClosureError Status = "closure_error"
	// StatusConditionFailed is a failed insert, compare-and-set, bound or merge.
	StatusConditionFailed Status = "condition_failed"
	// StatusDuplicate is a violation of a unique index.
	StatusDuplicate Status = "duplicate"
	// StatusSchemaError is an online index that is not ready, or that the caller does not declare.
	StatusSchemaError Status = "schema_error"
	// StatusHistoryUnavailable is a continued listing of an online index whose snapshot is gone. Only a drop of that index explains it.
	StatusHistoryUnavailable Status = "history_unavailable"
	// StatusKeyReused means that the idempotency key has committed with another digest.
	StatusKeyReused Status = "key_reused"
	// StatusEarlierCallFailed means that a final failure has used up the idempotency key.
	StatusEarlierCallFailed Status = "earlier_call_failed"
	// StatusRefused is a retryable error, a timeout or the panic of ExitPanic.
	// A refused transaction is never applied.
	StatusRefused Status = "refused"
	// StatusUnknown is an unknown outcome with a token.
	StatusUnknown Status = "unknown"
	// StatusLost means that the instance was killed before it responded.
	StatusLost Status = "lost"
	// StatusUnexpectedError is any other error. It is a violation.
	StatusUnexpectedError Status = "unexpected_error"
)

// Response is what a client received.
type Response struct {
	Status Status
	Error  string `json:",omitzero"`
	// ConditionKey is the key of StatusConditionFailed, or the table of StatusDuplicate.
	ConditionKey   string `json:",omitzero"`
	DuplicateValue string `json:",omitzero"`
	// Continuation is the cursor of the next page, or the token of StatusUnknown.
	Continuation string `json:",omitzero"`
	// Commit is zero if nothing was written, or if a token resolved to aborted.
	Commit Commit `json:",omitzero"`
	// RunIndex counts the runs of the closure before its last one.
	RunIndex int `json:",omitzero"`
	// Reads holds the entries that each step returned in the last run.
	Reads [][]Entry `json:",omitzero"`
	// SnapshotTimestamp is the result of KindOpenSnapshot.
	SnapshotTimestamp uint64 `json:",omitzero"`
	// FeedCursors has the cursor after Batches, or the results of KindDivideFeed.
	Batches     []FeedBatch `json:",omitzero"`
	FeedCursors []string    `json:",omitzero"`
	// HasSmallCache means that a transaction may exceed a batch of an ordered feed.
	HasSmallCache bool `json:",omitzero"`
	// IsWideListing marks a listing of so many partitions that only checkListingInstant orders it, and not the other reads.
	IsWideListing bool `json:",omitzero"`
	// ClockID, if set, is equal for the calls of one process, and for those of processes whose clocks agree.
	ClockID int `json:",omitzero"`
	// StartDelay is the time from Operation.Start until just after the instance made the call, or 0 if that is not known.
	StartDelay time.Duration `json:",omitzero"`
	// WallTime, in microseconds, is when the call returned. It is set only if all clocks agree.
	WallTime uint64 `json:",omitzero"`
}

// Commit identifies a committed transaction. TransactionID is hexadecimal.
type Commit struct {
	Timestamp     uint64
	TransactionID string
	IsReplay      bool   `json:",omitzero"`
	Result        string `json:",omitzero"`
}

// Entry is one version of a key, or its absence.
type Entry struct {
	Key           string
	Exists        bool   `json:",omitzero"`
	Value         string `json:",omitzero"`
	Timestamp     uint64 `json:",omitzero"`
	TransactionID string `json:",omitzero"`
}
