package admin

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/jobs/inherit"
	"github.com/nuvola-fleet/ledger/internal/jobs/load"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/partition/bulk"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/registry"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// RestoreOptions configure [RestoreDatabase].
type RestoreOptions struct {
	// JobID is required. See ledger.WithJobID. The first call with it selects the backup.
	JobID string
	// Until, if set, selects the last backup at or before that timestamp instead of the last of all.
	Until ledger.Timestamp
	// AsOf, if set instead, restores exactly the state at that timestamp, from a backup with history. If a removal
	// has destroyed a part of that state before the next backup, the error is ledger.ErrHistoryUnavailable.
	AsOf ledger.Timestamp
	// KeepErased ignores the erasures of the backups after the restored one, so their values return. Without it they are applied
	// to the history, and if one has destroyed a value of the restored state, the error is ErrStateErased, and the job is canceled.
	KeepErased bool
	OnProgress ProgressFunc
	// DatabaseOptions configure the connections to both stores. They must be the same in all processes.
	DatabaseOptions []ledger.Option
}

// RestoreDatabase builds a database in store from the last complete backup that [BackUpDatabase] has saved in
// source, which it only reads. The database appears atomically, with the timestamps and the partitions of the original.
// If store holds the database of another job, the error is ledger.ErrKeyExists.
//
// Any number of processes may call it at once, with the same job ID. They share the work, and each returns when the
// database exists. After an error or a crash, a new call continues where the others have stopped.
func RestoreDatabase(ctx context.Context, store, source objectstore.Store, options RestoreOptions) (report BackupReport, err error) {
	if err := jobs.CheckID(options.JobID); err != nil {
		return report, err
	}
	if options.Until != 0 && options.AsOf != 0 {
		return report, fmt.Errorf("%w: Until and AsOf exclude each other", ledger.ErrInvalidArgument)
	}
	err = storeio.UseClient(ctx, source, options.DatabaseOptions, func(sourceClient *storeio.Client) error {
		job := &restoreJob{source: backupStore{sourceClient}, options: options}
		request, err := job.newRequest(ctx)
		if err != nil {
			return err
		}
		return storeio.UseClient(ctx, store, options.DatabaseOptions, func(client *storeio.Client) error {
			result, err := request.RunJob(ctx, client, job.buildDatabase)
			if errors.Is(err, ErrStateErased) { // Other parts may have stored the index entries of the erased record.
				_, cancelErr := load.CancelJob(ctx, client, options.JobID)
				return errors.Join(err, cancelErr)
			} else if err != nil {
				return err
			}
			return json.Unmarshal(result, &report)
		})
	})
	if err != nil {
		return report, err
	}
	return report, scrubLoadedManifests(ctx, store, options.DatabaseOptions)
}

// restoreJob is one call of RestoreDatabase.
type restoreJob struct {
	source  backupStore
	options RestoreOptions
	plan    backupPlan
	// pieces has the parts of plan, divided at the start keys of the restored partitions.
	pieces backupPlan
	// passes has the starts of the passes that the restore merges. header is that of the last, and erasedKeys has those of all.
	passes     []passStart
	header     exportHeader
	erasedKeys map[removal.KeyDigest]uint64
	// laterPassCount counts the passes after those, whose erasures apply too. laterErasedKeys has theirs.
	laterPassCount  int
	laterErasedKeys map[removal.KeyDigest]uint64
	// isSeed means that the database becomes a standby, which gets its retention policies with its promotion.
	isSeed bool

	load bulk.Load
}

// restoreParameters are fixed by the first call of a job, so that a later backup does not change what the job restores.
type restoreParameters struct {
	PassCount      int `json:"pass_count"`
	LaterPassCount int `json:"later_pass_count,omitempty"`
	// HasLastLayout and HasRestoredLayout mean that the job uses the backupLayout of the last pass that it reads, and of the last that it merges.
	HasLastLayout     bool `json:"has_last_layout,omitempty"`
	HasRestoredLayout bool `json:"has_restored_layout,omitempty"`
	// ChecksIndexStarts means that the job calls removeOrphanedIndexStarts. One that version 0.5 has begun may have stored those partitions.
	ChecksIndexStarts bool `json:"checks_index_starts,omitempty"`
}

func (j *restoreJob) newRequest(ctx context.Context) (request load.Request, err error) {
	var isComplete []bool
	if j.passes, isComplete, err = j.source.loadEndedPasses(ctx); err != nil {
		return request, err
	}
	passCount := 0
	for index, start := range j.passes {
		if isComplete[index] && (j.options.Until == 0 || start.Header.Timestamp <= uint64(j.options.Until)) {
			passCount = index + 1
		}
	}
	switch {
	case passCount == 0 && j.options.Until != 0:
		return request, fmt.Errorf("%w: the source has no complete backup at or before timestamp %d", ledger.ErrInvalidArgument, j.options.Until)
	case passCount == 0:
		return request, fmt.Errorf("%w: the source has no complete backup", ledger.ErrInvalidArgument)
	}
	if j.plan, err = j.source.getPlanTask().loadResult(ctx, 0); err != nil {
		return request, err
	}
	if j.options.AsOf != 0 {
		if passCount, err = j.selectPassAsOf(isComplete); err != nil {
			return request, err
		}
	}
	input, laterPassCount := fmt.Append(nil, j.plan, j.passes[0].Header.Timestamp, j.options.Until, j.options.AsOf), len(j.passes)-passCount
	if j.options.KeepErased {
		input, laterPassCount = append(input, " keep erased"...), 0
	}
	digest := sha256.Sum256(input)
	selected := restoreParameters{PassCount: passCount, LaterPassCount: laterPassCount, ChecksIndexStarts: !j.isSeed}
	if !j.isSeed { // Version 0.5 compatibility: it can share the first copy of a standby, whose plan is recent.
		if selected.HasLastLayout, err = j.source.checkHasLayout(ctx, passCount+laterPassCount-1); err == nil {
			selected.HasRestoredLayout, err = j.source.checkHasLayout(ctx, passCount-1)
		}
		if err != nil {
			return request, err
		}
	}
	parameters, err := json.Marshal(selected)
	return load.Request{ID: j.options.JobID, Kind: load.KindRestore, InputDigest: digest[:], Parameters: parameters, FollowsSource: true}, cmp.Or(err, j.plan.checkPlan())
}

