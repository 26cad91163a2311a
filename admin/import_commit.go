package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/transfer"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

func init() {
	jobs.RegisterHandler(jobs.KindImport, jobs.Handler{Revert: revertImport, CleanUp: reportKeptRecords})
}

// windowBatcher divides the spool into windows of consecutive records. It decides which
// records the stored progress counts, so changing it needs a new windowVersion.
var windowBatcher = transfer.Batcher[tree.Entry]{
	MaxCount: 4000, MaxSize: 4 << 20, Parallelism: 1,
	MaxInlineSize: 384 << 10, // A transaction's intents stay well below the size limit of a head.
	GetSizes:      func(entry *tree.Entry) (int, int) { return entry.GetSize(), min(entry.GetSize(), maxInlineRecordSize) },
}

const (
	windowVersion       = 1
	maxInlineRecordSize = 4 << 10
	importStepName      = "import"
)

// committer applies a spool in transactions. Each advances the job's progress from the count that it expects, so none applies twice.
type committer struct {
	*importSpool
	engine  *engine.Engine
	options ImportOptions
	// storedCount is the job's progress: the records of the spool that are committed. resumedCount is its value at the start of the call.
	storedCount, resumedCount int64
	// holderIDs has the unfinished imports that had written one of the keys at the check.
	holderIDs map[string]bool
}

// commitRecords returns the count of records that were committed before the call.
func (j *importJob) commitRecords(ctx context.Context, e *engine.Engine, spool *importSpool) (resumedCount int64, err error) {
	c := &committer{importSpool: spool, engine: e, options: j.options, resumedCount: j.recordCount, holderIDs: map[string]bool{}}
	request := jobs.Request{
		ID: j.options.JobID, Kind: jobs.KindImport, Scope: spool.scope, KeyFilter: spool.keyFilter, Description: fmt.Sprint(j.recordCount, " records"),
		InputDigest: fmt.Sprintf("%d:%x", windowVersion, j.digest), KeepsRawImports: !j.options.Overwrite, HolderIDs: c.holderIDs, PrepareStart: c.checkConflicts,
	}
	if spool.streams.HasOrdinaryMarkerKey() {
		request.InputDigest += ":all keys" // The progress of version 0.5 counts a spool without such keys.
	}
	err = e.RunUnboundedOperation(ctx, "import", func(ctx context.Context) error {
		_, err := jobs.RunJob(ctx, e, request, func(ctx context.Context, job *jobs.Job) (json.RawMessage, error) {
			if err := c.commitSpool(ctx, job); err != nil {
				return nil, err
			}
			if err := spool.erasedCalls.eraseCalls(ctx, job); err != nil {
				return nil, err
			}
			keptCount, err := job.LoadKeptCount(ctx)
			if err != nil {
				return nil, err
			}
			return json.Marshal(importResult{RecordCount: j.recordCount, KeptCount: keptCount})
		})
		return err
	})
	if err != nil && !errors.Is(err, failure.ErrConcurrentWrite) {
		return c.storedCount, err
	}
	return min(c.resumedCount, j.recordCount), err
}

// reportKeptRecords is the jobs.Handler.CleanUp of jobs.KindImport.
func reportKeptRecords(_ context.Context, _ *engine.Engine, record jobs.Record) error {
	var result importResult
	if err := json.Unmarshal(record.Result, &result); err != nil || result.KeptCount == 0 {
		return err
	}
	return fmt.Errorf("%w: job %q is complete, and has skipped %d records whose keys were written or deleted after its start; only a new job replaces those commits",
		failure.ErrConcurrentWrite, record.ID, result.KeptCount)
}

// checkConflicts lets a refused import store no job. Each key is judged by itself, so the reads need no validation.
func (c *committer) checkConflicts(ctx context.Context) (func(*jobs.Batch) error, error) {
	if c.options.Overwrite {
		return nil, nil
	}
	return nil, c.visitBatches(ctx, "records compared", func(ctx context.Context, records []tree.Entry, _ int64) error {
		return read.RunInParts(records, read.DefaultValueBudget, func(records []tree.Entry, budget *read.ValueBudget) error {
			return c.checkRecords(ctx, records, budget)
		})
	})
}

