package ledger

import (
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/jobs"
)

// MaxJobIDSize is the most bytes of a job ID.
const MaxJobIDSize = 200

// Errors of jobs, to be tested with errors.Is. A repetition with the same job ID gets the same error.
var (
	// ErrJobIDReused is the ErrInvalidArgument of a job ID that belongs to an operation with other keys, input or options.
	ErrJobIDReused = jobs.ErrIDReused
	// ErrJobSuperseded means that a later job on the same keys has stopped an import or restore.
	ErrJobSuperseded = jobs.ErrSuperseded
	// ErrJobCanceled means that admin.CancelJob has stopped the job.
	ErrJobCanceled = jobs.ErrCanceled
)

// JobOption configures an erasure, a drop or the deletion of a tenant. It is an alias because DB.EraseIdempotencyRecord takes both kinds.
type JobOption = TransactionOption

// WithJobID identifies the operation. Every erasure, drop and deletion of a tenant requires it. The first call with id starts
// the job and fixes its cutoff. Every other call with id, on any instance and at any later time, resumes that job or returns its result.
//
// Choose id before the first call, such as a ticket number or the ID of a client's request. It has up to MaxJobIDSize
// printable ASCII characters without spaces. It is never removed, so it must not contain the data to be erased.
func WithJobID(id string) JobOption {
	return func(options *engine.TransactionOptions) { options.JobID = id }
}
