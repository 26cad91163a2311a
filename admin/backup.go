package admin

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/internal/transfer"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// BackupOptions configure [BackUpDatabase].
type BackupOptions struct {
	// History keeps every version and deletion. It must be the same in all calls for one destination.
	History    bool
	OnProgress ProgressFunc
}

// A BackupReport is the result of [BackUpDatabase] and [RestoreDatabase]. It covers the work of all processes.
type BackupReport struct {
	// Timestamp is that of the state that was saved or restored.
	Timestamp   ledger.Timestamp `json:"timestamp"`
	RecordCount int64            `json:"record_count"`
}

// BackUpDatabase saves one consistent state of db in destination, as [ExportRecords] does in a stream. The first
// backup in a destination has everything, and each later one adds the changes since the one before it.
//
// Any number of processes may call it at once. They share the work, and each returns when the destination has every
// commit that was acknowledged before its call. After an error or a crash, a new call continues where the others have stopped.
//
// A backup of a database in storage format 1 cannot be continued once that has changed, as it does by [FinalizeUpgrade].
func BackUpDatabase(ctx context.Context, db *ledger.DB, destination objectstore.Store, options BackupOptions) (BackupReport, error) {
	job, e := &backupJob{options: options}, engine.UnwrapHandle(db)
	useLogger := func(settings *config.Config) { settings.Logger = e.GetReader().Settings.Logger }
	err := e.RunUnboundedOperation(ctx, "backup", func(ctx context.Context) error {
		startedAt := e.GetReader().Settings.GetWallTime()
		return readSource(ctx, e, false, func(source exportSource) error {
			return storeio.UseClient(ctx, destination, []ledger.Option{useLogger}, func(client *storeio.Client) error {
				job.exportSource, job.client = source, client
				if err := job.loadPlan(ctx); err != nil {
					return err
				}
				err := job.runPasses(ctx)
				if err == nil && !source.isPrivateCopy {
					recordBackupTime(ctx, e, startedAt)
				}
				return err
			})
		})
	})
	return job.report, err
}

// backupJob is one call of BackUpDatabase.
type backupJob struct {
	backupStore
	exportSource
	options BackupOptions
	plan    backupPlan
	report  BackupReport
}

func (j *backupJob) loadPlan(ctx context.Context) error {
	exists, err := directory.CheckDatabaseExists(ctx, j.client)
	if exists {
		err = fmt.Errorf("%w: the destination of the backup holds a database", ledger.ErrInvalidArgument)
	}
	if err == nil {
		err = j.client.ProbeFalseConditions(ctx)
	}
	if err != nil {
		return err
	}
	partitions := j.engine.GetReader().Partitions
	j.plan, err = j.getPlanTask().agreeOnResult(ctx, func(ctx context.Context) (backupPlan, error) {
		parts, err := planParts(ctx, partitions, j.options.History)
		return backupPlan{backupVersion, j.databaseID, j.options.History, parts}, err
	})
	if err != nil {
		return err
	}
	if err := j.plan.checkPlan(); err != nil {
		return err
	}
	if j.plan.DatabaseID != j.databaseID || j.plan.History != j.options.History {
		return fmt.Errorf("%w: the destination has a backup of database %.40q with history=%t, expected database %q and history=%t; use a new destination",
			ledger.ErrInvalidArgument, j.plan.DatabaseID, j.plan.History, j.databaseID, j.options.History)
	}
	return nil
}

func (j *backupJob) runPasses(ctx context.Context) error {
	// A pass that began before this call cannot be its last: an erasure since then may have committed nothing.
	startedPassCount, err := j.countResults(ctx, passStartPrefix)
	if err != nil {
		return err
	}
	lastCommit, err := j.engine.GetReader().FindLastCommit(ctx, keyrange.Set{{Start: keyrange.ErasureNamespace}})
	if err != nil {
		return err
	}
	passIndex, err := j.countCompletePasses(ctx)
	if err != nil {
		return err
	}
	var end transfer.Trailer
	// hasFoundErasures means that a pass has begun during this call, and has searched for erasures that the log lacks.
	hasFoundErasures := false
	return repeatPass(ctx, j.engine, 0, func() (bool, error) {
		startTask := j.getStartTask(passIndex)
		// Version 0.4 compatibility: until finalization, the start has all erased keys.
		hasPages := !j.isPrivateCopy && j.engine.GetReader().Partitions.Directory.Format.RequireFormat(ctx, codec.Format3) == nil
		if hasPages {
			startTask.ResultVersion = j.engine.GetReader().Partitions.Directory.Format.GetActiveVersion()
		}
		start, err := startTask.agreeOnResult(ctx, func(ctx context.Context) (passStart, error) {
			start, err := j.startPass(ctx, passIndex)
			if start.IsContinuation = j.plan.History && end.Continues && hasFoundErasures; err == nil && hasPages {
				err = j.storeErasedKeyPages(ctx, passIndex, &start)
			}
			return start, err
		})
		if err != nil {
			return false, err
		}
		if err := j.requireExportAt(ctx, start.Header.Timestamp); err != nil {
			return false, err
		}
		if _, err := j.getLayoutTask(passIndex).agreeOnResult(ctx, func(ctx context.Context) (backupLayout, error) { return readLayout(ctx, j.engine) }); err != nil {
			return false, err
		}
		if end, err = j.exportParts(ctx, passIndex, start.Header, start.IsContinuation); err != nil {
			return false, err
		}
		hasFoundErasures = hasFoundErasures || passIndex >= startedPassCount && !start.IsContinuation
		passIndex++
		j.report = BackupReport{ledger.Timestamp(start.Header.Timestamp), j.report.RecordCount + end.RecordCount}
		return !end.Continues && hasFoundErasures && start.Header.Timestamp >= lastCommit, nil
	})
}