// selectPasses applies the parameters of job. Its first call may have seen a later backup than this one.
func (j *restoreJob) selectPasses(ctx context.Context, job *load.Job) (err error) {
	var parameters restoreParameters
	err = json.Unmarshal(job.Parameters, &parameters)
	readPassCount := parameters.PassCount + parameters.LaterPassCount
	if err == nil && readPassCount > len(j.passes) {
		j.passes, _, err = j.source.loadEndedPasses(ctx)
	}
	if err != nil {
		return err
	}
	if readPassCount > len(j.passes) {
		return fmt.Errorf("%w: job %q reads pass %d, and the source has %d passes", ledger.ErrJobIDReused, job.ID, readPassCount-1, len(j.passes))
	}
	if parameters.LaterPassCount > 0 && !j.plan.History && !j.passes[readPassCount-1].HasEarlierErasedKeys {
		return errUnlistedErasures
	}
	j.laterPassCount, j.laterErasedKeys = parameters.LaterPassCount, map[removal.KeyDigest]uint64{}
	for _, start := range j.passes[parameters.PassCount:readPassCount] {
		if err := cmp.Or(j.source.loadErasedKeys(ctx, start, j.laterErasedKeys), j.plan.removeErasedStarts(start.ErasedParts)); err != nil {
			return err
		}
	}
	j.passes = j.passes[:parameters.PassCount]
	j.header, j.erasedKeys = j.passes[len(j.passes)-1].Header, map[removal.KeyDigest]uint64{}
	var encodedState []byte
	for _, start := range j.passes {
		if start.State != nil {
			encodedState = start.State
		}
		if err := j.source.loadErasedKeys(ctx, start, j.erasedKeys); err != nil {
			return err
		}
		if err := j.plan.removeErasedStarts(start.ErasedParts); err != nil {
			return err
		}
		if job.Ancestors == nil { // A pass that version 0.3 has started has none.
			if job.Ancestors, err = directory.DecodeLineage(start.Lineage); err != nil {
				return fmt.Errorf("the lineage of the backup: %w", err)
			}
		}
	}
	if err := j.planPieces(ctx, parameters); err != nil {
		return err
	}
	job.Origin = j.header.getOrigin()
	job.Origin.Timestamp = j.getTimestamp()
	state, err := inherit.DecodeState(encodedState)
	if err != nil {
		return fmt.Errorf("the settings of the backup: %w", err)
	}
	if j.isSeed {
		state.Retention = registry.Retention{}
	}
	err = state.PrepareLoad(ctx, &job.Load)
	if j.load = job.Load; err == nil && parameters.ChecksIndexStarts {
		err = j.removeOrphanedIndexStarts(ctx)
	}
	return err
}

// getTimestamp returns that of the restored state.
func (j *restoreJob) getTimestamp() uint64 { return cmp.Or(uint64(j.options.AsOf), j.header.Timestamp) }

func (j *restoreJob) buildDatabase(ctx context.Context, job *load.Job) (starts []string, result json.RawMessage, err error) {
	if err := j.selectPasses(ctx, job); err != nil {
		return nil, nil, err
	}
	if err := j.getPartTasks().finishTasks(ctx, j.options.OnProgress, "parts restored", j.restorePart); err != nil {
		return nil, nil, err
	}
	firstPieceIndexes, starts := j.listPartitions()
	partitions := newTasks[int64](j.load.Client, len(starts), j.load.GetNames().GetLoadPrefix()+"partitions/")
	err = partitions.finishTasks(ctx, j.options.OnProgress, "partitions restored", func(ctx context.Context, index int) (int64, error) {
		return j.joinPieces(ctx, firstPieceIndexes[index])
	})
	if err != nil {
		return nil, nil, err
	}
	recordCount, err := newTasks[int64](j.load.Client, 1, j.load.GetNames().GetLoadPrefix()+"sum/").agreeOnResult(ctx, func(ctx context.Context) (sum int64, err error) {
		recordCounts, err := partitions.loadResults(ctx)
		for _, recordCount := range recordCounts {
			sum += recordCount
		}
		return sum, err
	})
	if err == nil && recordCount == 0 && j.options.AsOf != 0 {
		err = fmt.Errorf("%w: timestamp %s is before the first commit; the unit is microseconds", ledger.ErrHistoryUnavailable, describeTimestamp(j.getTimestamp()))
	}
	if err == nil {
		result, err = json.Marshal(BackupReport{ledger.Timestamp(j.getTimestamp()), recordCount})
	}
	return starts, result, err
}
