package layout

import (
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
}

// NewFlushSample returns an empty sample.
func NewFlushSample() *FlushSample {
	heads, _ := lru.New[string, []*transaction](maxFlushedHeadCount) // New fails only for a size below 1.
	return &FlushSample{heads}
}

// RecordFlush keeps the transactions in the buffers of h, if that is busy enough to split.
func (c *Conditions) RecordFlush(h *head.Head) {
	if c.getWindowRate(h, c.Settings.SplitWindow) <= c.getCapacity(h).target && len(h.Load.Separators) == 0 {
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
