package jobs

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// The batch log of an unfinished import or restore has one key for each transaction that
// it has committed. Any instance can therefore tell the job's versions from those of other writers.

const batchLogPrefix = unfinishedPrefix + "b"

// insertionValue is the value of a batch none of whose keys had a value before it.
const insertionValue = "i"

// getBatchLogKeys ends the ID with a space, which no ID contains.
func getBatchLogKeys(jobID string) keyrange.Range {
	return keyrange.ForPrefix(batchLogPrefix + jobID + " ")
}

// getBatchPrefix precedes the transaction IDs of the job writerID in the batch log of jobID.
func getBatchPrefix(jobID, writerID string) string {
	return getBatchLogKeys(jobID).Start + writerID + " "
}

// LogVersions must be called once in each batch of an import or restore, and of its cancellation. isInsertion
// means that none of the written keys has a value. That spares a cancellation their history.
//
// The logs of the job's predecessors get the batch too. If the job is canceled, its versions so hide none of theirs.
func (b *Batch) LogVersions(isInsertion bool) {
	write, transaction := head.Write{Operation: head.OperationPut}, b.Transaction.GetAttemptID()
	if isInsertion {
		write.Value = insertionValue
	}
	ids := b.job.Predecessors
	if b.job.State == StateRunning {
		ids = append(slices.Clip(ids), b.job.ID)
	}
	for _, id := range ids {
		write.Key = getBatchPrefix(id, b.job.ID) + string(transaction[:])
		b.Transaction.AddAuxiliaryWrite(write)
	}
}

// BatchLog is the part of a job's batch log that has been loaded. It is safe for concurrent use.
type BatchLog struct {
	job   *Job
	mutex sync.Mutex
	// isInsertion has the argument of each Batch.LogVersions.
	isInsertion map[tree.TransactionID]bool
}

// NewBatchLog returns a BatchLog that has loaded nothing.
func (j *Job) NewBatchLog() *BatchLog {
	return &BatchLog{job: j, isInsertion: map[tree.TransactionID]bool{}}
}

// HasVersion reports whether a loaded batch has committed version.
func (l *BatchLog) HasVersion(version *tree.Entry) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_, isLogged := l.isInsertion[version.Transaction]
	return isLogged
}

func (l *BatchLog) addEntry(entry tree.Entry) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if read.HasValue(&entry) {
		l.isInsertion[entry.Transaction] = entry.Value == insertionValue
	}
	return true
}

// LoadBatchesOf loads the batches that have committed any of versions.
func (l *BatchLog) LoadBatchesOf(ctx context.Context, versions []tree.Entry) error {
	keys := map[string]bool{}
	for _, version := range versions {
		if version.Timestamp > l.job.Cutoff && !l.HasVersion(&version) {
			keys[getBatchPrefix(l.job.ID, l.job.ID)+string(version.Transaction[:])] = true
		}
	}
	if len(keys) == 0 {
		return nil
	}
	reader := l.job.Engine.GetReader()
	entries, err := reader.NewSession(reader.Partitions.RequireFresh(), tree.TransactionID{}).GetEntries(ctx, slices.Sorted(maps.Keys(keys))...)
	for _, entry := range entries {
		l.addEntry(entry)
	}
	return err
}

// LoadAllBatches returns the count of the job's committed batches.
func (l *BatchLog) LoadAllBatches(ctx context.Context) (batchCount int, err error) {
	err = l.job.Engine.RunStep(ctx, stepName, l.scanBatches)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.isInsertion), err
}

func (l *BatchLog) scanBatches(ctx context.Context) error {
	return l.job.Engine.GetReader().ScanEntries(ctx, read.Scan{Keys: getBatchLogKeys(l.job.ID)}, read.Options{}, l.addEntry)
}

// SelectOwnVersions returns those of versions that j, an unfinished import or restore, has written. They must have been read before the call.
// It reads outside any transaction, and so conflicts with no batch. A log ends only with its job, whose versions are then final or replaced.
func (j *Job) SelectOwnVersions(ctx context.Context, versions []tree.Entry) ([]tree.Entry, error) {
	versions = slices.DeleteFunc(slices.Clone(versions), func(version tree.Entry) bool {
		return version.Timestamp <= j.Cutoff || !j.Scope.ContainsKey(version.Key)
	})
	if len(versions) == 0 {
		return nil, nil
	}
	log := j.NewBatchLog()
	err := log.scanBatches(ctx)
	return slices.DeleteFunc(versions, func(version tree.Entry) bool { return !log.HasVersion(&version) }), err
}
