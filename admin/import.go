package admin

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/streams"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/jobs/load"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/internal/transfer"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// ErrTablesNeedEmptyStore is an ErrInvalidArgument of [ImportRecords]. See ImportOptions.SkipTables.
var ErrTablesNeedEmptyStore = fmt.Errorf("%w: records of tables need a store without a database, and the order of an export", ledger.ErrInvalidArgument)

// ImportOptions configure [ImportRecords].
type ImportOptions struct {
	// JobID is required. See ledger.WithJobID.
	JobID string
	// Overwrite lets records replace and delete the values that the database already has.
	// A full export without history deletes nothing, and no input deletes an idempotency record.
	Overwrite bool
	// SkipTables leaves out the records of package table.
	SkipTables bool
	// Increments are incremental exports, oldest first. The input must be the full export that the first continues. The
	// records that are imported are those of the last state, or all versions of exports with history, and the deletions.
	Increments []io.ReadSeeker
	OnProgress ProgressFunc
	// DatabaseOptions configure the instance that ImportRecords opens.
	DatabaseOptions []ledger.Option
}

// An ImportReport is the result of [ImportRecords].
type ImportReport struct {
	// RecordCount counts the records of the input, except skipped tables.
	RecordCount int64 `json:"record_count"`
	// ResumedCount counts those that an earlier call had committed.
	ResumedCount int64 `json:"resumed_count"`
	// IsBulkLoad reports that the database was built from the input, without transactions.
	IsBulkLoad bool `json:"is_bulk_load"`
}

// ImportRecords reads JSON Lines such as {"key":"k","value":"v"}, or the output of
// [ExportRecords], into the database in store. It checks all of input before it writes
// anything, and its error names a bad line. Calling it again with the same job ID and records
// resumes an interrupted import: each is applied exactly once. [CancelJob] or [CancelLoad] reverts it.
//
// If store has no database and the records are sorted, as in an export, ImportRecords
// builds the database directly. That keeps timestamps and transaction IDs, and the
// database appears atomically at the end. Otherwise it commits batches of records as
// transactions, with new timestamps, from a temporary file. A later line overwrites an earlier one.
// It then refuses records of tables, whose indexes refer to the old timestamps,
// with [ErrTablesNeedEmptyStore].
//
// Unless options.Overwrite is set, a record that would change a value of another writer
// gives ledger.ErrKeyExists, in a [ledger.ConditionError]. Nothing has been written then,
// except earlier batches if that value was committed during the import. So does a key that a
// concurrent import writes first. An unfinished import that has written one before the call is interrupted.
//
// The import never replaces a commit that follows its start. It skips the records of such
// keys, completes, and returns ledger.ErrConcurrentWrite.
//
// In a database that is built from anything but an export with history, reads below the
// input's timestamp give ledger.ErrHistoryUnavailable.
func ImportRecords(ctx context.Context, store objectstore.Store, input io.ReadSeeker, options ImportOptions) (report ImportReport, err error) {
	if err := jobs.CheckID(options.JobID); err != nil {
		return report, err
	}
	job, exists := &importJob{options: options}, false
	err = storeio.UseClient(ctx, store, options.DatabaseOptions, func(client *storeio.Client) (err error) {
		// This also reports an unusable store before a long input is read.
		if exists, err = directory.CheckDatabaseExists(ctx, client); err != nil {
			return err
		}
		job.wallTime = client.Settings.GetWallMicros()
		if err := job.checkInput(ctx, input); err != nil {
			return err
		}
		// An empty database would stand in the way of a later restore.
		if report.RecordCount = job.recordCount; report.RecordCount == 0 {
			return nil
		}
		request := load.Request{ID: options.JobID, Kind: load.KindLoad, InputDigest: job.digest[:], FollowsSource: job.hasTables}
		switch earlier, err := request.FindJob(ctx, client); {
		case earlier != nil && earlier.State == jobs.StateCompleted:
			report.IsBulkLoad, report.ResumedCount = true, job.recordCount
			return nil
		case err != nil || exists || !job.isSorted:
			return err
		}
		report.IsBulkLoad = true
		if _, err = request.RunJob(ctx, client, job.loadDatabase); errors.Is(err, ledger.ErrKeyExists) {
			err = fmt.Errorf("%w: a database was created during the import; repeat it to import into that database", ledger.ErrRetryable)
		}
		return err
	})
	switch {
	case err == nil && report.IsBulkLoad && job.hasTables && !options.SkipTables:
		return report, scrubLoadedManifests(ctx, store, options.DatabaseOptions)
	case err != nil || report.IsBulkLoad || report.RecordCount == 0 && !exists:
		return report, err
	case job.hasTables && !job.isSorted:
		return report, fmt.Errorf("%w; record %d of the input is out of that order", ErrTablesNeedEmptyStore, job.sortedCount+1)
	case job.hasTables:
		return report, ErrTablesNeedEmptyStore
	}
	spool := &importSpool{}
	defer spool.sorter.Close()
	// An input without records can still have the gaps of streams.
	if err := job.fillSpool(ctx, spool); err != nil || report.RecordCount == 0 && len(spool.scope)+len(spool.erasedCalls) == 0 {
		return report, err
	}
	db, err := ledger.OpenDatabase(ctx, store, options.DatabaseOptions...)
	if err != nil {
		return report, err
	}
	defer func() { _ = db.Close(ctx) }() // Its timeout says nothing about the job, and loses nothing.
	report.ResumedCount, err = job.commitRecords(ctx, engine.UnwrapHandle(db), spool)
	return report, err
}

