package admin

import (
	"context"
	"fmt"
	"io"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/transfer"
)

// maxPassCount bounds the passes of one export.
const maxPassCount = 32

var errTooManyPasses = fmt.Errorf("%w: erasures have overtaken %d passes of the export", ledger.ErrRetryable, maxPassCount)

// ExportOptions configure [ExportRecords].
type ExportOptions struct {
	// History exports every version and deletion instead of the current values.
	History bool
	// Prefix, if set, restricts the export to the keys of package ledger that have it.
	Prefix string
	// AsOf, if set, exports the state at that timestamp instead of the current one. A timestamp before
	// the first commit, or a state of which something has been removed, gives ledger.ErrHistoryUnavailable.
	AsOf ledger.Timestamp
	// Since, if set, makes the export incremental: it has only what changed after that timestamp, which is
	// usually the ExportReport.Timestamp of an earlier export. See ImportOptions.Increments.
	Since      ledger.Timestamp
	OnProgress ProgressFunc
}

// An ExportReport is the result of [ExportRecords].
type ExportReport struct {
	// Timestamp is that of the state that the export restores.
	Timestamp   ledger.Timestamp `json:"timestamp"`
	RecordCount int64            `json:"record_count"`
	// LacksPredecessor reports an increment that continues no export of this database, so that no import will accept it.
	// That is the case for the first increment after a restore: take a full export instead.
	LacksPredecessor bool `json:"lacks_predecessor,omitempty"`
}

// ExportRecords writes one consistent state of db to output as JSON Lines, in key
// order and bounded memory, while writers continue. It includes tables, indexes
// and idempotency records, so [ImportRecords] restores the whole database from it.
//
// Retention policies wait for the export. An erasure does not: if it removes a value of the snapshot,
// the export continues with the changes since then, and so restores a state after that erasure. If that
// happens twice, further erasures wait until the export has read everything.
//
// After an error the output lacks its last line, and ImportRecords refuses it. The error
// is ledger.ErrTooLarge if the history floors and erased keys exceed the memory limit of an import.
func ExportRecords(ctx context.Context, db *ledger.DB, output io.Writer, options ExportOptions) (report ExportReport, err error) {
	if options.AsOf != 0 && options.Since > options.AsOf {
		return report, fmt.Errorf("%w: Since %d is after AsOf %d", ledger.ErrInvalidArgument, options.Since, options.AsOf)
	}
	job := &exportJob{options: options, progress: newProgressCounter(options.OnProgress, "records exported", 0)}
	e := engine.UnwrapHandle(db)
	err = e.RunUnboundedOperation(ctx, "export", func(ctx context.Context) error {
		return readSource(ctx, e, options.Since != 0, func(source exportSource) error {
			job.exportSource = source
			isOvertaken, err := job.writePass(ctx, output)
			if err != nil || !isOvertaken {
				return err
			}
			// A slow output must not give erasures time to overtake these too.
			return transfer.SpoolOutput(output, func(file io.Writer) error { return job.writeLaterPasses(ctx, file) })
		})
	})
	return job.report, err
}

// exportJob is one call of ExportRecords.
type exportJob struct {
	exportSource
	// options are those of the next pass.
	options  ExportOptions
	progress *progressCounter
	report   ExportReport
	// hasPass means that a pass has been written. incompleteKeys are those of the last.
	hasPass        bool
	incompleteKeys []string
	// incrementBudget has the metadata of the passes that are increments.
	incrementBudget transfer.MemoryBudget
}

// writePass reports whether another pass must follow.
func (j *exportJob) writePass(ctx context.Context, output io.Writer) (isOvertaken bool, err error) {
	header, err := j.createHeader(ctx, j.options)
	if err != nil {
		return false, err
	}
	j.report.Timestamp, j.options.Since = ledger.Timestamp(header.Timestamp), ledger.Timestamp(header.Timestamp)
	j.report.LacksPredecessor = j.report.LacksPredecessor || header.Since != 0 && len(header.Predecessors) == 0
	err = runPass(ctx, j.engine, header, func(pass *exportPass) error {
		pass.progress, pass.isFinal = j.progress, j.options.AsOf != 0
		if pass.erasedKeys, err = listErasedKeys(ctx, j.engine, header); err != nil {
			return err
		}
		if pass.encodedLineage, err = loadEncodedLineage(ctx, j.engine); err != nil {
			return err
		}
		if pass.encodedState, err = loadEncodedState(ctx, j.engine); err != nil {
			return err
		}
		if pass.isFinal {
			if err := pass.loadLegacyTimestamp(ctx, j.engine); err != nil {
				return err
			}
		}
		if header.Since != 0 {
			pass.budget = &j.incrementBudget
		}
		pass.deletesNothing = !header.History && header.Since == 0
		pass.isContinuation, pass.repeatedKeys = j.hasPass, j.incompleteKeys
		trailer, found, err := pass.writeExport(ctx, header.getKeys(), output)
		j.hasPass, j.incompleteKeys = true, found.IncompleteKeys
		j.report.RecordCount, isOvertaken = j.report.RecordCount+trailer.RecordCount, trailer.Continues
		return err
	})
	return isOvertaken, err
}

func (j *exportJob) writeLaterPasses(ctx context.Context, output io.Writer) error {
	return repeatPass(ctx, j.engine, 1, func() (bool, error) {
		isOvertaken, err := j.writePass(ctx, output)
		return !isOvertaken, err
	})
}

// repeatPass is removal.Remover.RepeatPass that returns errTooManyPasses if no pass is complete.
func repeatPass(ctx context.Context, e *engine.Engine, firstPassIndex int, runPass func() (bool, error)) error {
	isComplete, err := removal.NewRemover(e).RepeatPass(ctx, firstPassIndex, maxPassCount, runPass)
	if err == nil && !isComplete {
		err = errTooManyPasses
	}
	return err
}
