package table

import (
	"context"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/jobs/recordremoval"
	"github.com/nuvola-fleet/ledger/internal/jobs/tenant"
	"github.com/nuvola-fleet/ledger/table/tabletype"
)

// ErrParentChanged means that Group.ImportParent or Group.RestoreParent has stopped in order to keep the result of another
// call on the same parent. Look at the parent before you start another one, because a new job replaces that result.
var ErrParentChanged = tenant.ErrParentChanged

// RestoreOptions configure Group.RestoreParent.
type RestoreOptions struct {
	// JobID is required, except with DryRun. It identifies the operation, as ledger.WithJobID does.
	JobID string
	// Exclude names tables, logs and counters that stay as they are, as "group/name". An audit log usually should.
	Exclude []string
	// Tables compute the index values of their records. That is needed for an index that was not ready at the timestamp.
	Tables []Declaration
	// DryRun checks and counts the changes, and writes none.
	DryRun bool
}

// RestoreParent gives the records, events and counters of parent the values that they had at timestamp, as new versions, and deletes
// the later ones. No history is lost, so another restore undoes it. It leaves a record as it is if the value of that time has been
// erased or has expired. Idempotency records stay, and those that DeleteParent of version 0.3 or earlier has deleted since return. Its cost follows the changes since timestamp.
//
// It checks all changes before it starts a job. A unique value that another record now has gives a *UniquenessError. The job
// takes several transactions, each of which leaves the indexes exact. It never replaces a commit that follows its start, and
// returns ErrParentChanged instead. After an error, a crash or a hang, admin.ListJobs lists the job. Repeat the call with the same
// options.JobID to finish it, or call admin.CancelJob to revert its writes.
func (g *Group[P]) RestoreParent(ctx context.Context, db *ledger.DB, parent P, timestamp ledger.Timestamp, options RestoreOptions) (report ChangeReport, err error) {
	settings := tenant.RestoreSettings{JobID: options.JobID, Exclude: options.Exclude, Tables: listDeclarations(options.Tables), DryRun: options.DryRun}
	err = g.runParentOperation(ctx, db, "restore_parent", parent, func(ctx context.Context, r *recordremoval.RecordRange) (err error) {
		report, err = tenant.RestoreParent(ctx, db, r, uint64(timestamp), settings)
		return err
	})
	return report, err
}

// WithJobTables returns a context with which admin.CancelJob and admin.ResumeJob compute index values as RestoreOptions.Tables does.
// They need it for an index with a key function that is newer than the values to write. Without it, such a cancellation
// gets ErrSchemaMismatch and leaves the job as it is.
func WithJobTables(ctx context.Context, tables ...Declaration) context.Context {
	return tenant.WithTables(ctx, listDeclarations(tables))
}

// ChangeReport is the result of Group.ImportParent and Group.RestoreParent. Values that were equal get no new version.
type ChangeReport = tabletype.ChangeReport
