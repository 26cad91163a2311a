package jobs

import (
	"fmt"
	"maps"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

// A range deletion gives no version to a key without a value. If an unfinished import or restore has deleted
// that key, the job's version would stay current, and its cancellation would return the value. A range deletion
// by the application therefore deletes those keys one by one, which makes it a later commit of each.

// DeleteRange is txn.Transaction.DeleteRange for a deletion by the application.
func DeleteRange(run *engine.Run, keys keyrange.Range) error {
	deleted := head.DeletedRange{Keys: keys}
	revertible, err := ListAllRevertibleDeletions(run, keys, deleted.ContainsKey)
	for _, key := range revertible {
		run.Transaction.AddWrite(head.Write{Operation: head.OperationDelete, Key: key})
	}
	run.Transaction.DeleteRange(deleted)
	return err
}

// ListAllRevertibleDeletions is ListRevertibleDeletions that fails if one transaction cannot write all keys.
func ListAllRevertibleDeletions(run *engine.Run, keys keyrange.Range, selectsKey func(string) bool) ([]string, error) {
	revertible, err := ListRevertibleDeletions(run, keys, selectsKey, txn.MaxKeyCount+1)
	if len(revertible) > txn.MaxKeyCount {
		return nil, fmt.Errorf("%w: an unfinished import or restore has deleted more than %d keys of the range; first complete or cancel that job", failure.ErrTooLarge, txn.MaxKeyCount)
	}
	return revertible, err
}

// ListRevertibleDeletions returns up to limit selected keys whose current version is a deletion by an unfinished import or restore.
// The commit of run fails if a job has started or has committed a batch since, so the result stays complete.
func ListRevertibleDeletions(run *engine.Run, keys keyrange.Range, selectsKey func(string) bool, limit int) ([]string, error) {
	imports, err := ReadRevertibleJobs(run, keyrange.NewSet(keys))
	revertible := map[string]bool{}
	for index := 0; index < len(imports) && err == nil; index++ {
		err = imports[index].visitOwnDeletions(run, imports[index].Scope.IntersectRange(keys), func(key string) bool {
			if selectsKey(key) {
				revertible[key] = true
			}
			return len(revertible) < limit
		})
	}
	sorted := slices.Sorted(maps.Keys(revertible))
	return sorted[:min(len(sorted), limit)], err
}

// visitOwnDeletions passes the keys in scope whose current version is a deletion in the batch log of j to visit, until that returns false.
func (j *Job) visitOwnDeletions(run *engine.Run, scope keyrange.Set, visit func(key string) bool) error {
	log, hasReplacement := j.NewBatchLog(), false
	batches, err := run.Source.GetRange(run.Context, read.Scan{Keys: getBatchLogKeys(j.ID)})
	for _, batch := range batches {
		log.addEntry(batch)
		hasReplacement = hasReplacement || batch.Value != insertionValue
	}
	if err != nil || !hasReplacement {
		return err
	}
	// deletedKey is the key of the last version, if that is a deletion by j.
	deletedKey, needsMore := "", true
	_, err = j.scanVersions(run.Context, scope, func(version tree.Entry) bool {
		if deletedKey != "" && deletedKey != version.Key {
			needsMore = visit(deletedKey)
		}
		if deletedKey = ""; needsMore && version.IsTombstone() && log.HasVersion(&version) {
			deletedKey = version.Key
		}
		return needsMore
	})
	if err == nil && deletedKey != "" {
		visit(deletedKey)
	}
	return err
}
