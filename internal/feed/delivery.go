package feed

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

const (
	// externalValueSize is the assumed size of a value that has not been loaded.
	externalValueSize = 64 << 10
	// entryOverhead is the memory of a tree.Entry without its strings.
	entryOverhead = 72
)

func getMemorySize(change *tree.Entry) int {
	return len(change.Key) + len(change.Value) + entryOverhead
}

// estimateLoadedSize is getMemorySize once the value is loaded.
func estimateLoadedSize(change *tree.Entry) int {
	if change.Flags&tree.FlagExternal != 0 {
		return externalValueSize
	}
	return getMemorySize(change)
}

func sortChanges(changes []tree.Entry) {
	slices.SortFunc(changes, func(first, second tree.Entry) int {
		if first.Timestamp != second.Timestamp {
			return cmp.Compare(first.Timestamp, second.Timestamp)
		}
		return cmp.Or(bytes.Compare(first.Transaction[:], second.Transaction[:]), strings.Compare(first.Key, second.Key))
	})
}

// acceptChunk adds a worker's result, without what is above the ceiling, and keeps the memory and the cursor bounded.
func (f *follower) acceptChunk(ctx context.Context, c chunk) error {
	ceiling := c.worker.ceiling
	for _, p := range c.progress {
		f.scanned = f.scanned.raiseRange(position{p.keys, min(p.timestamp, ceiling)})
	}
	f.bufferChanges(c.changes, ceiling)
	f.planner.recordChanges(c.changes, ceiling, f.getBatchSize())
	if f.addGaps(c.gaps...); len(c.changes) > 0 {
		f.bufferedReads = append(f.bufferedReads, bufferedRead{c.readAt, f.newest})
	}
	// A cursor lists about as many keys as a directory page at most. A checkpoint joins its positions.
	if len(f.scanned) > f.reader.Settings.DirectoryPageSize && f.required.GetValue() < f.ceiling.Load() && f.scanned.getMinTimestamp() < f.scanned.getMaxTimestamp() {
		f.requireCeiling(min(f.scanned.getMaxTimestamp(), f.ceiling.Load()))
	}
	switch {
	case !f.options.IsOrdered && f.bufferedSize >= f.getBatchSize():
		return f.deliverChanges(ctx, false)
	case f.options.IsOrdered && f.bufferedSize > max(f.getBufferSize(), f.retainedSize+f.getBatchSize()):
		return f.dropLaterChanges(ctx)
	}
	return nil
}

func (f *follower) bufferChanges(changes []tree.Entry, ceiling uint64) {
	getSize := estimateLoadedSize
	if f.options.IsOrdered {
		getSize = getMemorySize
	}
	for _, change := range changes {
		if change.Timestamp <= ceiling {
			f.buffered, f.bufferedSize, f.newest = append(f.buffered, change), f.bufferedSize+getSize(&change), max(f.newest, change.Timestamp)
		}
	}
}

// takeChanges removes the buffered changes, and returns them in delivery order.
func (f *follower) takeChanges() []tree.Entry {
	changes := f.buffered
	f.buffered, f.bufferedSize, f.retainedSize = nil, 0, 0
	f.sortForDelivery(changes)
	return changes
}

// requireCeiling makes ceiling the next checkpoint.
func (f *follower) requireCeiling(ceiling uint64) {
	f.ceiling.Store(ceiling)
	f.required.RaiseValue(ceiling)
	for _, s := range f.segments {
		if s.worker != nil {
			s.worker.ceiling = min(s.worker.ceiling, ceiling)
		}
	}
}

// dropLaterChanges drops the later half of the buffered bytes, which a later round reads again. It retains the changes
// of the next timestamp, and delivers those that belong to a large transaction, such as a range deletion.
func (f *follower) dropLaterChanges(ctx context.Context) error {
	if err := f.deliverChanges(ctx, true); err != nil || len(f.buffered) == 0 {
		return err
	}
	changes, checkpoint := f.takeChanges(), f.scanned.getMinTimestamp()
	ceiling := max(findMedianTimestamp(changes)-1, checkpoint+1)
	f.requireCeiling(ceiling)
	f.bufferChanges(changes, ceiling)
	f.planner.recordChanges(changes, ceiling, f.getBatchSize())
	f.planner.span, f.scanned = ceiling-checkpoint, f.scanned.clampTimestamps(0, ceiling)
	for _, p := range f.delivered {
		f.scanned = f.scanned.raiseRange(p)
	}
	var err error
	if ceiling == checkpoint+1 {
		err = f.deliverLargeTransactions(ctx)
	}
	f.retainedSize = f.bufferedSize
	return err
}

