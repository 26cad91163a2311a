package jobs

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// The batch log of an unfinished import or restore has one key for each transaction whose
// versions are not later commits for that job. Any instance can therefore find the origin of a version.

const batchLogPrefix = unfinishedPrefix + "b"

// insertionValue is the value of a batch none of whose keys had a value before it.
const insertionValue = "i"

// expiryWriterID takes the place of a job ID in the entry of an expiry. No job has it.
const expiryWriterID = ""

// origin is the writer of a version, as one job sees it.
type origin int

const (
	// originForeign is that of every transaction that the log lacks. Such a version ends the job's right to change its key.
	originForeign origin = iota
	// originTransparent is that of a job that has taken over the keys and is canceled, and that of the
	// expiry of records. Such a version is not the job's, and does not hide an earlier one of the job.
	originTransparent
	originOwn
	// originInsertion is originOwn for a batch none of whose keys had a value.
	originInsertion
)

func (o origin) isOwn() bool { return o >= originOwn }

// getBatchLogKeys ends the ID with a space, which no ID contains.
func getBatchLogKeys(jobID string) keyrange.Range {
	return keyrange.ForPrefix(batchLogPrefix + jobID + " ")
}

// getBatchPrefix precedes the transaction IDs of the job writerID in the batch log of jobID.
func getBatchPrefix(jobID, writerID string) string {
	return getBatchLogKeys(jobID).Start + writerID + " "
}

func logTransaction(run *engine.Run, jobID, writerID string, transaction tree.TransactionID, value string) {
	run.Transaction.AddAuxiliaryWrite(head.Write{Operation: head.OperationPut, Key: getBatchPrefix(jobID, writerID) + string(transaction[:]), Value: value})
}

// LogVersions must be called once in each batch of an import or restore, and of its cancellation. isInsertion
// means that none of the written keys has a value. That spares a cancellation their history.
func (b *Batch) LogVersions(isInsertion bool) {
	transaction := b.Transaction.GetAttemptID()
	if b.job.State == StateCanceling {
		b.Transaction.RecordError(b.logTransparentBatches(transaction))
		return
	}
	for _, id := range b.job.Predecessors {
		logTransaction(b.Run, id, b.job.ID, transaction, "")
	}
	logTransaction(b.Run, b.job.ID, b.job.ID, transaction, map[bool]string{true: insertionValue}[isInsertion])
}

// logTransparentBatches adds transactions of a canceled job to the logs of all unfinished jobs that overlap it.
func (b *Batch) logTransparentBatches(transactions ...tree.TransactionID) error {
	imports, err := readOverlappingJobs(b.Run, importDefinitionPrefix, b.job.Scope)
	for _, other := range imports {
		for index := 0; index < len(transactions) && other.ID != b.job.ID; index++ {
			logTransaction(b.Run, other.ID, b.job.ID, transactions[index], "")
		}
	}
	return err
}

// shareBatchLog precedes the reversals of j. Version 0.5 has let imports without a predecessor write each other's keys, so it gives those its batches.
func (j *Job) shareBatchLog(ctx context.Context) error {
	const maxEntryCount = 256
	log := j.newBatchLog()
	hasUnrelatedJob, err := runReadStep(ctx, j.Engine, func(run *engine.Run) (bool, error) {
		imports, err := readOverlappingJobs(run, importDefinitionPrefix, j.Scope)
		if err != nil || !slices.ContainsFunc(imports, func(other *Job) bool { return other.ID != j.ID && !slices.Contains(j.Predecessors, other.ID) }) {
			return false, err
		}
		return true, log.scanBatches(run.Context)
	})
	if err != nil || !hasUnrelatedJob {
		return err
	}
	maps.DeleteFunc(log.origins, func(_ tree.TransactionID, writer origin) bool { return !writer.isOwn() })
	for transactions := range slices.Chunk(slices.Collect(maps.Keys(log.origins)), maxEntryCount) {
		if _, err := j.RunBatch(ctx, func(batch *Batch) error { return batch.logTransparentBatches(transactions...) }); err != nil {
			return err
		}
	}
	return nil
}

