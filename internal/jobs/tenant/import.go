package tenant

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/jsonl"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/format/tupletext"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/jobs/recordremoval"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/transfer"
	"github.com/nuvola-fleet/ledger/internal/txn"
	"github.com/nuvola-fleet/ledger/table/tabletype"
)

// ImportSettings is table.ImportOptions with untyped declarations.
type ImportSettings struct {
	JobID      string
	Overwrites bool
	Tables     []*catalog.TableDeclaration
}

// parentImport compares an export with the state of a parent in the snapshot of its writer.
type parentImport struct {
	*ParentWriter
	input      *io.SectionReader
	overwrites bool
	selected   keyrange.Set
	// streams has those of the last pass of visitChanges.
	streams *transfer.StreamImport
}

// ImportParent runs the job that imports input into r. It reads a copy of input, which so cannot change.
func ImportParent(ctx context.Context, r *recordremoval.RecordRange, input io.Reader, settings ImportSettings) (report tabletype.ChangeReport, err error) {
	if err := jobs.CheckID(settings.JobID); err != nil {
		return report, err
	}
	digest, size := sha256.New(), int64(0)
	file, err := transfer.WriteTemporaryFile(func(file io.Writer) (err error) {
		if input, err = jsonl.Decompress(input); err == nil {
			size, err = io.Copy(io.MultiWriter(file, digest), input)
		}
		return err
	})
	if err != nil {
		return report, err
	}
	defer file.Close()
	header, err := ReadHeader(io.NewSectionReader(file, 0, size))
	if err != nil {
		return report, err
	}
	request := jobs.Request{ID: settings.JobID, Kind: jobs.KindImportParent, InputDigest: string(digest.Sum(nil))}
	parameters := jobParameters{Excluded: slices.Sorted(slices.Values(header.Excluded)), Overwrites: settings.Overwrites}
	newPlan := func(ctx context.Context, timestamp uint64) (changePlan, error) {
		snapshot, err := openParentSnapshot(ctx, r, timestamp)
		if err != nil {
			return changePlan{}, err
		}
		j := &parentImport{ParentWriter: NewParentWriter(snapshot, settings.Tables), input: io.NewSectionReader(file, 0, size), overwrites: settings.Overwrites}
		_, err = j.CheckChanges(ctx, j.visitChanges)
		return changePlan{j.ParentWriter, encodeReport(j.commitImport)}, err
	}
	return runJob(ctx, r, request, parameters, newPlan, newPlan)
}

// ReadHeader returns the header of the export in input.
func ReadHeader(input io.Reader) (header *ParentHeader, err error) {
	parser := &ParentParser{Begin: func(first *ParentHeader) error {
		header = first
		_, err := tupletext.ParseJSON(header.Parent, header.ParentTypes)
		return cmp.Or(err, io.EOF)
	}}
	if err = parser.ReadInput(input); errors.Is(err, io.EOF) && header != nil {
		return header, nil
	}
	return nil, err
}

func (j *parentImport) commitImport(ctx context.Context) (tabletype.ChangeReport, error) {
	if err := j.commitGaps(ctx); err != nil {
		return tabletype.ChangeReport{}, err
	}
	return j.commitChanges(ctx, j.visitChanges)
}

// visitChanges is a changeSource.
func (j *parentImport) visitChanges(ctx context.Context, visit func(ParentRecord) error) error {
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
		case strings.HasPrefix(stored.Key, j.Parent.Prefix+catalog.IdempotencyTag) && (record.IsTombstone() || !txn.OutranksRecord(&record.Entry, &stored)):
		case recordremoval.HasSameValue(&record.Entry, &stored):
		case j.overwrites || strings.HasPrefix(stored.Key, j.Parent.Prefix+catalog.IdempotencyTag):
			err = visit(record)
		default:
			err = fmt.Errorf("the import would change or delete %s: %w", j.Parent.DescribeRecord(stored.Key), ledger.ErrKeyExists)
		}
		return cmp.Or(err, loadStored())
	}
	deleteStored := func(end string) (err error) {
		for err == nil && stored.Key != "" && stored.Key < end {
			err = replaceStored(ParentRecord{Entry: tree.Entry{Key: stored.Key, Flags: tree.FlagTombstone}})
		}
		return err
	}
	parser := &ParentParser{parent: j.Parent, addTable: j.addExportedTable}
	j.streams = &parser.streams
	parser.Begin = func(header *ParentHeader) error {
		if err := j.checkHeader(header); err != nil {
			return err
		}
		j.selected = j.omitDroppingTables(j.Parent.SelectKeys(header.Excluded, nil, true))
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
	if err := parser.ReadInput(io.NewSectionReader(j.input.Outer())); err != nil {
		return cmp.Or(visitErr, err)
	}
	if !parser.hasCollectionRecord && hadValues && j.overwrites {
		return newInputError("the export has no record, so the import would only delete parent %v; use DeleteParent for that", catalog.DescribeKey(j.Parent.Key))
	}
	if err := j.advanceClocks(ctx, parser.maxEventTimestamp); err != nil {
		return err
	}
	return deleteStored(j.Keys.End)
}

func (j *parentImport) checkHeader(header *ParentHeader) error {
	p := j.Parent
	if header.Group != p.GroupName || !slices.Equal(header.ParentTypes, p.Types) {
		return newInputError("the export is of group %q with parent types %v, expected %q and %v", header.Group, header.ParentTypes, p.GroupName, p.Types)
	}
	key, err := tupletext.ParseJSON(header.Parent, header.ParentTypes)
	if err == nil && key != p.Key && len(j.declared) == 0 {
		return fmt.Errorf("%w: the export is of another parent, %v, expected %v; to copy it, pass the declarations of its tables in the option Tables",
			catalog.ErrSchemaMismatch, catalog.DescribeKey(key), catalog.DescribeKey(p.Key))
	}
	return err
}

// scanStoredValues passes the values in keys, except manifests, to yield.
func (j *parentImport) scanStoredValues(ctx context.Context, keys keyrange.Set, yield func(tree.Entry) bool) (err error) {
	for hasMore := true; len(keys) > 0 && hasMore && err == nil; keys = keys[1:] {
		err = catalog.ConsumeEntries(func(visit func(tree.Entry) bool) error {
			return j.Engine.GetReader().ScanEntries(ctx, read.Scan{Keys: keys[0]}, j.ScanOptions, visit)
		}, func(entry tree.Entry) (bool, error) {
			isManifest, err := j.Finder.IsManifestKey(entry.Key)
			hasMore = err == nil && (isManifest || yield(entry))
			return hasMore, err
		})
	}
	return err
}

// advanceClocks makes later appends follow the imported events. As a read does, it refuses a timestamp in the future.
func (j *parentImport) advanceClocks(ctx context.Context, maxEventTimestamp uint64) error {
	if maxEventTimestamp <= j.ScanOptions.AsOf.Timestamp {
		return nil
	}
	logs, options := j.Parent.GetLogKeys(), read.Options{AsOf: read.NewSnapshot(maxEventTimestamp)}
	err := j.Engine.GetReader().ScanEntries(read.WithoutValues(ctx), read.Scan{Keys: logs}, options, func(tree.Entry) bool { return true })
	if err != nil {
		return fmt.Errorf("order the logs after the last exported event: %w", err)
	}
	return nil
}
