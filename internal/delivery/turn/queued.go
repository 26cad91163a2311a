package turn

import (
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// queuedWrite is the version that a queued Commit or Resolve is expected to add.
type queuedWrite struct {
	entry   tree.Entry
	pending *delivery.Pending
}

// findLastWrite returns the last write that is still expected to commit. It drops those
// that have committed, and each that has failed together with its successors, which have read it.
func (c *chain) findLastWrite() (last queuedWrite, found bool) {
	committedCount := 0
	for index, write := range c.queued {
		p := write.pending
		if isDone := background.IsClosed(p.Done); isDone && (p.Result.Status.State == head.StateCommitted || p.Request.Kind == head.KindResolve) {
			committedCount = index + 1
		} else if isDone || background.IsClosed(p.Cancelled) {
			c.queued = slices.Delete(c.queued, index, len(c.queued))
			break
		}
	}
	if c.queued = slices.Delete(c.queued, 0, committedCount); len(c.queued) == 0 {
		return last, false
	}
	return c.queued[len(c.queued)-1], true
}

// noticeResolve ends the turns of a committed transaction on the keys of its intent in view, and offers the intent's versions to the next holders.
func (t *Table) noticeResolve(p *delivery.Pending, view *delivery.View) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	status := p.Request.Status
	if len(t.chains) == 0 || view == nil || status.State != head.StateCommitted {
		return
	}
	in := view.FindIntent(status.ID)
	if in == nil {
		return
	}
	for _, entry := range in.GetEntries(view.Keys, status.Timestamp) {
		if c := t.chains[entry.Key]; c != nil && c.holder != nil && c.holder.Transaction == status.ID {
			c.queued = []queuedWrite{{entry, p}}
			t.passTurnLocked(entry.Key, c)
		}
	}
}

// addWrites predicts the effect of writes, which are those of p to the chain's key. It
// ignores a Commit that is going to be rejected, because every later closure would be too.
func (c *chain) addWrites(p *delivery.Pending, writes []head.Write, view *delivery.View) {
	last, isQueued := c.findLastWrite()
	key, current, isKnown := writes[0].Key, last.entry, isQueued
	if !isQueued && view != nil {
		current, isKnown = view.FindBufferedVersion(key)
	}
	isStale := func(read head.Read) bool {
		return read.Keys.ContainsKey(key) && !slices.Contains(read.Observed, current.Transaction) && (read.IsChained || isQueued || current.Revision > read.Revision)
	}
	if isKnown && slices.ContainsFunc(p.Request.Reads, isStale) {
		return
	}
	// Validation compares only the transaction, so the value must not depend on the version that it replaces.
	// A merge function is application code, which must not run under the locks of the caller.
	isReplacement := writes[0].Operation == head.OperationPut || writes[0].Operation == head.OperationDelete
	if !isReplacement || slices.ContainsFunc(writes, func(w head.Write) bool { return w.Operation == head.OperationMerge }) {
		c.queued = nil
		return
	}
	value := head.Value{Bytes: current.Value, Flags: current.Flags}
	for index := range writes {
		var rejection head.Rejection
		if value, rejection = head.EvaluateWrite(&writes[index], value, nil); rejection.Reason != head.ReasonNone {
			return
		}
	}
	c.queued = append(c.queued, queuedWrite{tree.Entry{Key: key, Value: value.Bytes, Flags: value.Flags, Transaction: p.Request.Owner.ID}, p})
}