// LogExpiry must be called in a transaction that deletes records, the current versions, because they are due. An unfinished
// import or restore then still replaces those records, and its cancellation still returns the values that it has replaced.
func LogExpiry(run *engine.Run, records []tree.Entry) error {
	keys := make([]string, len(records))
	for index, record := range records {
		keys[index] = record.Key
	}
	imports, err := readRevertibleJobs(run, keyrange.NewKeySet(keys...))
	if err != nil {
		return err
	}
	for _, job := range imports {
		// This read conflicts with no batch. It follows that of records, so it finds their entries.
		log := job.newBatchLog()
		if err := log.scanBatches(run.Context); err != nil {
			return err
		}
		// The expiry of a later commit needs no entry, so the log of an abandoned job stays bounded.
		if slices.ContainsFunc(records, func(record tree.Entry) bool {
			return job.Scope.ContainsKey(record.Key) && (record.Timestamp <= job.Cutoff || log.getOrigin(&record) != originForeign)
		}) {
			logTransaction(run, job.ID, expiryWriterID, run.Transaction.GetAttemptID(), "")
		}
	}
	return nil
}

// batchLog is the part of a job's batch log that has been loaded. It is safe for concurrent use.
type batchLog struct {
	job     *Job
	mutex   sync.Mutex
	origins map[tree.TransactionID]origin
}

// newBatchLog returns a batchLog that has loaded nothing.
func (j *Job) newBatchLog() *batchLog {
	return &batchLog{job: j, origins: map[tree.TransactionID]origin{}}
}

// getOrigin returns originForeign unless a loaded batch has committed version.
func (l *batchLog) getOrigin(version *tree.Entry) origin {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.origins[version.Transaction]
}

func (l *batchLog) hasOrigin(expected origin) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Contains(slices.Collect(maps.Values(l.origins)), expected)
}

func (l *batchLog) addEntry(entry tree.Entry) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch transaction := tree.TransactionID([]byte(entry.Key[len(entry.Key)-len(tree.TransactionID{}):])); {
	case !read.HasValue(&entry):
	case !strings.HasPrefix(entry.Key, getBatchPrefix(l.job.ID, l.job.ID)):
		l.origins[transaction] = originTransparent
	case entry.Value == insertionValue:
		l.origins[transaction] = originInsertion
	default:
		l.origins[transaction] = originOwn
	}
	return true
}

// loadBatchesOf loads the entries of transactions that have committed since the last change of the job's state.
// No other job has written any of those, because its start would have changed that state.
func (l *batchLog) loadBatchesOf(ctx context.Context, transactions map[tree.TransactionID]bool) error {
	var keys []string
	for transaction := range transactions {
		keys = append(keys, getBatchPrefix(l.job.ID, l.job.ID)+string(transaction[:]), getBatchPrefix(l.job.ID, expiryWriterID)+string(transaction[:]))
	}
	if len(keys) == 0 {
		return nil
	}
	slices.Sort(keys)
	reader := l.job.Engine.GetReader()
	entries, err := reader.NewSession(reader.Partitions.RequireFresh(), tree.TransactionID{}).GetEntries(ctx, keys...)
	for _, entry := range entries {
		l.addEntry(entry)
	}
	return err
}

func (l *batchLog) scanBatches(ctx context.Context) error {
	return l.job.Engine.GetReader().ScanEntries(ctx, read.Scan{Keys: getBatchLogKeys(l.job.ID)}, read.Options{}, l.addEntry)
}

// visitHeldKeys passes the current version, without its value, of each key in scope that a cancellation
// of the job may revert to visit, until that returns false. l must have loaded all batches.
func (l *batchLog) visitHeldKeys(ctx context.Context, scope keyrange.Set, visit func(Reversal) bool) (hasTrim bool, _ error) {
	// held has an empty key unless the last versions are the job's, or are transparent and follow the job's.
	var held Reversal
	needsMore := true
	trims, err := l.job.scanVersions(ctx, scope, l.job.Cutoff, func(version tree.Entry) bool {
		if held.Current.Key != version.Key {
			needsMore, held = held.Current.Key == "" || visit(held), Reversal{}
		}
		switch origin := l.getOrigin(&version); {
		case origin == originForeign:
			held = Reversal{}
		case held.Current.Key != "":
			held.Current, held.isInsertion = version, held.isInsertion && origin.isOwn()
		case origin.isOwn():
			held = Reversal{Current: version, FirstTimestamp: version.Timestamp, isInsertion: origin == originInsertion}
		}
		return needsMore
	})
	if err == nil && needsMore && held.Current.Key != "" {
		visit(held)
	}
	return len(trims) > 0, err
}
