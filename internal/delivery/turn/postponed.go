package turn

import (
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// The result of an add or a merge is not predicted, because its Commit may fail. The closure after one therefore waits for a PUT.
// While closures are waiting for a key, the table postpones such Commits, and then admits them together. They so cost the closures one wait, and not one each.

// shouldPostponeLocked reports whether p adds to or merges into a key that has waiters, without having read that key.
func (t *Table) shouldPostponeLocked(p *delivery.Pending) bool {
	return slices.ContainsFunc(p.Request.Writes, func(write head.Write) bool {
		return (write.Operation == head.OperationAdd || write.Operation == head.OperationMerge) &&
			slices.ContainsFunc(t.listQueuesLocked(write.Key), func(q *keyQueue) bool { return len(q.waiters) > 0 }) &&
			!slices.ContainsFunc(p.Request.Reads, func(read head.Read) bool { return read.Keys.ContainsKey(write.Key) })
	})
}

// removePostponedLocked returns requests without the postponed Commits. It admits all of them once one is due.
func (t *Table) removePostponedLocked(now time.Time, view *delivery.View, requests []*delivery.Pending) []*delivery.Pending {
	isPostponed := func(p *delivery.Pending) bool { return p.IsPostponed }
	isDue := slices.ContainsFunc(requests, func(p *delivery.Pending) bool {
		return p.IsPostponed && (!t.shouldPostponeLocked(p) || now.Sub(p.EnqueuedAt) >= t.getDelay(policy.MaxAddDelay) ||
			!p.Deadline.IsZero() && p.Deadline.Sub(now) < 2*t.getDelay(policy.MaxAddDelay))
	})
	if !isDue {
		return slices.DeleteFunc(requests, isPostponed)
	}
	for _, p := range requests {
		if p.IsPostponed {
			if p.IsPostponed = false; t.members[p.Request.Owner.ID] == nil { // Another copy may be a member already.
				t.admitCommitLocked(p, view)
			}
		}
	}
	return requests
}
