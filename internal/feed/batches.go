package feed

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"sort"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

const (
	// A feed collects about CacheSize/batchCacheRatio bytes before it delivers them, or MinFeedBatchSize if that is more.
	batchCacheRatio = 12
	// A batch ends at defaultMaxChangeCount changes or maxDeliveredSize bytes. One transaction can then write 16 keys for each change, and a cursor.
	defaultMaxChangeCount, maxDeliveredSize = 250, 4 << 20
	// maxValueLoadCount bounds the external values that a feed loads at once. A reference does not have the size of its value.
	maxValueLoadCount = 32
)

// commitID identifies a transaction. The versions of a direct load may share one ID across timestamps.
type commitID struct {
	timestamp   uint64
	transaction tree.TransactionID
}

func getCommitID(change *tree.Entry) commitID { return commitID{change.Timestamp, change.Transaction} }

func (f *follower) getBatchSize() int {
	return max(f.reader.Settings.CacheSize/batchCacheRatio, f.reader.Settings.MinFeedBatchSize)
}

// getBufferSize returns the bytes from which an ordered feed drops buffered changes.
func (f *follower) getBufferSize() int { return 4 * f.getBatchSize() }

// getLargeTransactionSize returns the memory size above which a transaction may span the batches of an ordered feed.
// That is two batches, and a margin for the entryOverhead of the most keys that a transaction can write.
func (f *follower) getLargeTransactionSize() int { return 2*f.getBatchSize() + f.getBatchSize()/4 }

// getLargeTimestampSize returns the memory size above which the small transactions at one timestamp of a direct load may span batches.
func (f *follower) getLargeTimestampSize() int { return f.getBufferSize() + f.getBatchSize() }

// markLargeTimestamp lets all changes at timestamp span batches if a direct load stored them, and reports whether it did.
// A load can put a whole database at one timestamp. Commits share one only if they are concurrent, so they stay whole.
// changes has the known changes at timestamp, and may have others.
func (f *follower) markLargeTimestamp(ctx context.Context, timestamp uint64, changes []tree.Entry) (bool, error) {
	lastLoaded, err := f.findLastLoadedTimestamp()
	// Versions up to 0.4 did not store the last timestamp of a load.
	if source := (sampleSource{timestamp, len(changes)}); err == nil && timestamp > lastLoaded && timestamp != f.largeTimestamp && source != f.lastSampled {
		f.lastSampled = source
		lastLoaded, err = f.reader.FindLoadedTimestamp(ctx, sampleKeys(changes, timestamp))
	}
	if err != nil || timestamp > lastLoaded {
		return false, err
	}
	f.largeTimestamp = timestamp
	return true, nil
}

// sampleSource identifies the arguments of sampleKeys. Further changes may have the first keys that have not been rewritten.
type sampleSource struct {
	timestamp   uint64
	changeCount int
}

// sampleKeys returns up to maxSampledKeyCount evenly spaced keys of the changes at timestamp.
func sampleKeys(changes []tree.Entry, timestamp uint64) (sampled []string) {
	const maxSampledKeyCount = 64
	var keys []string
	for index := range changes {
		if changes[index].Timestamp == timestamp {
			keys = append(keys, changes[index].Key)
		}
	}
	slices.Sort(keys)
	for part := range slices.Chunk(keys, 1+len(keys)/maxSampledKeyCount) {
		sampled = append(sampled, part[0])
	}
	return sampled
}

// isDivisible reports whether the transaction of change need not be in one batch. A loaded version may belong to none.
func (f *follower) isDivisible(change *tree.Entry) bool {
	return f.options.SplitsTransactions || change.Transaction == tree.TransactionID{} || change.Timestamp == f.largeTimestamp || f.largeCommits[getCommitID(change)]
}

// appendGroup is the appends to one stream at one timestamp.
type appendGroup struct {
	prefix    string
	timestamp uint64
}