// checkRecords is checkConflicts for records, whose keys ascend.
func (c *committer) checkRecords(ctx context.Context, records []tree.Entry, budget *read.ValueBudget) error {
	return c.engine.RunStep(ctx, importStepName, func(ctx context.Context) error {
		reader, keys := c.engine.GetReader(), listKeys(records)
		reader.ValueBudget = budget
		stored, err := reader.NewSession(reader.Partitions.RequireFresh(), tree.TransactionID{}).GetEntries(ctx, keys...)
		if err != nil {
			return err
		}
		check := keyCheck{states: make([]jobs.KeyState, len(keys))}
		for index := range stored {
			check.states[index].Stored = stored[index]
		}
		if _, _, err := check.selectWrites(records); err != nil {
			return err
		}
		return c.engine.RunReadTransaction(ctx, read.Options{}, func(tx *engine.ReadTx) error {
			holders, err := jobs.ReadHolders(tx.GetRun(), c.options.JobID, keys)
			for _, ids := range holders {
				for _, id := range ids {
					c.holderIDs[id] = true
				}
			}
			return err
		})
	})
}

func parseProgress(progress jobs.Progress, err error) (int64, error) {
	if err != nil || progress.Value == nil {
		return 0, err
	}
	count, err := strconv.ParseInt(string(progress.Value), 10, 64)
	if err != nil {
		return 0, errors.Join(failure.ErrCorrupt, err)
	}
	return count, nil
}

func (c *committer) commitSpool(ctx context.Context, job *jobs.Job) (err error) {
	if c.storedCount, err = parseProgress(job.LoadProgress(ctx)); err != nil {
		return err
	}
	if c.resumedCount = c.storedCount; c.storedCount == 0 {
		if err := cmp.Or(c.announceLegacyValues(ctx), c.commitAmbiguousDeletions(ctx, job), c.commitGaps(ctx, job)); err != nil {
			return err
		}
	}
	return c.visitBatches(ctx, "records imported", func(ctx context.Context, records []tree.Entry, offset int64) error {
		if offset < c.storedCount {
			return nil
		}
		var count int64
		_, err := job.RunBatch(ctx, func(batch *jobs.Batch) (err error) {
			if count, err = parseProgress(batch.GetProgress()); err != nil || count > offset {
				return err
			}
			count = offset + int64(len(records))
			batch.SetProgress(strconv.AppendInt(nil, count, 10))
			return c.writeRecords(batch, job, records)
		})
		if err == nil {
			c.storedCount = count
		}
		return err
	})
}

// visitBatches passes the records of each transaction to visit, with the count of those before them. It reports progress in unit.
func (c *committer) visitBatches(ctx context.Context, unit string, visit func(ctx context.Context, records []tree.Entry, offset int64) error) error {
	progress, offset := newProgressCounter(c.options.OnProgress, unit, c.recordCount), int64(0)
	return windowBatcher.VisitBatches(ctx, c.sorter.VisitEntries, func(ctx context.Context, window []tree.Entry) error {
		for _, records := range divideWindow(window) {
			if err := visit(ctx, records, offset); err != nil {
				return err
			}
			offset += int64(len(records))
			progress.addCount(int64(len(records)))
		}
		return nil
	})
}

// divideWindow puts the nth record of each key in rounds[n], because a transaction writes one version of a key.
func divideWindow(window []tree.Entry) (rounds [][]tree.Entry) {
	occurrenceCounts := map[string]int{}
	for _, entry := range window {
		round := occurrenceCounts[entry.Key]
		if occurrenceCounts[entry.Key]++; round == len(rounds) {
			rounds = append(rounds, nil)
		}
		rounds[round] = append(rounds[round], entry)
	}
	return rounds
}

func listKeys(records []tree.Entry) []string {
	keys := make([]string, len(records))
	for index, record := range records {
		keys[index] = record.Key
	}
	return keys
}