// importResult is the stored result of an import, a load or a restore.
type importResult struct {
	RecordCount int64 `json:"record_count"`
	// KeptCount counts the records that an import has skipped, because their keys had a later commit.
	KeptCount int64 `json:"kept_count,omitempty"`
}

// importJob is the input of one ImportRecords call.
type importJob struct {
	exportChain
	options ImportOptions

	// digest covers the decoded input, so it does not depend on line endings or spacing.
	digest [sha256.Size]byte
	// The first sortedCount records are in the order of an export.
	recordCount, sortedCount int64
	isSorted, hasTables      bool
	bounds                   historyBounds
}

var errInputChanged = fmt.Errorf("%w: the input has changed during the import", ledger.ErrInvalidArgument)

// readInput reads the input from the start, and passes its records to visit.
func (j *importJob) readInput(ctx context.Context, visit func(tree.Entry) error) (digest [sha256.Size]byte, bounds historyBounds, err error) {
	hash := sha256.New()
	var e codec.Encoder
	bounds, err = j.mergeIncrements(ctx, func(entry tree.Entry) error {
		if err := ctx.Err(); err != nil || j.options.SkipTables && strings.HasPrefix(entry.Key, keyrange.TableNamespace) {
			return err
		}
		e.Bytes = e.Bytes[:0]
		tree.PutEntries(&e, []tree.Entry{entry})
		hash.Write(e.Bytes)
		return visit(entry)
	})
	floors := make([]*exportFloor, len(bounds.floors))
	for index, floor := range bounds.floors {
		floors[index] = encodeFloor(floor)
	}
	err = cmp.Or(err, json.NewEncoder(hash).Encode(struct {
		Floors     []*exportFloor
		Timestamp  uint64
		Header     *exportHeader
		SkipTables bool
	}{floors, bounds.timestamp, bounds.onlyHeader, j.options.SkipTables}))
	hash.Sum(digest[:0])
	return digest, bounds, err
}

// rereadInput is readInput after checkInput. Nothing that visit receives may take effect unless it succeeds.
func (j *importJob) rereadInput(ctx context.Context, visit func(tree.Entry) error) error {
	digest, _, err := j.readInput(ctx, visit)
	if err == nil && digest != j.digest {
		err = errInputChanged
	}
	return err
}

func (j *importJob) checkInput(ctx context.Context, stream io.ReadSeeker) error {
	input, err := transfer.NewInput(stream)
	if err != nil {
		return err
	}
	j.base, j.erasedKeys = section{newReader: input.NewReader}, map[removal.KeyDigest]uint64{}
	for index, stream := range j.options.Increments {
		if input, err = transfer.NewInput(stream); err != nil {
			return err
		}
		increments, err := j.checkIncrements(ctx, fmt.Sprint("increment ", index+1), section{newReader: input.NewReader})
		if err != nil {
			return err
		}
		j.increments = append(j.increments, increments...)
	}
	// Only its last line shows that the base continues with increments of its own.
	err = j.checkRecords(ctx)
	continuation, continues := errors.AsType[*continuationError](err)
	if !continues {
		return err
	}
	increments, err := j.checkIncrements(ctx, "the continuation of the export", section{j.base.newReader, continuation.lineCount})
	if err != nil {
		return err
	}
	if !increments[0].bounds.onlyHeader.History {
		increments[len(increments)-1].deletesNothing = true
	}
	j.increments, j.hasContinuation = append(increments, j.increments...), true
	return j.checkRecords(ctx)
}

func (j *importJob) checkRecords(ctx context.Context) (err error) {
	progress := newProgressCounter(j.options.OnProgress, "records checked", 0)
	var previous tree.Entry
	j.recordCount, j.isSorted = 0, true
	j.digest, j.bounds, err = j.readInput(ctx, func(entry tree.Entry) error {
		j.hasTables = j.hasTables || strings.HasPrefix(entry.Key, keyrange.TableNamespace)
		if j.isSorted, previous = j.isSorted && followsInExport(entry, previous), entry; isCounted(entry) {
			j.recordCount++
			progress.addCount(1)
		}
		if j.isSorted {
			j.sortedCount = j.recordCount
		}
		return nil
	})
	return err
}

// isCounted reports whether entry is a record of the input, and does not stand for the gap of a stream.
func isCounted(entry tree.Entry) bool {
	return entry.Flags&flagDeletesNothing == 0 || !streams.IsExpiry(&entry)
}

func followsInExport(entry, previous tree.Entry) bool {
	// A version without a timestamp gets one above its predecessor's.
	isLaterVersion := entry.Key == previous.Key && (entry.Timestamp == 0 || previous.Timestamp != 0 && entry.Timestamp > previous.Timestamp)
	return entry.Key > previous.Key || isLaterVersion
}
