package turn

import (
	"cmp"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// OrderRequests returns the requests for the next PUT. It delays a member's Commit until those before it have arrived.
// The members' Commits come first, so that no other request raises the clock above their timestamps.
func (t *Table) OrderRequests(now time.Time, view *delivery.View, requests []*delivery.Pending) []*delivery.Pending {
	if !t.hasQueues.Load() {
		return requests
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	requests = t.removePostponedLocked(now, view, requests)
	var commits, resolves, others []*delivery.Pending
	var maxOtherTimestamp uint64
	for _, p := range requests {
		switch request := p.Request; {
		case request.Kind == head.KindCommit && t.members[request.Owner.ID] != nil:
			commits = append(commits, p)
		case request.Kind == head.KindResolve && t.blocksMembersLocked(view.FindIntent(request.Status.ID)):
			resolves = append(resolves, p)
		default:
			others = append(others, p)
			if request.Kind != head.KindHold && request.Kind != head.KindAbort { // Their times come from another clock.
				maxOtherTimestamp = max(maxOtherTimestamp, request.Timestamp, request.MinTimestamp, request.Status.Timestamp)
			}
		}
	}
	if len(commits) == len(requests) && t.expectsSuccessorLocked(now, commits) {
		return nil
	}
	commits, clock := t.selectDueCommitsLocked(now, commits, view.Clock, maxOtherTimestamp)
	t.clockBounds[view.Keys.Start] = max(clock, maxOtherTimestamp) + uint64(len(others))
	return slices.Concat(resolves, commits, others)
}

// expectsSuccessorLocked reports whether commits, which have just arrived from this instance, wait for the closure that has the turn after
// them. Without an owner each PUT is a race with other instances, and its winner commits all that it carries.
func (t *Table) expectsSuccessorLocked(now time.Time, commits []*delivery.Pending) bool {
	hasSuccessor := false
	for _, p := range commits {
		m := t.members[p.Request.Owner.ID]
		if p.IsForwarded || p.WasSent || m.hasEnded() || now.Sub(p.EnqueuedAt) >= t.getDelay(policy.TurnRecheckInterval) {
			return false
		}
		hasSuccessor = hasSuccessor || slices.ContainsFunc(m.queues, func(q *keyQueue) bool { return q.running != nil && q.running.sequence > m.sequence })
	}
	return hasSuccessor
}

// blocksMembersLocked reports whether an intent, which may be nil, has locks or writes a key that has a queue.
func (t *Table) blocksMembersLocked(in *head.Intent) bool {
	return in != nil && (len(in.Locks) > 0 || slices.ContainsFunc(in.Writes, func(write head.TentativeWrite) bool { return t.hasQueueLocked(write.Key) }))
}

// selectDueCommitsLocked returns those of commits that may apply now, in order, and the clock after them. A pinned
// timestamp waits until the wall clock or another request reaches it, since all later commits of the head would wait for it.
func (t *Table) selectDueCommitsLocked(now time.Time, commits []*delivery.Pending, clock, maxOtherTimestamp uint64) (due []*delivery.Pending, _ uint64) {
	slices.SortStableFunc(commits, func(first, second *delivery.Pending) int {
		return cmp.Compare(t.members[first.Request.Owner.ID].sequence, t.members[second.Request.Owner.ID].sequence)
	})
	isSelected, cursors := map[*member]bool{}, map[*keyQueue]int{}
	// A Commit's attempt may have intents that block an earlier member's prewrites. So one that is going
	// to fail waits for nobody, and none waits for a member that is known to conflict in other heads.
	isPassed := func(m *member) bool { return m.hasEnded() || isSelected[m] || m.OutlastsCommit && m.commit == nil }
	hasPredecessor := func(m *member) bool {
		return slices.ContainsFunc(m.queues, func(q *keyQueue) bool {
			for cursors[q] < len(q.members) && isPassed(q.members[cursors[q]]) {
				cursors[q]++
			}
			return cursors[q] < len(q.members) && q.members[cursors[q]].sequence < m.sequence
		})
	}
	for _, p := range commits {
		m := t.members[p.Request.Owner.ID]
		isEarly := !m.hasEnded() && (hasPredecessor(m) || now.Before(m.dueAt) && m.timestamp > maxOtherTimestamp)
		if isEarly && now.Sub(p.EnqueuedAt) < t.getDelay(2*policy.MaxExclusiveDuration) {
			p.HasWaitedForKeys = true
			continue
		}
		if !m.hasEnded() && m.commit != nil {
			clock = m.applyTimestamp(p, clock)
		}
		isSelected[m], due = true, append(due, p)
	}
	return due, clock
}

// applyTimestamp makes the Commit p ask for the timestamp of m, and returns the clock after it.
func (m *member) applyTimestamp(p *delivery.Pending, clock uint64) uint64 {
	commit := *p.Request
	if m.isPinned && m.timestamp <= commit.MaxTimestamp {
		// Timestamp never rises, because heads take it for a reading of a wall clock.
		commit.Timestamp, commit.MinTimestamp = min(commit.Timestamp, m.timestamp), max(commit.MinTimestamp, m.timestamp)
	}
	timestamp := max(min(commit.Timestamp, commit.MaxTimestamp), commit.MinTimestamp, clock+1)
	p.Request, m.timestamp, m.isPinned = &commit, timestamp, true
	return timestamp
}
