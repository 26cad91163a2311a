package table

import (
	"context"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/jobs/recordremoval"
	"github.com/nuvola-fleet/ledger/internal/jobs/tenant"
	"github.com/nuvola-fleet/ledger/table/tabletype"
)

// ErrParentChanged means that Group.ImportParent or Group.RestoreParent has stopped in order to keep the result of another
// call on the same parent. Look at the parent before you repeat the call, because a repetition replaces that result.
var ErrParentChanged = recordremoval.ErrParentChanged

// RestoreOptions configure Group.RestoreParent. The zero value is valid.
type RestoreOptions struct {
	// Exclude names tables, logs and counters that stay as they are, as "group/name". An audit log usually should.
	Exclude []string
	// Tables compute the index values of their records. That is needed for an index that was not ready at the timestamp.
	Tables []Declaration
	// DryRun checks and counts the changes, and writes none.
	DryRun bool
}

// RestoreParent gives the records, events and counters of parent the values that they had at timestamp, as new versions, and deletes
// the later ones. No history is lost, so another restore undoes it. It leaves a record as it is if the value of that time has been
// erased or has expired. Idempotency records stay, and those that DeleteParent has deleted since return. Its cost follows the changes since timestamp.
//
// It checks all changes before it writes one. A unique value that another record now has gives a *UniquenessError. It then takes
// several transactions, each of which leaves the indexes exact. If a transaction is refused, the earlier ones are undone. It
// returns ErrParentChanged if another call writes a record before it does, or if a later import, restore, deletion or erasure of parent
// supersedes it. A superseded call writes and undoes nothing more. After a retryable error, a crash or a hang, call it again on any instance.
func (g *Group[P]) RestoreParent(ctx context.Context, db *ledger.DB, parent P, timestamp ledger.Timestamp, options RestoreOptions) (report ChangeReport, err error) {
	err = g.runParentOperation(ctx, db, "restore_parent", parent, func(ctx context.Context, r *recordremoval.RecordRange) error {
		return r.RunWithClaim(ctx, jobs.KindRestoreParent, func(claim *recordremoval.ParentClaim) (err error) {
			job := &tenant.ParentRestore{Claim: claim}
			report, err = job.RestoreState(ctx, db, uint64(timestamp), tenant.RestoreSettings{Exclude: options.Exclude, Tables: listDeclarations(options.Tables), DryRun: options.DryRun})
			report.ErasedCount = job.ErasedCount
			return err
		})
	})
	return report, err
}

// ChangeReport is the result of Group.ImportParent and Group.RestoreParent. Values that were equal get no new version.
type ChangeReport = tabletype.ChangeReport
