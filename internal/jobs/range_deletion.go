package jobs

import (
	"fmt"
	"maps"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

// A range deletion gives no version to a key without a value, so the history cannot show an unfinished import or restore
// that the application has deleted such a key. A range deletion by the application therefore stores that fact:
//   - For a key that the job has deleted, as a deletion of that key. The cancellation then does not return its value.
//   - For a key that the job has yet to write, in the deleted ranges of the job. Only a running job needs those.
//     An erasure of one of their bounds interrupts the job, and deletes them.

// RangeDeletion is a deletion by the application.
type RangeDeletion struct {
	Keys keyrange.Range
	// SelectsKey reports whether the deletion covers one of Keys.
	SelectsKey func(key string) bool
	// RestrictRange, if set, returns the part of a range in one parent that has the selected keys.
	RestrictRange func(keyrange.Range) keyrange.Range
}

// DeleteRange is txn.Transaction.DeleteRange for a deletion by the application.
func DeleteRange(run *engine.Run, keys keyrange.Range) error {
	deleted := head.DeletedRange{Keys: keys}
	revertible, err := RangeDeletion{Keys: keys, SelectsKey: deleted.ContainsKey}.NotifyJobs(run)
	for _, key := range revertible {
		run.Transaction.AddWrite(head.Write{Operation: head.OperationDelete, Key: key})
	}
	run.Transaction.DeleteRange(deleted)
	return err
}

// NotifyJobs is NotifyJobsInBatch that fails if one transaction cannot delete all keys.
func (d RangeDeletion) NotifyJobs(run *engine.Run) (revertible []string, _ error) {
	revertible, err := d.NotifyJobsInBatch(run, txn.MaxKeyCount+1)
	if len(revertible) > txn.MaxKeyCount {
		return nil, fmt.Errorf("%w: an unfinished import or restore has deleted more than %d keys of the range; first complete or cancel that job", failure.ErrTooLarge, txn.MaxKeyCount)
	}
	return revertible, err
}

// NotifyJobsInBatch adds d to the deleted ranges of the running imports and restores. It returns up to limit selected keys without a
// value that a cancellation would return, which the caller must delete. The commit of run fails if a job has started or has committed a batch since.
func (d RangeDeletion) NotifyJobsInBatch(run *engine.Run, limit int) ([]string, error) {
	imports, err := readRevertibleJobs(run, keyrange.NewSet(d.Keys))
	revertible := map[string]bool{}
	for index := 0; index < len(imports) && err == nil; index++ {
		scope := imports[index].Scope.IntersectRange(d.Keys)
		if d.RestrictRange != nil {
			for position, keys := range scope {
				scope[position] = d.RestrictRange(keys)
			}
			scope = keyrange.NewSet(scope...)
		}
		if len(scope) == 0 {
			continue
		}
		imports[index].addDeletedRanges(run, scope)
		err = imports[index].visitHeldDeletions(run, scope, func(key string) bool {
			if d.SelectsKey(key) {
				revertible[key] = true
			}
			return len(revertible) < limit
		})
	}
	sorted := slices.Sorted(maps.Keys(revertible))
	return sorted[:min(len(sorted), limit)], err
}

// visitHeldDeletions passes the keys in scope that have no value, and that a cancellation of j would revert, to visit until that returns false.
func (j *Job) visitHeldDeletions(run *engine.Run, scope keyrange.Set, visit func(key string) bool) error {
	log := j.newBatchLog()
	batches, err := run.Source.GetRange(run.Context, read.Scan{Keys: getBatchLogKeys(j.ID)})
	for _, batch := range batches {
		log.addEntry(batch)
	}
	if err != nil || !log.hasOrigin(originOwn) { // Only such a batch has replaced a value.
		return err
	}
	_, err = log.visitHeldKeys(run.Context, scope, func(held Reversal) bool { return !held.Current.IsTombstone() || visit(held.Current.Key) })
	return err
}

// deletedRangePageSize is the deleted ranges that a read holds at once. Their count has no bound.
const deletedRangePageSize = 2048

// visitDeletedRanges passes the ranges in the scope of j that the application has deleted since its
// start to visit, in no order, until that returns false. There are none unless j is running.
func (j *Job) visitDeletedRanges(run *engine.Run, visit func(keyrange.Range) bool) error {
	rest := keyrange.ForPrefix(getRunningKey(j.ID, deletedRangeTag))
	for hasMore := j.State == StateRunning; hasMore; {
		entries, err := run.Source.GetRange(run.Context, read.Scan{Keys: rest, Limit: deletedRangePageSize})
		if err != nil {
			return err
		}
		for _, entry := range entries {
			decoder := codec.NewDecoder(entry.Value)
			deleted := decoder.GetRange()
			if err := decoder.FinishDecoding(); err != nil {
				return fmt.Errorf("a deleted range of job %q: %w", j.ID, err)
			}
			if !visit(deleted) {
				return nil
			}
		}
		if hasMore = len(entries) == deletedRangePageSize; hasMore {
			rest = rest.GetRemainder(entries[len(entries)-1].Key, false)
		}
	}
	return nil
}

// findRangeDeletedKeys reports, for each of keys, whether a deleted range of j contains it. keys ascend.
func (j *Job) findRangeDeletedKeys(run *engine.Run, keys []string) ([]bool, error) {
	isDeleted := make([]bool, len(keys))
	return isDeleted, j.visitDeletedRanges(run, func(deleted keyrange.Range) bool {
		for index, _ := slices.BinarySearch(keys, deleted.Start); index < len(keys) && deleted.ContainsKey(keys[index]); index++ {
			isDeleted[index] = true
		}
		return true
	})
}

// addDeletedRanges gives each range a key of its own, so that no two deletions conflict.
func (j *Job) addDeletedRanges(run *engine.Run, added keyrange.Set) {
	for index := 0; index < len(added) && j.State == StateRunning; index++ {
		var encoder codec.Encoder
		encoder.PutRange(added[index])
		key := getRunningKey(j.ID, deletedRangeTag) + computeDigest(j.ID, string(encoder.Bytes))
		run.Transaction.AddAuxiliaryWrite(head.Write{Operation: head.OperationPut, Key: key, Value: string(encoder.Bytes)})
	}
}
