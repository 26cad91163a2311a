package table

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/format/tupletext"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/transfer"
	"github.com/nuvola-fleet/ledger/internal/txn"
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
	job := &parentImport{overwrites: options.Overwrite}
	err = g.runParentOperation(ctx, db, "import_parent", parent, func(ctx context.Context, r *recordRange) (err error) {
		// This follows the start time of the operation, because input.Seek can stall.
		if job.input.Source, err = transfer.NewInput(input); err != nil {
			return err
		}
		return r.runWithClaim(ctx, func(claim *parentClaim) (err error) {
			report, err = job.importRecords(ctx, claim, options.Tables)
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
	parser := &parentParser{begin: func(header *parentHeader) error {
		key, err := tupletext.ParseJSON(header.Parent, header.ParentTypes)
		group, parent = newUntypedGroup(header.Group, header.ParentTypes), describeKey(key)
		return cmp.Or(err, io.EOF)
	}}
	if err = parser.readInput(input); errors.Is(err, io.EOF) {
		_, err = input.Seek(offset, io.SeekStart)
	}
	return group, parent, err
}

// parentImport compares an export with the current state of a parent.
type parentImport struct {
	input      transfer.VerifiedInput
	overwrites bool
	current    *parentSnapshot
	writer     *parentWriter
	selected   keyrange.Set
	// expiredKeys has the expired events of the last pass of visitChanges.
	expiredKeys map[string]bool
}

func (j *parentImport) importRecords(ctx context.Context, claim *parentClaim, tables []Declaration) (report ChangeReport, err error) {
	timestamp, err := claim.loadCheckTimestamp(ctx)
	if err != nil {
		return report, err
	}
	if j.current, err = claim.openParentSnapshot(ctx, timestamp); err != nil {
		return report, err
	}
	defer j.current.protection.Release(ctx)
	j.writer = newParentWriter(j.current, claim, tables)
	j.writer.resolveConflict, j.writer.replacementSource = j.refuseConflict, j.visitReplacementChanges
	checked, err := j.writer.checkChanges(ctx, j.visitChanges)
	if errors.Is(err, ledger.ErrKeyExists) {
		return report, fmt.Errorf("%w; nothing was changed", err)
	}
	if err == nil {
		err = j.checkRepetition(ctx, checked, timestamp)
	}
	if err == nil {
		err = claim.acquireClaim(ctx, timestamp)
	}
	if err != nil {
		return report, err
	}
	if report, err = j.writer.commitOrUndoChanges(ctx, j.visitChanges, keyrange.Set{claim.keys}, timestamp); err != nil {
		return report, err
	}
	return report, j.commitExpiries(ctx)
}

// refuseConflict is the parentWriter.resolveConflict of an import.
func (j *parentImport) refuseConflict(change, stored *tree.Entry) (isWritten bool, err error) {
	if isWritten, err = j.current.parent.refuseConflict(change, stored); err != nil && !j.overwrites {
		err = fmt.Errorf("%w: %w", err, ledger.ErrKeyExists)
	}
	return isWritten, err
}

// readInput passes the input to parser. It fails if that differs from the input that was checked.
func (j *parentImport) readInput(parser *parentParser) error {
	return parser.readInput(j.input.NewReader())
}

// visitReplacementChanges is visitChanges for the current content of the input, which has not been checked.
func (j *parentImport) visitReplacementChanges(ctx context.Context, visit func(parentRecord) error) error {
	replacement := *j
	replacement.input = transfer.VerifiedInput{Source: j.input.Source}
	return replacement.visitChanges(ctx, visit)
}

// visitChanges is a changeSource.
func (j *parentImport) visitChanges(ctx context.Context, visit func(parentRecord) error) error {
	var stored tree.Entry // Its key is empty at the end.
	var scanErr error
	hadValues := false
	pullStored, stop := iter.Pull(func(yield func(tree.Entry) bool) { scanErr = j.scanStoredValues(ctx, j.selected, yield) })
	defer stop()
	loadStored := func() error {
		stored, _ = pullStored()
		return scanErr
	}
	replaceStored := func(record parentRecord) (err error) {
		switch {
		case strings.HasPrefix(stored.Key, j.current.parent.prefix+idempotencyTag) && (record.IsTombstone() || !txn.OutranksRecord(&record.Entry, &stored)):
		case hasSameValue(&record.Entry, &stored):
		case j.overwrites || strings.HasPrefix(stored.Key, j.current.parent.prefix+idempotencyTag):
			record.replacedTimestamp = stored.Timestamp
			err = visit(record)
		default:
			err = fmt.Errorf("the import would change or delete %s: %w", j.current.parent.describeRecord(stored.Key), ledger.ErrKeyExists)
		}
		return cmp.Or(err, loadStored())
	}
	deleteStored := func(end string) (err error) {
		for err == nil && stored.Key != "" && stored.Key < end {
			err = replaceStored(parentRecord{Entry: tree.Entry{Key: stored.Key, Flags: tree.FlagTombstone}})
		}
		return err
	}
	j.expiredKeys = map[string]bool{}
	parser := &parentParser{parent: j.current.parent, addTable: j.writer.addExportedTable, expiredKeys: j.expiredKeys}
	parser.begin = func(header *parentHeader) error {
		if err := j.checkHeader(header); err != nil {
			return err
		}
		j.selected = j.current.omitDroppingTables(j.current.parent.selectKeys(header.Excluded, nil, true))
		err := loadStored()
		hadValues = stored.Key != ""
		return err
	}
	// An error of visit may concern an earlier line, so it does not get the number of this one.
	var visitErr error
	parser.visit = func(record parentRecord) error {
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
	if !parser.hasCollectionRecord && hadValues && j.overwrites {
		return newInputError("the export has no record, so the import would only delete parent %v; use DeleteParent for that", describeKey(j.current.parent.key))
	}
	if err := j.advanceClocks(ctx, parser.maxEventTimestamp); err != nil {
		return err
	}
	return deleteStored(j.current.keys.End)
}

func (j *parentImport) checkHeader(header *parentHeader) error {
	p := j.current.parent
	if header.Group != p.groupName || !slices.Equal(header.ParentTypes, p.types) {
		return newInputError("the export is of group %q with parent types %v, expected %q and %v", header.Group, header.ParentTypes, p.groupName, p.types)
	}
	key, err := tupletext.ParseJSON(header.Parent, header.ParentTypes)
	if err == nil && key != p.key && len(j.writer.tables) == 0 {
		return fmt.Errorf("%w: the export is of another parent, %v, expected %v; to copy it, pass the declarations of its tables in the option Tables",
			ErrSchemaMismatch, describeKey(key), describeKey(p.key))
	}
	return err
}

// scanStoredValues passes the values in keys, except manifests, to yield.
func (j *parentImport) scanStoredValues(ctx context.Context, keys keyrange.Set, yield func(tree.Entry) bool) (err error) {
	for hasMore := true; len(keys) > 0 && hasMore && err == nil; keys = keys[1:] {
		err = consumeEntries(func(visit func(tree.Entry) bool) error {
			return j.current.engine.GetReader().ScanEntries(ctx, read.Scan{Keys: keys[0]}, j.current.scanOptions, visit)
		}, func(entry tree.Entry) (bool, error) {
			isManifest, err := j.current.finder.isManifestKey(entry.Key)
			hasMore = err == nil && (isManifest || yield(entry))
			return hasMore, err
		})
	}
	return err
}

// advanceClocks makes later appends follow the imported events. As a read does, it refuses a timestamp in the future.
func (j *parentImport) advanceClocks(ctx context.Context, maxEventTimestamp uint64) error {
	if maxEventTimestamp <= j.current.scanOptions.AsOf.Timestamp {
		return nil
	}
	logs, options := j.current.parent.getLogKeys(), read.Options{AsOf: read.NewSnapshot(maxEventTimestamp)}
	err := j.current.engine.GetReader().ScanEntries(ctx, read.Scan{Keys: logs}, options, func(tree.Entry) bool { return true })
	if err != nil {
		return fmt.Errorf("order the logs after the last exported event: %w", err)
	}
	return nil
}
