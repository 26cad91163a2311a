package table

import (
	"context"
	"io"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/format/tupletext"
	"github.com/nuvola-fleet/ledger/internal/jobs/recordremoval"
	"github.com/nuvola-fleet/ledger/internal/jobs/tenant"
	"github.com/nuvola-fleet/ledger/tuple"
)

// ImportOptions configure Group.ImportParent.
type ImportOptions struct {
	// JobID is required. It identifies the operation, as ledger.WithJobID does.
	JobID string
	// Overwrite lets the import change and delete what the parent has, so that it equals the export.
	// An export without records is then refused, unless the parent is empty too.
	Overwrite bool
	// Tables compute the index values of their records. The others take them from the export, which needs
	// unedited records, and no index that the export lacks. Without Tables, the export of another parent gives ErrSchemaMismatch.
	Tables []Declaration
}

// ImportParent gives parent the records of an export of ExportParent, as new versions. Events keep their positions. It creates the
// tables that the database lacks. A value that parent already has and the export lacks gives ledger.ErrKeyExists, unless
// options.Overwrite is set. Its idempotency records always stay. It copies input to the temporary directory.
// Errors, transactions and repetitions are as in RestoreParent. A repetition must have the same input.
func (g *Group[P]) ImportParent(ctx context.Context, db *ledger.DB, parent P, input io.Reader, options ImportOptions) (report ChangeReport, err error) {
	err = g.runParentOperation(ctx, db, "import_parent", parent, func(ctx context.Context, r *recordremoval.RecordRange) (err error) {
		report, err = tenant.ImportParent(ctx, r, input, tenant.ImportSettings{JobID: options.JobID, Overwrites: options.Overwrite, Tables: listDeclarations(options.Tables)})
		return err
	})
	return report, err
}

// ReadExportedParent returns the group and the parent of an export of ExportParent. It leaves the offset of input as it was.
func ReadExportedParent(input io.ReadSeeker) (group *Group[tuple.Tuple], parent tuple.Tuple, err error) {
	offset, err := input.Seek(0, io.SeekCurrent)
	if err != nil {
		return nil, nil, err
	}
	header, err := tenant.ReadHeader(input)
	if err != nil {
		return nil, nil, err
	}
	key, _ := tupletext.ParseJSON(header.Parent, header.ParentTypes) // ReadHeader has checked it.
	_, err = input.Seek(offset, io.SeekStart)
	return newUntypedGroup(header.Group, header.ParentTypes), catalog.DescribeKey(key), err
}