// writeRecords takes records whose keys ascend.
func (c *committer) writeRecords(batch *jobs.Batch, job *jobs.Job, records []tree.Entry) (err error) {
	changes, readContext := make([]jobs.Change, len(records)), batch.Context
	for index, record := range records {
		changes[index].Key = record.Key
	}
	if c.options.Overwrite {
		readContext = read.WithoutValues(readContext)
	}
	check := keyCheck{overwrites: c.options.Overwrite, predecessors: job.Predecessors}
	if check.states, err = batch.CheckCutoff(readContext, changes); err != nil {
		return err
	}
	keys := listKeys(records)
	if check.holders, err = jobs.ReadHolders(batch.Run, job.ID, keys); err != nil {
		return err
	}
	if check.pendingKeys, err = batch.ReadPendingKeys(keys); err != nil {
		return err
	}
	records, keptCount, err := check.selectWrites(records)
	if err != nil {
		return err
	}
	if records, err = omitOutrankedFailures(batch.Context, batch.Transaction, records); err != nil {
		return err
	}
	batch.LogVersions(!slices.ContainsFunc(check.states, func(state jobs.KeyState) bool { return !state.Stored.IsTombstone() || state.HasOwnVersion }))
	var insertedKeys []string
	for _, record := range records {
		batch.Transaction.AddWrite(newImportWrite(&record))
		if index, _ := slices.BinarySearch(keys, record.Key); !record.IsTombstone() && check.states[index].Stored.IsTombstone() {
			insertedKeys = append(insertedKeys, record.Key)
		}
	}
	return cmp.Or(transfer.MarkReturnedEvents(batch, insertedKeys), batch.AddKeptCount(keptCount))
}

func newImportWrite(record *tree.Entry) head.Write {
	write := transfer.NewWrite(record)
	write.IsLegacyInsert = record.Flags&tree.FlagLegacyInsert != 0
	return write
}

// announceLegacyValues makes all instances search for the values of format 1 that the spool has.
func (c *committer) announceLegacyValues(ctx context.Context) error {
	if !c.hasLegacyValues {
		return nil
	}
	if err := c.engine.RunStep(ctx, importStepName, c.engine.GetResolver().Partitions.Directory.Format.RecordLegacyValues); err != nil {
		return err
	}
	return c.engine.RaiseFence(ctx, txn.LegacyFence)
}

// commitGaps gives the streams of the database the gaps of the input. It may be repeated.
func (c *committer) commitGaps(ctx context.Context, job *jobs.Job) error {
	keys := c.streams.GetKeys()
	if len(keys) == 0 {
		return nil
	}
	timestamp, err := removal.NewRemover(c.engine).GetTimestamp(ctx, keys.GetSpan())
	if err != nil {
		return err
	}
	err = jobs.ListJobs(ctx, c.engine, false, func(other *jobs.Job) bool {
		c.streams.RewritesGaps = other.ID != job.ID && other.Kind == jobs.KindImport && slices.ContainsFunc(keys, other.Scope.OverlapsRange)
		return !c.streams.RewritesGaps
	})
	if err != nil {
		return err
	}
	writes, err := c.streams.ListGapWrites(ctx, c.engine.GetReader(), keys, timestamp)
	return cmp.Or(err, transfer.CommitMarkers(ctx, job, writes))
}

// commitAmbiguousDeletions commits those of c.ambiguousDeletions whose keys have a value. It may be repeated.
func (c *committer) commitAmbiguousDeletions(ctx context.Context, job *jobs.Job) error {
	head.SortEntries(c.ambiguousDeletions)
	distinct := slices.CompactFunc(slices.Clone(c.ambiguousDeletions), func(first, second tree.Entry) bool { return first.Key == second.Key })
	for deletions := range slices.Chunk(distinct, windowBatcher.MaxCount) {
		keys := listKeys(deletions)
		_, err := job.RunBatch(ctx, func(batch *jobs.Batch) error {
			stored, err := batch.Transaction.GetEntries(read.WithoutValues(batch.Context), keys...)
			var records []tree.Entry
			for index := range stored {
				if !stored[index].IsTombstone() {
					records = append(records, deletions[index])
				}
			}
			if err != nil || len(records) == 0 {
				return err
			}
			return c.writeRecords(batch, job, records)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
