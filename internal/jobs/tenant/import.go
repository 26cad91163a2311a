package tenant

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/format/tupletext"
	"github.com/nuvola-fleet/ledger/internal/jobs/recordremoval"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/transfer"
	"github.com/nuvola-fleet/ledger/internal/txn"
	"github.com/nuvola-fleet/ledger/table/tabletype"
)

// ParentImport compares an export with the current state of a parent.
type ParentImport struct {
	Input      transfer.VerifiedInput
	Overwrites bool
	current    *ParentSnapshot
	writer     *ParentWriter
	selected   keyrange.Set
	// streams has those of the last pass of visitChanges.
	streams *transfer.StreamImport
}

func (j *ParentImport) ImportRecords(ctx context.Context, claim *recordremoval.ParentClaim, tables []*catalog.TableDeclaration) (report tabletype.ChangeReport, err error) {
	timestamp, err := loadCheckTimestamp(ctx, claim)
	if err != nil {
		return report, err
	}
	if j.current, err = openParentSnapshot(ctx, claim.RecordRange, timestamp); err != nil {
		return report, err
	}
	defer j.current.protection.Release(ctx)
	j.writer = NewParentWriter(j.current, claim, tables)
	j.writer.resolveConflict, j.writer.replacementSource = j.refuseConflict, j.visitReplacementChanges
	checked, err := j.writer.CheckChanges(ctx, j.visitChanges)
	if errors.Is(err, ledger.ErrKeyExists) {
		return report, fmt.Errorf("%w; nothing was changed", err)
	}
	if err == nil {
		err = j.checkRepetition(ctx, checked, timestamp)
	}
	if err == nil {
		err = claim.AcquireClaim(ctx, timestamp)
	}
	if err != nil {
		return report, err
	}
	if err := j.commitGaps(ctx); err != nil {
		return report, err
	}
	return j.writer.commitOrUndoChanges(ctx, j.visitChanges, keyrange.Set{claim.Keys}, timestamp)
}

// refuseConflict is the ParentWriter.resolveConflict of an import.
func (j *ParentImport) refuseConflict(change, stored *tree.Entry) (isWritten bool, err error) {
	if isWritten, err = refuseConflict(j.current.Parent, change, stored); err != nil && !j.Overwrites {
		err = fmt.Errorf("%w: %w", err, ledger.ErrKeyExists)
	}
	return isWritten, err
}

// readInput passes the input to parser. It fails if that differs from the input that was checked.
func (j *ParentImport) readInput(parser *ParentParser) error {
	return parser.ReadInput(j.Input.NewReader())
}

// visitReplacementChanges is visitChanges for the current content of the input, which has not been checked.
func (j *ParentImport) visitReplacementChanges(ctx context.Context, visit func(ParentRecord) error) error {
	replacement := *j
	replacement.Input = transfer.VerifiedInput{Source: j.Input.Source}
	return replacement.visitChanges(ctx, visit)
}

