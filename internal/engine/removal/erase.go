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
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/partition/bulk"
	"github.com/nuvola-fleet/ledger/internal/partition/sweep"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

const (
	// maxDeletionWidth bounds the partitions of one transaction of DeleteRange.
	maxDeletionWidth    = 64
	maxSweptObjectCount = 64
	minLargeKeyCount    = 64
)

// NewStubPurge returns the purge that replaces the values of keys that had ended at timestamp with stubs.
func NewStubPurge(timestamp uint64, keys ...string) head.Purge {
	return head.Purge{Ranges: newKeySet(keys), MaxTimestamp: timestamp, MaxEndTimestamp: timestamp}
}

func newKeySet(keys []string) keyrange.Set {
	ranges := make([]keyrange.Range, len(keys))
	for index, key := range keys {
		ranges[index] = keyrange.ForKey(key)
	}
	return keyrange.NewSet(ranges...)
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
	_, err := r.commitTransaction(ctx, run)
	return err
}

// commitTransaction is RunTransaction that returns the commit.
func (r Remover) commitTransaction(ctx context.Context, run func(*engine.Run) error) (txn.Commit, error) {
	var last *txn.Transaction
	commit, err := r.engine.RunCommitStep(ctx, stepName, func(ctx context.Context) (txn.Commit, error) {
		return r.engine.RunTransaction(ctx, nil, func(tx *engine.Tx) error {
			last = tx.GetTransaction()
			last.MarkErasable()
			return run(tx.GetRun())
		})
	})
	if err != nil {
		return commit, err
	}
	keys := last.ListWrittenKeys()
	if len(keys) < minLargeKeyCount {
		return commit, nil
	}
	return commit, r.partitions.VisitHeads(ctx, newKeySet(keys), func(ctx context.Context, view *partition.View, part keyrange.Set) (*partition.View, error) {
		return r.waitForMaintenance(ctx, view, part[0].Start, func(view *partition.View) bool {
			settings := r.partitions.Settings
			return head.GetEntriesSize(view.Live)+head.GetEntriesSize(view.History) <= view.GetShape(settings).MaxHeadSize/2 || view.Head.PlanFlush(settings).IsEmpty()
		})
	})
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
// partitions. check, if not nil, runs first in each of them.
func (r Remover) DeleteRange(ctx context.Context, keys keyrange.Range, check func(*engine.Run) error) error {
	return r.visitDeletionParts(ctx, keys, func(part keyrange.Range) error {
		return r.RunTransaction(ctx, func(run *engine.Run) error {
			if run.Transaction.DeleteRange(head.DeletedRange{Keys: part, IncludesRecords: true}); check == nil {
				return nil
			}
			return check(run)
		})
	})
}

// visitDeletionParts passes keys to visit in parts of maxDeletionWidth partitions.
func (r Remover) visitDeletionParts(ctx context.Context, keys keyrange.Range, visit func(keyrange.Range) error) error {
	if keys.IsEmpty() {
		return nil
	}
	starts, err := r.partitions.Directory.ListStarts(ctx, keys)
	for index := 0; index < len(starts) && err == nil; index += maxDeletionWidth {
		part := keyrange.Range{Start: starts[index], End: keys.End}
		if index+maxDeletionWidth < len(starts) {
			part.End = starts[index+maxDeletionWidth]
		}
		err = visit(part)
	}
	return err
}

// EraseKeys deletes keys and erases all their values.
func (r Remover) EraseKeys(ctx context.Context, keys ...string) error {
	deletion, err := r.BeginDeletion(ctx, newKeySet(keys))
	if err != nil {
		return err
	}
	return deletion.eraseKeys(ctx, keys)
}

func (d *Deletion) eraseKeys(ctx context.Context, keys []string) error {
	if err := d.deleteKeys(ctx, keys); err != nil {
		return err
	}
	return d.eraseHistories(ctx, keys)
}

// EraseHistories erases all values of keys except those that are current at its start.
func (r Remover) EraseHistories(ctx context.Context, keys ...string) error {
	deletion, err := r.BeginDeletion(ctx, newKeySet(keys))
	if err == nil {
		err = deletion.CheckRetainedKeys(ctx, newKeySet(keys))
	}
	if err != nil {
		return err
	}
	return deletion.eraseHistories(ctx, keys)
}

func (d *Deletion) eraseHistories(ctx context.Context, keys []string) error {
	if len(keys) == 0 {
		return nil
	}
	return d.purgeAndFinishCall(ctx, NewStubPurge(d.GetTimestamp(), keys...))
}

func (d *Deletion) purgeAndFinishCall(ctx context.Context, purge head.Purge) error {
	if err := d.remover.EraseVersions(ctx, []head.Purge{purge}); err != nil {
		return err
	}
	return d.FinishCall(ctx)
}

// EraseRange deletes keys, and erases them with all their values.
func (r Remover) EraseRange(ctx context.Context, keys keyrange.Range) error {
	deletion, err := r.BeginDeletion(ctx, keyrange.NewSet(keys))
	if err != nil {
		return err
	}
	err = r.visitDeletionParts(ctx, keys, func(part keyrange.Range) error {
		return deletion.DeleteRanges(ctx, keyrange.Set{part}, func(run *engine.Run, _ keyrange.Set) error {
			run.Transaction.DeleteRange(head.DeletedRange{Keys: part, IncludesRecords: true})
			return nil
		})
	})
	if err != nil {
		return err
	}
	return deletion.purgeAndFinishCall(ctx, NewKeyPurge(deletion.GetTimestamp(), keys, keys))
}

// EraseVersions returns when no stored object has a version that the purges select, and no
// read can return one. Each stage is complete before the next starts, so a repetition
// can still derive the keys of a stage from the versions of a later one.
func (r Remover) EraseVersions(ctx context.Context, stages ...[]head.Purge) error {
	// A pass that begins its delay after this check has a timestamp at or above those of the purges.
	if err := r.registry.WaitForErasureDelays(ctx); err != nil {
		return err
	}
	purges := slices.Concat(stages...)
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
	if err := r.settleCommits(ctx, purges); err != nil {
		return err
	}
	sweeper := sweep.NewSweeper(r.partitions, maxSweptObjectCount)
	for index, stage := range stages {
		if err := r.runPurges(ctx, stage, maxErasureStepCount); err != nil {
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
		starts, err := sweeper.SweepRanges(ctx, getAllRanges(stage))
		if err == nil {
			err = r.engine.GetSweepScheduler().ScheduleSweeps(ctx, starts)
		}
		if scrub.Wait(); err != nil || scrubErr != nil {
			return errors.Join(err, scrubErr)
		}
	}
	if err := bulk.ReclaimAbandonedLoads(ctx, r.partitions.Store, r.partitions.Directory.Names.ID); err != nil {
		return err
	}
	return r.logErasedKeys(ctx, purges)
}
