package admin

import (
	"context"
	"crypto/sha256"
	"fmt"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine/removal"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/partition/bulk"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/internal/transfer"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// RestoreOptions configure [RestoreDatabase].
type RestoreOptions struct {
	// Until, if set, selects the last backup at or before that timestamp instead of the last of all.
	Until      ledger.Timestamp
	OnProgress ProgressFunc
	// DatabaseOptions configure the connections to both stores. They must be the same in all processes.
	DatabaseOptions []ledger.Option
}

// RestoreDatabase builds a database in store from the last complete backup that [BackUpDatabase] has saved in
// source, which it only reads. The database appears atomically, with the timestamps and the partitions of the original.
// If store holds another database, or this one with later commits, the error is ledger.ErrKeyExists.
//
// Any number of processes may call it at once. They share the work, and each returns when the
// database exists. After an error or a crash, a new call continues where the others have stopped.
func RestoreDatabase(ctx context.Context, store, source objectstore.Store, options RestoreOptions) (report BackupReport, err error) {
	err = storeio.UseClient(ctx, source, options.DatabaseOptions, func(sourceClient *storeio.Client) error {
		job := &restoreJob{source: backupStore{sourceClient}, options: options, erasedKeys: map[removal.KeyDigest]uint64{}}
		if err := job.selectPasses(ctx); err != nil {
			return err
		}
		report.Timestamp = ledger.Timestamp(job.header.Timestamp)
		return storeio.UseClient(ctx, store, options.DatabaseOptions, func(client *storeio.Client) (err error) {
			job.load = bulk.Load{Client: client, Digest: sha256.Sum256(fmt.Append(nil, job.plan, job.header.Timestamp, job.passCount)), Origin: job.header.getOrigin(), Ancestors: job.lineage}
			report.RecordCount, err = job.buildDatabase(ctx)
			return err
		})
	})
	return report, err
}

// restoreJob is one call of RestoreDatabase.
type restoreJob struct {
	source  backupStore
	options RestoreOptions
	plan    backupPlan
	// The restore merges the first passCount passes. header is that of the last, and erasedKeys has those of all.
	passCount  int
	header     exportHeader
	erasedKeys map[removal.KeyDigest]uint64
	lineage    directory.Lineage

	load  bulk.Load
	names storeio.Names
}

func (j *restoreJob) selectPasses(ctx context.Context) error {
	completeCount, err := j.source.countCompletePasses(ctx)
	if err != nil {
		return err
	}
	ends := make([]transfer.Trailer, completeCount)
	starts, err := collectParallel(ctx, completeCount, func(ctx context.Context, index int) (start passStart, err error) {
		if ends[index], err = j.source.getEndTask(index).loadResult(ctx, 0); err != nil {
			return start, err
		}
		return j.source.getStartTask(index).loadResult(ctx, 0)
	})
	if err != nil {
		return err
	}
	for index, start := range starts {
		if !ends[index].Continues && (j.options.Until == 0 || start.Header.Timestamp <= uint64(j.options.Until)) {
			j.passCount, j.header = index+1, start.Header
		}
	}
	switch {
	case j.passCount == 0 && j.options.Until != 0:
		return fmt.Errorf("%w: the source has no complete backup at or before timestamp %d", ledger.ErrInvalidArgument, j.options.Until)
	case j.passCount == 0:
		return fmt.Errorf("%w: the source has no complete backup", ledger.ErrInvalidArgument)
	}
	for _, start := range starts[:j.passCount] {
		addErasedKeys(j.erasedKeys, start.ErasedKeys)
		if j.lineage == nil { // A pass that an earlier release has started has none.
			if j.lineage, err = directory.DecodeLineage(start.Lineage); err != nil {
				return fmt.Errorf("the lineage of the backup: %w", err)
			}
		}
	}
	if j.plan, err = j.source.getPlanTask().loadResult(ctx, 0); err != nil {
		return err
	}
	return j.plan.checkPlan()
}

// buildDatabase returns the count of records.
func (j *restoreJob) buildDatabase(ctx context.Context) (_ int64, err error) {
	if err := j.requireFreeLocation(ctx); err != nil {
		return 0, err
	}
	if j.names, err = j.load.BeginLoad(ctx); err != nil {
		return 0, err
	}
	if err := j.getPartTasks().finishTasks(ctx, j.options.OnProgress, "parts restored", j.restorePart); err != nil {
		return 0, err
	}
	firstPartIndexes, starts := j.listPartitions()
	partitions := newTasks[int64](j.load.Client, len(starts), j.names.GetLoadPrefix()+"partitions/")
	err = partitions.finishTasks(ctx, j.options.OnProgress, "partitions restored", func(ctx context.Context, index int) (int64, error) {
		return j.joinParts(ctx, firstPartIndexes[index])
	})
	if err != nil {
		return 0, err
	}
	recordCount, err := newTasks[int64](j.load.Client, 1, j.names.GetLoadPrefix()+"sum/").agreeOnResult(ctx, func(ctx context.Context) (sum int64, err error) {
		recordCounts, err := partitions.loadResults(ctx)
		for _, recordCount := range recordCounts {
			sum += recordCount
		}
		return sum, err
	})
	if err != nil {
		return 0, err
	}
	return recordCount, j.load.FinishLoad(ctx, j.names, starts)
}

func (j *restoreJob) requireFreeLocation(ctx context.Context) error {
	exists, err := directory.CheckDatabaseExists(ctx, j.load.Client)
	if err != nil || !exists {
		return err
	}
	isOwn, err := j.load.HasCreatedDatabase(ctx)
	if err == nil && !isOwn {
		err = fmt.Errorf("%w: the store already holds a database; restore into an empty location", ledger.ErrKeyExists)
	}
	if err != nil {
		return err
	}
	return j.requireUnchangedDatabase(ctx)
}

// requireUnchangedDatabase fails if a transaction has written to the database that this restore has created.
func (j *restoreJob) requireUnchangedDatabase(ctx context.Context) error {
	id, err := directory.ReadDatabaseID(ctx, j.load.Client)
	if err != nil {
		return err
	}
	_, starts := j.listPartitions()
	_, err = walkHeads(ctx, starts, maxVerifiedHeadCount, func(ctx context.Context, link head.Link) (*head.Head, error) {
		h, err := headReader{j.load.Client, storeio.NewNames(id)}.readHead(ctx, link)
		if err == nil && (h.MaxCommitTimestamp > j.header.Timestamp || len(h.Intents) > 0) {
			err = fmt.Errorf("%w: this backup was restored here before, and that database has changed since; restore into an empty location", ledger.ErrKeyExists)
		}
		return h.Head, err
	})
	return err
}

func (j *restoreJob) listPartitions() (firstPartIndexes []int, starts []string) {
	for index, part := range j.plan.Parts {
		if part.StartsPartition {
			firstPartIndexes, starts = append(firstPartIndexes, index), append(starts, string(part.Start))
		}
	}
	return firstPartIndexes, starts
}