// findMedianTimestamp returns the timestamp of the middle byte of changes, which are sorted and not empty.
func findMedianTimestamp(changes []tree.Entry) uint64 {
	totalSize := 0
	for index := range changes {
		totalSize += getMemorySize(&changes[index])
	}
	count := 0
	for size := 0; size <= totalSize/2; count++ {
		size += getMemorySize(&changes[count])
	}
	return changes[count-1].Timestamp
}

// deliverLargeTransactions delivers the buffered parts of large transactions. All buffered changes have the timestamp after the checkpoint.
func (f *follower) deliverLargeTransactions(ctx context.Context) error {
	sizes := map[commitID]int{}
	for index := range f.buffered {
		change := &f.buffered[index]
		id := getCommitID(change)
		if sizes[id] += getMemorySize(change); sizes[id] > f.getLargeTransactionSize() {
			f.largeCommits[id] = true
		}
	}
	retainedSize := 0
	for id, size := range sizes {
		if !f.largeCommits[id] {
			retainedSize += size
		}
	}
	if retainedSize > f.getLargeTimestampSize() {
		if _, err := f.markLargeTimestamp(ctx, f.buffered[0].Timestamp, f.buffered); err != nil {
			return err
		}
	}
	changes := f.takeChanges()
	count := sort.Search(len(changes), func(index int) bool { return !f.maySpanBatches(&changes[index]) })
	if f.bufferChanges(changes[count:], head.MaxTimestamp); count == 0 {
		return nil
	}
	return f.deliverBatches(ctx, changes[:count], f.computeFrontier(changes[:count], nil))
}

// deliverChanges delivers the buffered changes or, if isOrdered is set, those up to the checkpoint.
func (f *follower) deliverChanges(ctx context.Context, isOrdered bool) error {
	previous, checkpoint := f.delivered.getMinTimestamp(), f.scanned.getMinTimestamp()
	next := f.scanned
	if isOrdered {
		next = f.delivered.clampTimestamps(checkpoint, head.MaxTimestamp)
	}
	// A consumer that stores its cursor beside the feed's keys moves the frontier. That alone causes no batch.
	isAwaited := checkpoint > previous && (previous < max(f.newest, f.getRequiredTimestamp()) || checkpoint >= f.options.Until)
	isDue := time.Since(f.deliveredAt) >= cmp.Or(f.options.CheckpointInterval, policy.FeedRefreshInterval) || f.completesRefresh(next)
	if len(f.buffered)+len(f.gaps) == 0 && !isAwaited && !isDue || slices.Equal(next, f.delivered) {
		return nil
	}
	changes := f.takeChanges()
	if isOrdered {
		count := sort.Search(len(changes), func(index int) bool { return changes[index].Timestamp > checkpoint })
		f.bufferChanges(changes[count:], head.MaxTimestamp)
		changes = changes[:count]
	}
	return f.deliverBatches(ctx, changes, slices.Clone(next))
}

// deliverBatch passes changes, which lead to f.delivered, to the consumer.
func (f *follower) deliverBatch(ctx context.Context, changes []tree.Entry) error {
	sortChanges(changes)
	f.recordBatchLag(changes)
	if err := f.reader.LoadValues(ctx, changes, f.options.AcceptsRemovals); err != nil {
		return err
	}
	if dir := f.reader.Partitions.Directory; dir.Format.HasFormat(codec.Format4) {
		_, _ = dir.LoadCursorKey(ctx) // The instance may be from before the upgrade. After an error, the next batch repeats it.
	}
	batch := Batch{changes, slices.Clone(f.gaps), f.delivered.getMinTimestamp(), encodeCursor(f.reader.Partitions.Directory, f.id, f.delivered)}
	f.gaps = slices.DeleteFunc(f.gaps, func(gap Gap) bool { return f.delivered.selectRange(gap.Keys).getMinTimestamp() >= gap.Timestamp })
	f.deliveredAt = time.Now()
	if !f.yield(batch) {
		return errStopped
	}
	f.renewProtection()
	return nil
}
