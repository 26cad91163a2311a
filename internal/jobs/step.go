package jobs

import (
	"context"
	"fmt"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

// stepName is the operation name of each step of a job.
const stepName = "removal_step"

const minLargeKeyCount = 64

// runReadStep returns the result of run in a read transaction.
func runReadStep[Result any](ctx context.Context, e *engine.Engine, run func(*engine.Run) (Result, error)) (result Result, err error) {
	err = e.RunStep(ctx, stepName, func(ctx context.Context) error {
		return e.RunReadTransaction(ctx, read.Options{}, func(tx *engine.ReadTx) (err error) {
			result, err = run(tx.GetRun())
			return err
		})
	})
	return result, err
}

// CommitTransaction commits the writes of run, which must be safe to repeat. After a large transaction it
// waits for the flushes of its heads, so that a series of them leaves room for the application's writes.
func CommitTransaction(ctx context.Context, e *engine.Engine, run func(*engine.Run) error) (txn.Commit, error) {
	var last *txn.Transaction
	commit, err := e.RunCommitStep(ctx, stepName, func(ctx context.Context) (txn.Commit, error) {
		return e.RunTransaction(ctx, nil, func(tx *engine.Tx) error {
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
	partitions := e.GetResolver().Partitions
	return commit, partitions.VisitHeads(ctx, keyrange.NewKeySet(keys...), func(ctx context.Context, view *partition.View, part keyrange.Set) (*partition.View, error) {
		var checked *head.Contents // PlanFlush sorts a head that is megabytes here, so each revision is checked once.
		return WaitForMaintenance(ctx, partitions, view, part[0].Start, func(view *partition.View) bool {
			if view.Contents == checked {
				return false
			}
			checked = view.Contents
			return head.GetEntriesSize(view.Live)+head.GetEntriesSize(view.History) <= view.GetShape(partitions.Settings).MaxHeadSize/2 || view.Head.PlanFlush(partitions.Settings).IsEmpty()
		})
	})
}

// loadMaxCommitTimestamp returns a timestamp at or above every acknowledged commit in keys.
func loadMaxCommitTimestamp(ctx context.Context, e *engine.Engine, keys keyrange.Set) (timestamp uint64, err error) {
	err = e.RunStep(ctx, stepName, func(ctx context.Context) (err error) {
		timestamp, err = e.GetReader().FindLastCommit(ctx, keys)
		return err
	})
	return timestamp, err
}

// AdvanceClocks keeps the commits that reach keys from now on above timestamp.
func AdvanceClocks(ctx context.Context, e *engine.Engine, keys keyrange.Set, timestamp uint64) error {
	partitions := e.GetResolver().Partitions
	return partitions.VisitHeads(ctx, keys, func(ctx context.Context, view *partition.View, part keyrange.Set) (*partition.View, error) {
		return partitions.AdvanceClock(ctx, view, part[0].Start, timestamp)
	})
}

// WaitForMaintenance returns the first view of key's head for which isDone is true.
func WaitForMaintenance(ctx context.Context, partitions *partition.Manager, view *partition.View, key string, isDone func(*partition.View) bool) (_ *partition.View, err error) {
	const pollsPerNudge, maxPollCount = int(policy.PurgeTakeoverDelay / policy.PurgePollInterval), int(policy.PurgeStallTimeout / policy.PurgePollInterval)
	for treeVersion, pollCount := view.TreeVersion, 1; !isDone(view); pollCount++ {
		if view.TreeVersion != treeVersion {
			treeVersion, pollCount = view.TreeVersion, 1
		}
		if pollCount > maxPollCount {
			return nil, fmt.Errorf("%w: the compaction of head %q makes no progress; the log has the cause", failure.ErrRetryable, partitions.GetHeadName(view.Keys.Start))
		}
		if err := background.SleepFor(ctx, policy.PurgePollInterval); err != nil {
			return nil, err
		}
		if pollCount%pollsPerNudge == 0 {
			view, err = partitions.AdvanceClock(ctx, view, key, view.Clock+1)
		} else {
			view, err = partitions.LoadHead(ctx, key, partitions.RequireFresh())
		}
		if err != nil {
			return nil, err
		}
	}
	return view, nil
}
