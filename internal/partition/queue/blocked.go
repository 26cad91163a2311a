package queue

import (
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// keepBlockedCommit reports whether p waits in the owner's queue for the Resolve of blocker. It then shares a
// PUT with that. Its sender would instead poll the blocker's status, and the next Prewrite would take the key first.
func (q *Queue) keepBlockedCommit(p *delivery.Pending, blocker *head.Owner) bool {
	deadline := p.EnqueuedAt.Add(q.table.store.GetDelay(policy.BlockedCommitTimeout))
	if !p.IsForwarded || p.Request.Kind != head.KindCommit || blocker.IsWide() || !time.Now().Before(deadline) {
		return false
	}
	if last := q.blockedUntil.Load(); last == nil || last.Before(deadline) {
		q.blockedUntil.Store(&deadline)
		q.table.EnqueueRequests(q.Start, nil) // The Resolve may have been deferred already.
	}
	return true
}

// IsWaitingForResolve reports whether a Commit to the head at start may be waiting for a Resolve.
func (t *Table) IsWaitingForResolve(start string) (isWaiting bool) {
	t.updateState(start, func(s *state) {
		if s.queue != nil {
			deadline := s.queue.blockedUntil.Load()
			isWaiting = deadline != nil && time.Now().Before(*deadline)
		}
	})
	return isWaiting
}
