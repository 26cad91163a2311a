package removal

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/delivery/outbox"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/partition/bulk"
	"github.com/nuvola-fleet/ledger/internal/partition/sweep"
)

const (
	// maxDeletionWidth bounds the partitions of one transaction of DeleteRange.
	maxDeletionWidth    = 64
	maxSweptObjectCount = 64
)

// NewStubPurge returns the purge that replaces the values of keys that had ended at timestamp with stubs.
func NewStubPurge(timestamp uint64, keys ...string) head.Purge {
	return head.Purge{Ranges: keyrange.NewKeySet(keys...), MaxTimestamp: timestamp, MaxEndTimestamp: timestamp}
}

// NewKeyPurge returns the purge that leaves nothing of the versions in ranges that had ended
// at timestamp, not even their keys. scope contains ranges, and is all that the heads remember.
func NewKeyPurge(timestamp uint64, scope keyrange.Range, ranges ...keyrange.Range) head.Purge {
	return head.Purge{
		Ranges: keyrange.NewSet(ranges...), Scope: scope, Removal: head.RemovalErased,
		MaxTimestamp: timestamp, MaxEndTimestamp: timestamp, MaxStatusTimestamp: timestamp,
	}
}

// RunTransaction commits the writes of run, which must be safe to repeat. After a large transaction it
// waits for the flushes of its heads, so that a series of them leaves room for the application's writes.
func (r Remover) RunTransaction(ctx context.Context, run func(*engine.Run) error) error {
	_, err := jobs.CommitTransaction(ctx, r.engine, run)
	return err
}

// GetTimestamp returns a timestamp at or above every acknowledged commit in keys.
func (r Remover) GetTimestamp(ctx context.Context, keys keyrange.Range) (timestamp uint64, err error) {
	err = r.runStep(ctx, func(ctx context.Context) error {
		snapshot, err := r.engine.GetReader().OpenSnapshot(ctx, keys, r.partitions.RequireFresh())
		if err == nil {
			timestamp = snapshot.Timestamp
		}
		return err
	})
	return timestamp, err
}

// DeleteRange deletes all values in keys, in one transaction for every maxDeletionWidth
// partitions. check, if not nil, runs in each of them.
func (r Remover) DeleteRange(ctx context.Context, keys keyrange.Range, check func(*engine.Run) error) error {
	for !keys.IsEmpty() {
		part, err := r.selectFirstPartitions(ctx, keys)
		if err != nil {
			return err
		}
		err = r.RunTransaction(ctx, func(run *engine.Run) error {
			if run.Transaction.DeleteRange(head.DeletedRange{Keys: part, IncludesRecords: true}); check == nil {
				return nil
			}
			return check(run)
		})
		if err != nil {
			return err
		}
		keys.Start = part.End
	}
	return nil
}

// selectFirstPartitions returns the part of keys that is in their first maxDeletionWidth partitions.
func (r Remover) selectFirstPartitions(ctx context.Context, keys keyrange.Range) (keyrange.Range, error) {
	starts, err := r.partitions.Directory.ListStarts(ctx, keys)
	if len(starts) > maxDeletionWidth {
		keys.End = starts[maxDeletionWidth]
	}
	return keys, err
}

// EraseInternalKeys deletes keys and erases all their values. It has no cutoff, so it is only for values that Ledger can compute again.
func (r Remover) EraseInternalKeys(ctx context.Context, keys ...string) error {
	if len(keys) == 0 {
		return nil
	}
	commit, err := jobs.CommitTransaction(ctx, r.engine, func(run *engine.Run) error {
		for _, key := range keys {
			run.Transaction.AddWrite(head.Write{Operation: head.OperationDelete, Key: key})
		}
		return nil
	})
	if err != nil {
		return err
	}
	return r.EraseVersions(ctx, []head.Purge{NewStubPurge(commit.Timestamp, keys...)})
}

