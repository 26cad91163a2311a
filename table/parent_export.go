package table

import (
	"context"
	"io"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/jobs/recordremoval"
	"github.com/nuvola-fleet/ledger/internal/jobs/tenant"
	"github.com/nuvola-fleet/ledger/internal/transfer"
	"github.com/nuvola-fleet/ledger/table/tabletype"
)

// ExportParent writes one snapshot of the records, events, counters and idempotency records of parent to output, as JSON
// Lines with readable keys. Writers continue meanwhile. It collects the lines in a temporary file, so that it can start again if an
// erasure removes a value of the snapshot. After an error the output lacks its last line, and ImportParent refuses it.
func (g *Group[P]) ExportParent(ctx context.Context, db *ledger.DB, parent P, output io.Writer, options ExportOptions) (report ExportReport, err error) {
	r, err := g.newParentRange(db, parent)
	if err != nil {
		return report, err
	}
	writeExport := func(ctx context.Context) error {
		return transfer.SpoolOutput(output, func(file io.Writer) error { return tenant.WriteExport(ctx, r, db, file, options, &report) })
	}
	if options.AsOf == 0 {
		err = recordremoval.RunScanningOperation(ctx, r.Engine, "export_parent", writeExport)
	} else {
		err = r.Engine.RunUnboundedOperation(ctx, "export_parent", writeExport)
	}
	return report, err
}

// ExportOptions configure Group.ExportParent. The zero value is valid.
type ExportOptions = tabletype.ExportOptions

// ExportReport is the result of Group.ExportParent.
type ExportReport = tabletype.ExportReport
