package table

import (
	"cmp"
	"context"
	"errors"
	"io"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/format/tupletext"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/jobs/recordremoval"
	"github.com/nuvola-fleet/ledger/internal/jobs/tenant"
	"github.com/nuvola-fleet/ledger/internal/transfer"
	"github.com/nuvola-fleet/ledger/tuple"
)

// ImportOptions configure Group.ImportParent. The zero value is valid.
type ImportOptions struct {
	// Overwrite lets the import change and delete what the parent has, so that it equals the export.
	// An export without records is then refused, unless the parent is empty too.
	Overwrite bool
	// Tables compute the index values of their records. The others take them from the export, which needs
	// unedited records, and no index that the export lacks. Without Tables, the export of another parent gives ErrSchemaMismatch.
	Tables []Declaration
}

// ImportParent gives parent the records of an export of ExportParent, as new versions. Events keep their positions. It creates the
// tables that the database lacks. A value that parent already has and the export lacks gives ledger.ErrKeyExists, unless
// options.Overwrite is set. Its idempotency records always stay. Errors and transactions are as in RestoreParent.
func (g *Group[P]) ImportParent(ctx context.Context, db *ledger.DB, parent P, input io.ReadSeeker, options ImportOptions) (report ChangeReport, err error) {
	job := &tenant.ParentImport{Overwrites: options.Overwrite}
	err = g.runParentOperation(ctx, db, "import_parent", parent, func(ctx context.Context, r *recordremoval.RecordRange) (err error) {
		// This follows the start time of the operation, because input.Seek can stall.
		if job.Input.Source, err = transfer.NewInput(input); err != nil {
			return err
		}
		return r.RunWithClaim(ctx, jobs.KindImportParent, func(claim *recordremoval.ParentClaim) (err error) {
			report, err = job.ImportRecords(ctx, claim, listDeclarations(options.Tables))
			return err
		})
	})
	return report, err
}

// ReadExportedParent returns the group and the parent of an export of ExportParent. It leaves the offset of input as it was.
func ReadExportedParent(input io.ReadSeeker) (group *Group[tuple.Tuple], parent tuple.Tuple, err error) {
	offset, err := input.Seek(0, io.SeekCurrent)
	if err != nil {
		return nil, nil, err
	}
	parser := &tenant.ParentParser{Begin: func(header *tenant.ParentHeader) error {
		key, err := tupletext.ParseJSON(header.Parent, header.ParentTypes)
		group, parent = newUntypedGroup(header.Group, header.ParentTypes), catalog.DescribeKey(key)
		return cmp.Or(err, io.EOF)
	}}
	if err = parser.ReadInput(input); errors.Is(err, io.EOF) {
		_, err = input.Seek(offset, io.SeekStart)
	}
	return group, parent, err
}
