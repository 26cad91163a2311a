package turn

import (
	"slices"
	"sort"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// member is a transaction in the queues of its keys. One whose Commit came without a turn has only Request.Transaction.
type member struct {
	Request
	queues   []*keyQueue
	sequence uint64
	// granted is closed when the turn starts. arrived is closed when commit is set, or no Commit is expected any more.
	granted, arrived chan struct{}
	// timer withdraws a member whose announcement or Commit is late.
	timer  *time.Timer
	commit *delivery.Pending
	// announcedAt is zero if the Commit itself has ended the turn.
	announcedAt time.Time
	// versions has what it writes to the keys of queues, in key order. It is nil until its closure has ended.
	versions []Version
	// sources has the members whose versions it has read.
	sources []*member
	// hasFailed means that it is not expected to commit.
	hasFailed bool
	// isYielding means that its turn ends a streak.
	isYielding bool

	// timestamp is predicted for a Commit that applies at dueAt. isPinned means that a closure relies on it.
	timestamp uint64
	dueAt     time.Time
	isPinned  bool
}

func newMember(request Request) *member {
	return &member{Request: request, granted: make(chan struct{}), arrived: make(chan struct{})}
}

func (m *member) addQueue(q *keyQueue) {
	if !slices.Contains(m.queues, q) {
		m.queues = append(m.queues, q)
	}
}

func (m *member) hasHadTurn() bool { return background.IsClosed(m.granted) }

func (m *member) writesIn(q *keyQueue) bool {
	if m.versions == nil {
		return slices.Contains(m.RewrittenKeys, q.keys.Start)
	}
	return len(m.selectVersions(q.keys)) > 0
}

// selectVersions returns those of m.versions that are in keys.
func (m *member) selectVersions(keys keyrange.Range) []Version {
	start := sort.Search(len(m.versions), func(index int) bool { return m.versions[index].Key >= keys.Start })
	end := sort.Search(len(m.versions), func(index int) bool { return !keys.EndsAfter(m.versions[index].Key) })
	return m.versions[start:max(start, end)]
}

func (m *member) isCommitOver() bool {
	return m.commit != nil && (background.IsClosed(m.commit.Done) || background.IsClosed(m.commit.Cancelled))
}

// hasEnded reports whether m has committed, or is not expected to. It updates hasFailed, so callers visit sources first.
func (m *member) hasEnded() bool {
	if m.isCommitOver() {
		m.hasFailed = !background.IsClosed(m.commit.Done) || m.commit.Result.Status.State != head.StateCommitted
		m.sources = nil
		return true
	}
	m.hasFailed = m.hasFailed || slices.ContainsFunc(m.sources, func(source *member) bool { return source.hasFailed })
	return m.hasFailed
}

// findLastMember returns the last member of q that precedes end and is expected to commit, and writes the key if isWriter is set. end may be nil.
func (q *keyQueue) findLastMember(end *member, isWriter bool) (last *member) {
	for _, m := range q.members {
		if m == end {
			break
		}
		if !m.hasEnded() && (!isWriter || m.writesIn(q)) {
			last = m
		}
	}
	return last
}

// findFailedAnnouncer returns a member that is not going to commit and has not noticed that yet, or nil.
func (q *keyQueue) findFailedAnnouncer() *member {
	for _, m := range q.members {
		if m.hasEnded() && !m.announcedAt.IsZero() && !m.isCommitOver() && !background.IsClosed(m.getNextEvent()) {
			return m
		}
	}
	return nil
}

// findMemberBeyondSize returns the last member whose values, with those of the later ones, exceed policy.MaxPendingValueSize, or nil.
func (q *keyQueue) findMemberBeyondSize() *member {
	size := 0
	for _, m := range slices.Backward(q.members) {
		for index := range m.versions {
			size += len(m.versions[index].Value)
		}
		if size > policy.MaxPendingValueSize && !m.hasEnded() {
			return m
		}
	}
	return nil
}

// getNextEvent returns a channel that is closed when the Commit of m arrives or, if it has, gets its outcome.
func (m *member) getNextEvent() chan struct{} {
	if m.commit == nil {
		return m.arrived
	}
	return m.commit.Done
}

func (q *keyQueue) hasWriter() bool { return q.findLastMember(nil, true) != nil }

func (t *Table) appendMemberLocked(m *member) {
	t.lastSequence++
	m.sequence, t.members[m.Transaction] = t.lastSequence, m
	for _, q := range m.queues {
		t.removeEndedMembersLocked(q)
		q.members = append(q.members, m)
	}
}

// removeEndedMembersLocked keeps a failed member whose Commit is still queued, so that it overtakes no other in its PUT.
func (t *Table) removeEndedMembersLocked(q *keyQueue) {
	q.members = slices.DeleteFunc(q.members, func(m *member) bool {
		isRemoved := m.hasEnded() && (m.commit == nil || m.isCommitOver()) && q.running != m
		if isRemoved {
			t.forgetMemberLocked(m)
		}
		return isRemoved
	})
}

func (t *Table) forgetMemberLocked(m *member) {
	if t.members[m.Transaction] == m {
		delete(t.members, m.Transaction)
	}
}