// requireExportAt refuses to continue the backup from a copy of the bucket that lacks one of its passes.
func (j *backupJob) requireExportAt(ctx context.Context, timestamp uint64) error {
	if j.isPrivateCopy { // Its ID shows that it has the state that each pass has read.
		return recordExport(ctx, j.engine.GetReader().Partitions, timestamp)
	}
	timestamps, err := listExports(ctx, j.engine.GetReader().Partitions, timestamp, timestamp)
	if err == nil && !slices.Contains(timestamps, timestamp) {
		err = fmt.Errorf("%w: the destination has a backup at timestamp %d, which was not taken from this copy of the database; use a new destination", ledger.ErrInvalidArgument, timestamp)
	}
	return err
}

func (j *backupJob) startPass(ctx context.Context, passIndex int) (start passStart, err error) {
	if passIndex > 0 {
		if start, err = j.getStartTask(passIndex-1).loadResult(ctx, 0); err == nil {
			err = j.requireExportAt(ctx, start.Header.Timestamp)
		}
		if err != nil {
			return start, err
		}
	}
	if start.Header, err = j.createHeader(ctx, ExportOptions{History: j.plan.History, Since: ledger.Timestamp(start.Header.Timestamp)}); err == nil {
		err = j.addErasedKeys(ctx, passIndex, &start)
	}
	if err == nil {
		start.ErasedParts, err = j.plan.listErasedParts(ctx, removal.NewRemover(j.engine))
	}
	if err == nil {
		start.Lineage, err = loadEncodedLineage(ctx, j.engine)
	}
	if err == nil {
		start.State, err = loadEncodedState(ctx, j.engine)
	}
	return start, err
}

// exportParts returns the sum of their trailers.
func (j *backupJob) exportParts(ctx context.Context, passIndex int, header exportHeader, isContinuation bool) (transfer.Trailer, error) {
	tasks := j.getPartTasks(j.plan, passIndex)
	err := runPass(ctx, j.engine, header, func(pass *exportPass) error {
		pass.isContinuation = isContinuation
		if header.History {
			if err := pass.loadLegacyTimestamp(ctx, j.engine); err != nil {
				return err
			}
		}
		return tasks.finishTasks(ctx, j.options.OnProgress, "parts saved", func(ctx context.Context, index int) (exportedPart, error) {
			return j.exportPart(ctx, pass, passIndex, index)
		})
	})
	if err != nil {
		return transfer.Trailer{}, err
	}
	return j.getEndTask(passIndex).agreeOnResult(ctx, func(ctx context.Context) (sum transfer.Trailer, err error) {
		parts, err := tasks.loadResults(ctx)
		for _, part := range parts {
			sum = transfer.Trailer{RecordCount: sum.RecordCount + part.Trailer.RecordCount, Continues: sum.Continues || part.Trailer.Continues}
		}
		return sum, err
	})
}

// exportPart starts again after a removal among the versions of a key. Another
// process may write the next pass, and would not replace the truncated history.
func (j *backupJob) exportPart(ctx context.Context, pass *exportPass, passIndex, partIndex int) (part exportedPart, err error) {
	for range maxPassCount {
		var found removals
		part.Stream, err = transfer.WriteStream(ctx, j.client, fmt.Sprintf("records/%06d/%06d-", partIndex, passIndex), func(output io.Writer) (err error) {
			part.Trailer, found, err = pass.writeExport(ctx, j.plan.getKeys(partIndex, partIndex+1), output)
			return err
		})
		if part.MaxPurgedTimestamp = &found.maxPurgedTimestamp; err != nil || len(found.IncompleteKeys) == 0 {
			return part, err
		}
	}
	return exportedPart{}, errTooManyPasses
}
