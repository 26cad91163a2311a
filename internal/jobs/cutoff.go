package jobs

import (
	"context"
	"slices"
	"strconv"

	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

// Change is a key that a batch of an import or restore, or of its cancellation, is about to write.
type Change struct {
	Key string
	// ReplacedTimestamp is, in a cancellation, the timestamp of Reversal.Current. Otherwise it is 0.
	ReplacedTimestamp uint64
}

// KeyState describes a key since the job's cutoff or, in a cancellation, since Change.ReplacedTimestamp.
type KeyState struct {
	// Stored is the current version.
	Stored tree.Entry
	// HasOwnVersion means that the job has written the key.
	HasOwnVersion bool
	// HasLaterCommit means that another writer has written or deleted the key, or has deleted a range that contains it.
	HasLaterCommit bool
	// MayBeTrimmed means that the history cannot exclude such a commit.
	MayBeTrimmed bool
}

// IsWritable reports whether a write of the key replaces no later commit.
func (s *KeyState) IsWritable() bool { return !s.HasLaterCommit && !s.MayBeTrimmed }

// CheckCutoff returns the state of each of changes, whose keys are distinct and ascend. The batch commits only if those states still hold.
// Every write of an import or restore, and of its cancellation, depends on it. ctx is b.Context, or read.WithoutValues of that.
func (b *Batch) CheckCutoff(ctx context.Context, changes []Change) ([]KeyState, error) {
	keys, states := make([]string, len(changes)), make([]KeyState, len(changes))
	for index, change := range changes {
		keys[index] = change.Key
	}
	// The commit validates these reads, and the history shows the versions that precede them.
	stored, err := b.Transaction.GetStoredEntries(ctx, keys...)
	if err != nil {
		return nil, err
	}
	// uncertain has the indexes of the keys that may have a later version. A read does not show the versions of a key without a value.
	var uncertain []int
	for index := range states {
		if states[index].Stored = stored[index]; stored[index].IsTombstone() || stored[index].Timestamp > b.getReplacedTimestamp(changes[index]) {
			uncertain = append(uncertain, index)
		}
	}
	if len(uncertain) == 0 {
		return states, nil
	}
	isRangeDeleted, err := b.job.findRangeDeletedKeys(b.Run, keys)
	if err != nil {
		return nil, err
	}
	span := keyrange.ForKey(keys[uncertain[0]]).ExtendRange(keyrange.ForKey(keys[uncertain[len(uncertain)-1]]))
	// An import would have replaced a value before its MaxAge. A restore or a cancellation would return an even older one.
	ignoresExpiries := b.job.State == StateRunning && b.job.Kind != KindRestoreParent
	versions, transactions := map[int][]tree.Entry{}, map[tree.TransactionID]bool{}
	trims, err := b.job.scanVersions(b.Context, keyrange.Set{span}, b.job.Cutoff, func(version tree.Entry) bool {
		if ignoresExpiries && version.Flags&head.FlagExpired != 0 {
			return true
		}
		if index, isChanged := slices.BinarySearch(keys, version.Key); isChanged && version.Timestamp > b.getReplacedTimestamp(changes[index]) {
			versions[index], transactions[version.Transaction] = append(versions[index], tree.Entry{Transaction: version.Transaction}), true
		}
		return true
	})
	log := b.job.newBatchLog()
	if err == nil {
		err = log.loadBatchesOf(b.Context, transactions)
	}
	for _, index := range uncertain {
		state := &states[index]
		state.HasLaterCommit = state.Stored.IsTombstone() && isRangeDeleted[index] && !txn.IsRecordKey(keys[index])
		for _, version := range versions[index] {
			origin := log.getOrigin(&version)
			state.HasOwnVersion, state.HasLaterCommit = state.HasOwnVersion || origin.isOwn(), state.HasLaterCommit || origin == originForeign
		}
		// A job writes no key that has a later commit, so none can precede a version of its own.
		state.MayBeTrimmed = !state.HasOwnVersion && trims.GetRemovalTimestamp(keys[index], head.RemovalNone) > b.getReplacedTimestamp(changes[index])
	}
	return states, err
}

func (b *Batch) getReplacedTimestamp(change Change) uint64 {
	return max(change.ReplacedTimestamp, b.job.Cutoff)
}

// scanVersions passes the versions in scope from afterTimestamp to the present, without their values, to visit until that returns false.
// It returns the floors that may hide some of them. An erasure in the job's scope interrupts the job, so it omits the floors of erasures.
func (j *Job) scanVersions(ctx context.Context, scope keyrange.Set, afterTimestamp uint64, visit func(tree.Entry) bool) (trims head.HistoryFloors, _ error) {
	timestamp, err := loadMaxCommitTimestamp(ctx, j.Engine, scope)
	for index, needsMore := 0, timestamp > afterTimestamp; index < len(scope) && needsMore && err == nil; index++ {
		var gaps []head.HistoryFloor
		_, gaps, err = j.Engine.GetReader().ScanVersionsAfter(read.WithoutValues(ctx), scope[index], afterTimestamp, timestamp, func(version tree.Entry) bool {
			needsMore = version.Timestamp <= afterTimestamp || visit(version)
			return needsMore
		})
		trims = append(trims, slices.DeleteFunc(gaps, head.HistoryFloor.IsErasure)...)
	}
	return trims, err
}

// ReadHolders returns, for each of keys, the IDs of the unfinished imports and restores other than jobID whose
// cancellation would revert it. keys ascend. In a read-write transaction, run must have read them before.
func ReadHolders(run *engine.Run, jobID string, keys []string) (map[string][]string, error) {
	imports, err := readRevertibleJobs(run, keyrange.NewKeySet(keys...))
	holders := map[string][]string{}
	for _, job := range imports {
		if job.ID == jobID {
			continue
		}
		log, span := job.newBatchLog(), keyrange.ForKey(keys[0]).ExtendRange(keyrange.ForKey(keys[len(keys)-1]))
		if err := log.scanBatches(run.Context); err != nil {
			return nil, err
		}
		_, err := log.visitHeldKeys(run.Context, job.Scope.IntersectRange(span), func(held Reversal) bool {
			if index, isListed := slices.BinarySearch(keys, held.Current.Key); isListed {
				holders[keys[index]] = append(holders[keys[index]], job.ID)
			}
			return true
		})
		if err != nil {
			return nil, err
		}
	}
	return holders, err
}

// AddKeptCount adds to the count of the records that the job has not written, because their keys have a later commit.
func (b *Batch) AddKeptCount(count int64) error {
	if count == 0 {
		return nil
	}
	stored, err := b.job.readKeptCount(b.Run)
	b.Transaction.AddAuxiliaryWrite(head.Write{Operation: head.OperationPut, Key: getRunningKey(b.job.ID, keptCountTag), Value: strconv.FormatInt(stored+count, 10)})
	return err
}

// LoadKeptCount returns the sum of the committed calls of Batch.AddKeptCount.
func (j *Job) LoadKeptCount(ctx context.Context) (int64, error) {
	return runReadStep(ctx, j.Engine, j.readKeptCount)
}

func (j *Job) readKeptCount(run *engine.Run) (int64, error) {
	entries, err := run.Source.GetEntries(run.Context, getRunningKey(j.ID, keptCountTag))
	if err != nil || entries[0].IsTombstone() {
		return 0, err
	}
	return decodeEntry[int64](entries[0])
}

// ReadPendingKeys returns the scopes of the running imports and restores, other than that of b, which overlap keys. Those may still write them.
func (b *Batch) ReadPendingKeys(keys []string) (keyrange.Set, error) {
	imports, err := readRevertibleJobs(b.Run, keyrange.NewKeySet(keys...))
	var ranges []keyrange.Range
	for _, job := range imports {
		if job.ID != b.job.ID && job.State == StateRunning {
			ranges = append(ranges, job.Scope...)
		}
	}
	return keyrange.NewSet(ranges...), err
}