// visitChanges is a changeSource.
func (j *ParentImport) visitChanges(ctx context.Context, visit func(ParentRecord) error) error {
	var stored tree.Entry // Its key is empty at the end.
	var scanErr error
	hadValues := false
	pullStored, stop := iter.Pull(func(yield func(tree.Entry) bool) { scanErr = j.scanStoredValues(ctx, j.selected, yield) })
	defer stop()
	loadStored := func() error {
		stored, _ = pullStored()
		return scanErr
	}
	replaceStored := func(record ParentRecord) (err error) {
		switch {
		case strings.HasPrefix(stored.Key, j.current.Parent.Prefix+catalog.IdempotencyTag) && (record.IsTombstone() || !txn.OutranksRecord(&record.Entry, &stored)):
		case recordremoval.HasSameValue(&record.Entry, &stored):
		case j.Overwrites || strings.HasPrefix(stored.Key, j.current.Parent.Prefix+catalog.IdempotencyTag):
			record.replacedTimestamp = stored.Timestamp
			err = visit(record)
		default:
			err = fmt.Errorf("the import would change or delete %s: %w", j.current.Parent.DescribeRecord(stored.Key), ledger.ErrKeyExists)
		}
		return cmp.Or(err, loadStored())
	}
	deleteStored := func(end string) (err error) {
		for err == nil && stored.Key != "" && stored.Key < end {
			err = replaceStored(ParentRecord{Entry: tree.Entry{Key: stored.Key, Flags: tree.FlagTombstone}})
		}
		return err
	}
	parser := &ParentParser{parent: j.current.Parent, addTable: j.writer.addExportedTable}
	j.streams = &parser.streams
	parser.Begin = func(header *ParentHeader) error {
		if err := j.checkHeader(header); err != nil {
			return err
		}
		j.selected = j.current.omitDroppingTables(j.current.Parent.SelectKeys(header.Excluded, nil, true))
		err := loadStored()
		hadValues = stored.Key != ""
		return err
	}
	// An error of visit may concern an earlier line, so it does not get the number of this one.
	var visitErr error
	parser.visit = func(record ParentRecord) error {
		switch visitErr = deleteStored(record.Key); {
		case visitErr != nil:
		case stored.Key == record.Key:
			visitErr = replaceStored(record)
		default:
			visitErr = visit(record)
		}
		return visitErr
	}
	if err := j.readInput(parser); err != nil {
		return cmp.Or(visitErr, err)
	}
	if !parser.hasCollectionRecord && hadValues && j.Overwrites {
		return newInputError("the export has no record, so the import would only delete parent %v; use DeleteParent for that", catalog.DescribeKey(j.current.Parent.Key))
	}
	if err := j.advanceClocks(ctx, parser.maxEventTimestamp); err != nil {
		return err
	}
	return deleteStored(j.current.Keys.End)
}

func (j *ParentImport) checkHeader(header *ParentHeader) error {
	p := j.current.Parent
	if header.Group != p.GroupName || !slices.Equal(header.ParentTypes, p.Types) {
		return newInputError("the export is of group %q with parent types %v, expected %q and %v", header.Group, header.ParentTypes, p.GroupName, p.Types)
	}
	key, err := tupletext.ParseJSON(header.Parent, header.ParentTypes)
	if err == nil && key != p.Key && len(j.writer.tables) == 0 {
		return fmt.Errorf("%w: the export is of another parent, %v, expected %v; to copy it, pass the declarations of its tables in the option Tables",
			catalog.ErrSchemaMismatch, catalog.DescribeKey(key), catalog.DescribeKey(p.Key))
	}
	return err
}

// scanStoredValues passes the values in keys, except manifests, to yield.
func (j *ParentImport) scanStoredValues(ctx context.Context, keys keyrange.Set, yield func(tree.Entry) bool) (err error) {
	for hasMore := true; len(keys) > 0 && hasMore && err == nil; keys = keys[1:] {
		err = catalog.ConsumeEntries(func(visit func(tree.Entry) bool) error {
			return j.current.Engine.GetReader().ScanEntries(ctx, read.Scan{Keys: keys[0]}, j.current.ScanOptions, visit)
		}, func(entry tree.Entry) (bool, error) {
			isManifest, err := j.current.Finder.IsManifestKey(entry.Key)
			hasMore = err == nil && (isManifest || yield(entry))
			return hasMore, err
		})
	}
	return err
}

// advanceClocks makes later appends follow the imported events. As a read does, it refuses a timestamp in the future.
func (j *ParentImport) advanceClocks(ctx context.Context, maxEventTimestamp uint64) error {
	if maxEventTimestamp <= j.current.ScanOptions.AsOf.Timestamp {
		return nil
	}
	logs, options := j.current.Parent.GetLogKeys(), read.Options{AsOf: read.NewSnapshot(maxEventTimestamp)}
	err := j.current.Engine.GetReader().ScanEntries(ctx, read.Scan{Keys: logs}, options, func(tree.Entry) bool { return true })
	if err != nil {
		return fmt.Errorf("order the logs after the last exported event: %w", err)
	}
	return nil
}