// EraseVersions is the one routine of every erasure and drop, in a primary and in a standby. It returns when no stored object has
// a version that the purges select, and no read can return one. Each stage is complete before the next
// starts, so a repetition can still derive the keys of a stage from the versions of a later one.
// The store's own copies remain until the end of the job, which may have called it several times. See EraseDefinition.
func (r Remover) EraseVersions(ctx context.Context, stages ...[]head.Purge) error {
	if err := r.eraseStages(ctx, stages); err != nil {
		return err
	}
	return r.eraseStartKeys(ctx, slices.Concat(stages...))
}

// RunErasure is EraseVersions for a caller without a job. It returns ErrVersionedBucket if only old object versions remain.
func (r Remover) RunErasure(ctx context.Context, stages ...[]head.Purge) error {
	if err := r.EraseVersions(ctx, stages...); err != nil {
		return err
	}
	return r.partitions.Store.FinishErasure(ctx)
}

// FinishImplicitErasure follows EraseVersions in an operation that has another purpose. It only logs ErrVersionedBucket.
func (r Remover) FinishImplicitErasure(ctx context.Context) error {
	err := r.partitions.Store.FinishErasure(ctx)
	if errors.Is(err, failure.ErrVersionedBucket) {
		r.partitions.Telemetry.ReportFailure(ctx, "erase versions", err)
		return nil
	}
	return err
}

func (r Remover) eraseStages(ctx context.Context, stages [][]head.Purge) (err error) {
	purges := slices.Concat(stages...)
	if err := r.prepareErasure(ctx, purges); err != nil {
		return err
	}
	var logged []head.Purge
	for index, stage := range stages {
		if logged, err = r.runPurges(ctx, stage, maxErasureStepCount); err != nil {
			return err
		}
		var scrub sync.WaitGroup
		var scrubErr error
		if index == len(stages)-1 {
			// Its delay also outlasts every cached head that a read at a timestamp accepts.
			scrub.Go(func() {
				scrubErr = outbox.ScrubOutboxes(ctx, r.partitions.Store, r.partitions.Directory.Names, r.partitions.Settings.ReclaimDelay)
			})
		}
		err := r.sweepObjects(ctx, stage)
		if scrub.Wait(); err != nil || scrubErr != nil {
			return errors.Join(err, scrubErr)
		}
	}
	if err := bulk.ReclaimAbandonedLoads(ctx, r.partitions.Store, r.partitions.Directory.Names.ID); err != nil {
		return err
	}
	// That includes the entries of an interrupted attempt, whose keys this one may no longer derive.
	if err := r.unlogErasures(ctx, logged, getAllRanges(purges)); err != nil {
		return err
	}
	return r.logErasedKeys(ctx, purges)
}

// prepareErasure returns when no request or intent can add a version that purges select.
func (r Remover) prepareErasure(ctx context.Context, purges []head.Purge) error {
	// A pass that begins its delay after this check has a timestamp at or above those of the purges.
	if err := r.registry.WaitForErasureDelays(ctx); err != nil {
		return err
	}
	err := r.partitions.VisitHeads(ctx, getAllRanges(purges), func(ctx context.Context, view *partition.View, part keyrange.Set) (*partition.View, error) {
		if view.IsReadOnly() {
			return nil, failure.ErrReadOnly
		}
		// No earlier Prewrite can apply after ForgetRequests, so settleCommits finds all their intents.
		return r.resolver.ForgetRequests(ctx, view, part)
	})
	if err != nil {
		return err
	}
	return r.settleCommits(ctx, purges)
}

// sweepObjects reclaims the objects that the finished purges have replaced.
func (r Remover) sweepObjects(ctx context.Context, purges []head.Purge) error {
	starts, err := sweep.NewSweeper(r.partitions, maxSweptObjectCount).SweepRanges(ctx, getAllRanges(purges))
	if err == nil {
		err = r.engine.GetSweepScheduler().ScheduleSweeps(ctx, starts)
	}
	return err
}