// maySpanBatches reports whether change may precede the batch that completes its timestamp. An append never precedes one with a lower key.
func (f *follower) maySpanBatches(change *tree.Entry) bool {
	if !f.isDivisible(change) || len(f.firstWholeAppends) == 0 {
		return f.isDivisible(change)
	}
	prefix, _, isAppend := head.ParseAppendKey(change.Key)
	firstKey, isShared := f.firstWholeAppends[appendGroup{prefix, change.Timestamp}]
	return !isAppend || !isShared || change.Key < firstKey
}

func (f *follower) findFirstWholeAppends(changes []tree.Entry) map[appendGroup]string {
	firstKeys := map[appendGroup]string{}
	for index := range changes {
		change := &changes[index]
		if prefix, _, isAppend := head.ParseAppendKey(change.Key); isAppend && !f.isDivisible(change) {
			group := appendGroup{prefix, change.Timestamp}
			firstKeys[group] = min(cmp.Or(firstKeys[group], change.Key), change.Key)
		}
	}
	return firstKeys
}

// sortForDelivery sorts by timestamp. Within one, the changes that may span batches come first, so that the others are
// in the batch whose checkpoint reaches them. They are sorted by key, so that a cursor between them has few positions.
func (f *follower) sortForDelivery(changes []tree.Entry) {
	f.firstWholeAppends = f.findFirstWholeAppends(changes)
	slices.SortFunc(changes, func(first, second tree.Entry) int {
		if first.Timestamp != second.Timestamp {
			return cmp.Compare(first.Timestamp, second.Timestamp)
		}
		switch firstMaySpan, secondMaySpan := f.maySpanBatches(&first), f.maySpanBatches(&second); {
		case firstMaySpan == secondMaySpan && (firstMaySpan || first.Transaction == second.Transaction):
			return strings.Compare(first.Key, second.Key)
		case firstMaySpan:
			return -1
		case secondMaySpan:
			return 1
		}
		return bytes.Compare(first.Transaction[:], second.Transaction[:])
	})
}

// deliverBatches delivers changes, which are in delivery order and lead to next, in at least one batch.
func (f *follower) deliverBatches(ctx context.Context, changes []tree.Entry, next frontier) error {
	checkedAt, checksEachBatch := time.Time{}, false
	for isLast := false; !isLast; {
		count, err := f.loadBatch(ctx, changes)
		if err != nil {
			return err
		}
		if f.mayHaveErasedChanges(checkedAt) {
			// One check serves all batches, unless it takes so long that its result expires. A round trip for each keeps a late feed late.
			startedAt, end := time.Now(), len(changes)
			if checksEachBatch {
				end = count
			}
			kept, err := f.dropErasedChanges(ctx, changes[:end])
			if err != nil {
				return err
			}
			if !checksEachBatch {
				checkedAt, checksEachBatch = startedAt, time.Since(startedAt) >= f.reader.Settings.ReclaimDelay/2
			}
			if len(kept) < end {
				changes = slices.Delete(changes, len(kept), end)
				continue
			}
		}
		batch := slices.Clone(changes[:count])
		clear(changes[:count]) // The array would retain the loaded values.
		changes = changes[count:]
		if isLast = len(changes) == 0; isLast {
			f.delivered = next
		} else {
			f.delivered = f.computeFrontier(batch, changes)
		}
		if err := f.deliverBatch(ctx, batch); err != nil {
			return err
		}
	}
	checkpoint := f.delivered.getMinTimestamp()
	f.bufferedReads = slices.DeleteFunc(f.bufferedReads, func(read bufferedRead) bool { return len(f.buffered) == 0 || read.maxTimestamp <= checkpoint })
	maps.DeleteFunc(f.largeCommits, func(id commitID, _ bool) bool { return id.timestamp <= checkpoint })
	return nil
}

