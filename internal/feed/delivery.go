package feed

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

const (
	// A batch has about CacheSize/batchCacheRatio bytes. An ordered feed buffers up to CacheSize/bufferedCacheRatio.
	batchCacheRatio    = 12
	bufferedCacheRatio = 3
	// externalValueSize is the assumed size of a value that has not been loaded.
	externalValueSize = 64 << 10
	// entryOverhead is the memory of a tree.Entry without its strings.
	entryOverhead = 72
	// minSpan is the lowest span, in microseconds, after a round that has reached its ceiling.
	minSpan = 100_000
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

func (f *follower) getBatchSize() int { return max(f.reader.Settings.CacheSize/batchCacheRatio, 1) }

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
	case f.options.IsOrdered && f.bufferedSize > f.reader.Settings.CacheSize/bufferedCacheRatio:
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

// takeChanges removes the buffered changes, and returns them in order.
func (f *follower) takeChanges() []tree.Entry {
	changes := f.buffered
	f.buffered, f.bufferedSize = nil, 0
	sortChanges(changes)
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

// dropLaterChanges drops the later half of the buffered changes, which a later round reads again. If the
// changes of the next timestamp alone are too many, as those of a range deletion can be, it delivers them.
func (f *follower) dropLaterChanges(ctx context.Context) error {
	if err := f.deliverChanges(ctx, true); err != nil || len(f.buffered) == 0 {
		return err
	}
	changes, checkpoint := f.takeChanges(), f.scanned.getMinTimestamp()
	ceiling := max(changes[len(changes)/2].Timestamp-1, checkpoint+1)
	f.requireCeiling(ceiling)
	f.bufferChanges(changes, ceiling)
	f.span, f.scanned = ceiling-checkpoint, f.scanned.clampTimestamps(0, ceiling)
	for _, p := range f.delivered {
		f.scanned = f.scanned.raiseRange(p)
	}
	if changes[len(changes)/2].Timestamp > ceiling {
		return nil
	}
	return f.deliverChanges(ctx, false)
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
	isDue := time.Since(f.deliveredAt) >= cmp.Or(f.options.CheckpointInterval, policy.FeedRefreshInterval)
	if len(f.buffered)+len(f.gaps) == 0 && !isAwaited && !isDue || slices.Equal(next, f.delivered) {
		return nil
	}
	changes := f.takeChanges()
	if isOrdered {
		count := sort.Search(len(changes), func(index int) bool { return changes[index].Timestamp > checkpoint })
		f.bufferChanges(changes[count:], head.MaxTimestamp)
		changes = changes[:count]
		for count := f.countBatchChanges(changes); count < len(changes); count = f.countBatchChanges(changes) {
			f.delivered = f.delivered.clampTimestamps(changes[count-1].Timestamp, head.MaxTimestamp)
			if err := f.deliverBatch(ctx, slices.Clone(changes[:count])); err != nil {
				return err
			}
			changes = changes[count:]
		}
	}
	f.delivered = slices.Clone(next)
	err := f.deliverBatch(ctx, changes)
	f.bufferedReads = slices.DeleteFunc(f.bufferedReads, func(read bufferedRead) bool { return len(f.buffered) == 0 || read.maxTimestamp <= checkpoint })
	return err
}

// countBatchChanges returns how many of the sorted changes fill a batch that ends with the last one of a timestamp.
func (f *follower) countBatchChanges(changes []tree.Entry) (count int) {
	for size := 0; count < len(changes) && (size < f.getBatchSize() || changes[count].Timestamp == changes[count-1].Timestamp); count++ {
		size += estimateLoadedSize(&changes[count])
	}
	return count
}

// deliverBatch passes changes, which lead to f.delivered, to the consumer.
func (f *follower) deliverBatch(ctx context.Context, changes []tree.Entry) error {
	changes, err := f.dropErasedChanges(ctx, changes)
	if err != nil {
		return err
	}
	if err := f.reader.LoadValues(ctx, changes, f.options.AcceptsRemovals); err != nil {
		return err
	}
	batch := Batch{changes, slices.Clone(f.gaps), f.delivered.getMinTimestamp(), encodeCursor(f.id, f.delivered)}
	f.gaps = slices.DeleteFunc(f.gaps, func(gap Gap) bool { return f.delivered.selectRange(gap.Keys).getMinTimestamp() >= gap.Timestamp })
	f.deliveredAt = time.Now()
	if !f.yield(batch) {
		return errStopped
	}
	f.renewProtection()
	return nil
}
