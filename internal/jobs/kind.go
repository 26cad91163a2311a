package jobs

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/engine"
)

// Kind is the operation of a job.
type Kind string

// The values are stored.
const (
	KindEraseKeys              Kind = "erase-keys"
	KindEraseKeyHistory        Kind = "erase-key-history"
	KindEraseRange             Kind = "erase-range"
	KindEraseIdempotencyRecord Kind = "erase-idempotency-record"
	KindEraseRecord            Kind = "erase-record"
	KindEraseRecordHistory     Kind = "erase-record-history"
	KindEraseStream            Kind = "erase-stream"
	KindEraseParent            Kind = "erase-parent"
	KindDropTable              Kind = "drop-table"
	KindDropIndex              Kind = "drop-index"
	KindDeleteParent           Kind = "delete-parent"
	KindImportParent           Kind = "import-parent"
	KindRestoreParent          Kind = "restore-parent"
	KindImport                 Kind = "import"
)

// IsRemoval reports whether k is neither an import nor a restore. No job supersedes a removal.
func (k Kind) IsRemoval() bool {
	return k != KindImportParent && k != KindRestoreParent && k != KindImport
}

// IsErasure reports whether k destroys versions. Such a job cannot be canceled.
func (k Kind) IsErasure() bool { return k.IsRemoval() && k != KindDeleteParent }

// replacesScope reports whether the state of the whole scope after a job of kind k is independent of its state before.
func (k Kind) replacesScope() bool {
	return !slices.Contains([]Kind{KindEraseKeyHistory, KindEraseRecordHistory, KindDropTable, KindDropIndex, KindImport}, k)
}

// Runner does the remaining work of job, and returns its result. Any count of instances may run it at once, and
// each may stall at any instruction. The result outlasts erasures, so it must contain no key or value.
type Runner func(ctx context.Context, job *Job) (result json.RawMessage, err error)

// Handler continues the jobs of one kind from their stored state alone.
type Handler struct {
	// Resume is nil if the job needs input from its caller.
	Resume Runner
	// CleanUp, if not nil, follows the completion of a job, and each replay.
	CleanUp func(context.Context, *engine.Engine, Record) error
	// Revert undoes the writes of a job in StateCanceling. If it is nil, a cancellation only stops the job.
	Revert Runner
	// CheckRevert, if not nil, precedes the start of a cancellation. After an error, the job keeps its state.
	CheckRevert func(context.Context, *Job) error
	// ExplainError, if not nil, adds the caller's options to the error of a call, a repetition or a resumption.
	ExplainError func(Record, error) error
}

var handlers = map[Kind]Handler{}

// RegisterHandler must be called during the initialization of the package that implements kind.
func RegisterHandler(kind Kind, handler Handler) { handlers[kind] = handler }