// loadBatch returns how many of changes fill the next batch, and loads their values. It keeps changes in delivery order.
func (f *follower) loadBatch(ctx context.Context, changes []tree.Entry) (count int, err error) {
	fittingCount := 0 // The last count up to MaxChangeCount at which the batch may end.
	for size, transactionSize, timestampSize := 0, 0, 0; count < len(changes); count++ {
		change := &changes[count]
		if count > 0 {
			previous := &changes[count-1]
			if previous.Timestamp != change.Timestamp || f.maySpanBatches(previous) {
				if fittingCount = count; count >= f.options.MaxChangeCount || size >= min(f.getBatchSize(), maxDeliveredSize) {
					break
				}
			} else if count >= f.options.MaxChangeCount && fittingCount > 0 {
				return fittingCount, nil
			}
			if getCommitID(previous) != getCommitID(change) {
				transactionSize = 0
			}
			if previous.Timestamp != change.Timestamp {
				timestampSize = 0
			}
		}
		if change.Flags&tree.FlagExternal != 0 {
			if err := f.loadNextValues(ctx, changes[count:]); err != nil {
				return 0, err
			}
		}
		size, transactionSize = size+getMemorySize(change), transactionSize+getMemorySize(change)
		if transactionSize > f.getLargeTransactionSize() && !f.isDivisible(change) {
			f.largeCommits[getCommitID(change)] = true
			f.sortForDelivery(changes)
			return f.loadBatch(ctx, changes)
		}
		if timestampSize += getMemorySize(change); timestampSize > f.getLargeTimestampSize() && !f.isDivisible(change) {
			if isMarked, err := f.markLargeTimestamp(ctx, change.Timestamp, changes); err != nil {
				return 0, err
			} else if isMarked {
				f.sortForDelivery(changes)
				return f.loadBatch(ctx, changes)
			}
		}
	}
	return count, nil
}

// loadNextValues loads the external values of the first changes, until those fill a batch. An erased value gives a stub, which deliverBatch checks.
func (f *follower) loadNextValues(ctx context.Context, changes []tree.Entry) error {
	loads, loadContext := errgroup.WithContext(ctx)
	loads.SetLimit(maxValueLoadCount)
	var size atomic.Int64
	for index := 0; index < len(changes) && size.Load() < int64(f.getBatchSize()) && loadContext.Err() == nil; index++ {
		if changes[index].Flags&tree.FlagExternal == 0 {
			size.Add(int64(getMemorySize(&changes[index])))
			continue
		}
		loads.Go(func() error {
			err := f.reader.LoadValues(loadContext, changes[index:index+1], true)
			size.Add(int64(getMemorySize(&changes[index])))
			return err
		})
	}
	return cmp.Or(loads.Wait(), ctx.Err())
}

// computeFrontier returns f.delivered after batch, which is not empty. rest and f.buffered follow it in delivery order.
func (f *follower) computeFrontier(batch, rest []tree.Entry) frontier {
	timestamp := batch[len(batch)-1].Timestamp
	var pendingKeys []string
	// The changes that may span batches ascend from batch on, so only the first of them bounds a range of batch.
	spanningCount := sort.Search(len(rest), func(index int) bool { return rest[index].Timestamp != timestamp || !f.maySpanBatches(&rest[index]) })
	for _, changes := range [][]tree.Entry{rest[:min(spanningCount, 1)], rest[spanningCount:], f.buffered} {
		for index := 0; index < len(changes) && changes[index].Timestamp == timestamp; index++ {
			pendingKeys = append(pendingKeys, changes[index].Key)
		}
	}
	slices.Sort(pendingKeys)
	// A range between two of pendingKeys reaches timestamp if it has a change of batch at timestamp.
	reached, lastIndex := f.scanned.clampTimestamps(0, timestamp-1), -1
	for _, change := range batch {
		index, _ := slices.BinarySearch(pendingKeys, change.Key)
		if change.Timestamp != timestamp || index == lastIndex {
			continue
		}
		keys := keyrange.Range{Start: f.scanned[0].keys.Start, End: f.scanned[len(f.scanned)-1].keys.End}
		if index > 0 {
			keys.Start = keyrange.ForKey(pendingKeys[index-1]).End
		}
		if index < len(pendingKeys) {
			keys.End = pendingKeys[index]
		}
		reached, lastIndex = append(reached, f.scanned.selectRange(keys).clampTimestamps(0, timestamp)...), index
	}
	next := slices.Clone(f.delivered)
	for _, p := range reached {
		next = next.raiseRange(p)
	}
	return next
}
