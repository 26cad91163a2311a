package layout

import (
	"slices"
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/nuvola-fleet/ledger/internal/format/head"
)

// maxFlushedHeadCount bounds the heads in a FlushSample.
const maxFlushedHeadCount = 16

// FlushSample has the latest transactions that an instance has flushed from busy heads, by start key. The
// buffers of a head can be too small a sample. It is safe for concurrent use.
type FlushSample struct {
	heads *lru.Cache[string, []*transaction]
	// fullAt has the last wall time at which a coarse head had no space for a large request.
	fullAt *lru.Cache[string, uint64]
}

// NewFlushSample returns an empty sample.
func NewFlushSample() *FlushSample {
	heads, _ := lru.New[string, []*transaction](maxFlushedHeadCount) // New fails only for a size below 1.
	fullAt, _ := lru.New[string, uint64](maxFlushedHeadCount)
	return &FlushSample{heads, fullAt}
}

// RecordRevision notes whether h is full. AdvanceWindow cannot see that, because it runs after a flush.
func (c *Conditions) RecordRevision(h *head.Head) {
	if h.Load.IsCoarse && head.GetEntriesSize(h.Live)+head.GetEntriesSize(h.History) > c.Settings.MaxHeadSize {
		c.Flushed.fullAt.Add(strings.Clone(h.Keys.Start), c.WallTime)
	}
}

// refusesLargeWrites reports whether h takes large requests, and has lately had no space for them. Its
// flush time then caps its measured demand, perhaps below the threshold of a split.
func (c *Conditions) refusesLargeWrites(h *head.Head) bool {
	fullAt, found := c.Flushed.fullAt.Peek(h.Keys.Start)
	return found && c.getTimeSince(fullAt) <= 3*c.Settings.LayoutWindow/16 && slices.ContainsFunc(c.listTransactions(h), (*transaction).isLarge)
}

// RecordFlush keeps the transactions in the buffers of h, if that is busy enough to split.
func (c *Conditions) RecordFlush(h *head.Head) {
	if c.getWindowRate(h, c.Settings.SplitWindow) <= c.getCapacity(h).target && len(h.Load.Separators) == 0 && !c.refusesLargeWrites(h) {
		return
	}
	buffered := sampleTransactions(h)
	for _, sampled := range buffered {
		for index, key := range sampled.Keys {
			sampled.Keys[index] = strings.Clone(key) // It would retain the payload of h.
		}
	}
	c.Flushed.heads.Add(strings.Clone(h.Keys.Start), c.addFlushedTransactions(h, buffered))
}

// listTransactions returns the sample of h, newest first.
func (c *Conditions) listTransactions(h *head.Head) []*transaction {
	return c.addFlushedTransactions(h, sampleTransactions(h))
}

// addFlushedTransactions returns the newest of buffered and of the recent transactions that this instance has flushed from h.
func (c *Conditions) addFlushedTransactions(h *head.Head, buffered []*transaction) []*transaction {
	flushed, _ := c.Flushed.heads.Peek(h.Keys.Start)
	for _, sampled := range flushed {
		if h.Keys.ContainsKey(sampled.Keys[len(sampled.Keys)-1]) && sampled.timestamp+uint64(maxCallAge.Microseconds()) >= h.MaxCommitTimestamp {
			buffered = append(buffered, sampled)
		}
	}
	return selectNewest(buffered)
}
