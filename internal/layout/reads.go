package layout

import (
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

const (
	// ReadSampleCount reads of one instance within ReadSampleWindow are the sample for PlanReadSplit.
	ReadSampleCount  = 32
	ReadSampleWindow = 4 * time.Second
	// maxWriteStall is how long a head counts as being written, since its reads may be what stops its PUTs.
	maxWriteStall = 2 * time.Minute
)

// PlanReadSplit returns the separators for a head without an owner that has more readers than the store serves. keys
// has completed reads in their order. The fleet's read rate is unknown, so no gain outweighs a divided
// transaction: the part of h that is being written stays whole.
func (c *Conditions) PlanReadSplit(h *head.Head, keys []string) []string {
	written, isWritten := c.findWrittenRange(h)
	isProtected := func(key string) bool { return isWritten && written.ContainsKey(key) }
	var reads []Operation
	for _, key := range keys {
		if h.Keys.ContainsKey(key) && !isProtected(key) {
			reads = append(reads, Operation{Keys: []string{key}, Rate: 1})
		}
	}
	if c.HasOwners || 2*len(reads) < len(keys) {
		return nil
	}
	earlier, later, assumed := reads[:len(reads)/2], reads[len(reads)/2:], capacity{target: 1, delayRate: 1}
	candidates := slices.DeleteFunc(findCandidates(earlier, assumed, len(earlier)/2), isProtected)
	return newPlan(workload{operations: later}, assumed, candidates).selectSeparators(0)
}

// findWrittenRange returns a range around the recent writes of h. If no transaction is complete in its buffers, that has all keys.
func (c *Conditions) findWrittenRange(h *head.Head) (written keyrange.Range, found bool) {
	if h.Load.UpdatedAt == 0 || c.getTimeSince(h.Load.UpdatedAt) >= maxWriteStall || len(h.Live)+len(h.LiveRoot)+len(h.Intents) == 0 {
		return written, false
	}
	if len(h.Live) == 0 || len(sampleTransactions(h)) == 0 {
		return h.Keys, true
	}
	written = keyrange.ForKey(h.Live[0].Key).ExtendRange(keyrange.ForKey(h.Live[len(h.Live)-1].Key))
	for index := range h.Statuses {
		written = written.ExtendRange(keyrange.ForKey(h.Statuses[index].PrimaryKey))
	}
	return written, true
}
