package turn

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// Announcement ends a turn before the attempt's prewrites.
type Announcement struct {
	// Commit has the Owner.ID, the Timestamp and the writes to the turn's keys of the Commit that follows.
	Commit *head.Request
	// Delay is the time after which that Commit has probably arrived. The queue waits for twice as long. It is 0 if the Commit follows at once.
	Delay time.Duration
}

// AnnounceWrites passes the turn on. It returns false if the transaction has lost its turn, or has read a version that has failed.
func (t *Table) AnnounceWrites(announcement Announcement, view *delivery.View) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	m := t.members[announcement.Commit.Owner.ID]
	if m == nil || m.hasEnded() {
		return false
	}
	if m.versions == nil {
		delay := announcement.Delay
		for index := 0; index < len(m.queues) && delay > 0; index++ {
			delay = max(delay, t.getRecentDelayLocked(m.queues[index])*5/4)
		}
		m.announcedAt, delay = time.Now(), min(delay, t.getDelay(policy.MaxExclusiveDuration))
		t.setVersionsLocked(m, announcement.Commit)
		t.predictTimestampLocked(m, announcement.Commit, view, delay)
		t.passTurnLocked(m)
		t.setTimeoutLocked(m, max(2*delay, t.getDelay(policy.PrewriteDuration)))
	}
	return true
}

// getRecentDelayLocked returns q.maxDelay, which halves in each policy.ContentionMemory.
func (t *Table) getRecentDelayLocked(q *keyQueue) time.Duration {
	return time.Duration(float64(q.maxDelay) * math.Exp2(-float64(time.Since(q.delayedAt))/float64(t.getDelay(policy.ContentionMemory))))
}

func (t *Table) recordDelayLocked(m *member) {
	for _, q := range m.queues {
		if delay := time.Since(m.announcedAt); !m.announcedAt.IsZero() && delay > t.getRecentDelayLocked(q) {
			q.maxDelay, q.delayedAt = delay, time.Now()
		}
	}
}

// NoticeRequest must see each request as it joins the queue of its head. A Commit ends
// the turn of its transaction. view is a complete view of the head, or nil.
func (t *Table) NoticeRequest(p *delivery.Pending, view *delivery.View) {
	commit := p.Request
	if commit.Kind != head.KindCommit || !t.hasQueues.Load() {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	m := t.members[commit.Owner.ID]
	if len(t.queues) == 0 || m != nil && m.commit != nil && !m.isCommitOver() {
		return
	}
	if m == nil && t.shouldPostponeLocked(p) {
		p.IsPostponed, p.HasWaitedForKeys = true, true
		return
	}
	t.admitCommitLocked(p, view)
}

func (t *Table) admitCommitLocked(p *delivery.Pending, view *delivery.View) {
	commit := p.Request
	m := t.members[commit.Owner.ID]
	if m == nil || background.IsClosed(m.arrived) {
		if m = t.addMemberWithoutTurnLocked(commit, view); m == nil {
			return
		}
	}
	t.recordDelayLocked(m)
	m.commit, p.HasTurn = p, m.hasHadTurn()
	close(m.arrived)
	if t.setVersionsLocked(m, commit); !m.isPinned {
		t.predictTimestampLocked(m, commit, view, 0)
	}
	if !m.OutlastsCommit {
		t.passTurnLocked(m)
	}
}

// addMemberWithoutTurnLocked puts commit last in the queues of the keys that it writes. It returns nil if there are none.
func (t *Table) addMemberWithoutTurnLocked(commit *head.Request, view *delivery.View) *member {
	if !slices.ContainsFunc(commit.Writes, func(write head.Write) bool { return t.hasQueueLocked(write.Key) }) {
		return nil
	}
	m := newMember(Request{Transaction: commit.Owner.ID})
	for _, write := range commit.Writes {
		for _, q := range t.listQueuesLocked(write.Key) {
			m.addQueue(q)
		}
	}
	for _, q := range m.queues {
		index := slices.IndexFunc(commit.Reads, func(read head.Read) bool { return read.Keys.ContainsKey(q.keys.Start) })
		if index < 0 {
			continue
		}
		if read, source := commit.Reads[index], q.findLastMember(nil, true); source != nil {
			m.sources = append(m.sources, source)
			m.hasFailed = m.hasFailed || !source.isReadBy(commit, q.keys)
		} else if view != nil {
			stored, found := view.FindBufferedVersion(q.keys.Start)
			m.hasFailed = m.hasFailed || found && stored.Revision > read.Revision && !read.NamesVersion(&stored) && !slices.Contains(read.Observed, stored.Transaction)
		}
	}
	t.appendMemberLocked(m)
	return m
}

// isReadBy reports whether commit has chained reads of the versions of m in keys.
func (m *member) isReadBy(commit *head.Request, keys keyrange.Range) bool {
	return m.versions != nil && !slices.ContainsFunc(m.selectVersions(keys), func(version Version) bool {
		version.Timestamp = m.timestamp
		return !slices.ContainsFunc(commit.Reads, func(read head.Read) bool { return read.Keys.Start == version.Key && read.NamesVersion(&version.Entry) })
	})
}

// setVersionsLocked predicts only a put or a deletion. The result of any other write depends on the
// version that it replaces, so only a closure that has read that version can announce it.
func (t *Table) setVersionsLocked(m *member, commit *head.Request) {
	versions := []Version{}
	for index := range commit.Writes {
		write := &commit.Writes[index]
		if !t.hasQueueLocked(write.Key) || write.Operation == head.OperationAppend || write.Operation == head.OperationCheckLegacy {
			continue
		}
		version := Version{Entry: tree.Entry{Key: write.Key, Transaction: m.Transaction}, IsPredicted: true}
		if version.IsUnknown = write.IsExternal || write.Operation != head.OperationPut && write.Operation != head.OperationDelete; !version.IsUnknown {
			value, _ := head.EvaluateWrite(write, head.AbsentValue, nil)
			version.Value, version.Flags = value.Bytes, value.Flags
		} else if announced := m.selectVersions(keyrange.ForKey(write.Key)); len(announced) > 0 {
			version = announced[0]
		}
		if last := len(versions) - 1; last >= 0 && versions[last].Key == write.Key {
			versions = versions[:last]
		}
		versions = append(versions, version)
	}
	slices.SortStableFunc(versions, compareKeys)
	m.versions = versions
}

// predictTimestampLocked chooses a timestamp above those of the earlier members, and of the other Commits that apply within delay.
func (t *Table) predictTimestampLocked(m *member, commit *head.Request, view *delivery.View, delay time.Duration) {
	m.dueAt = time.Now().Add(delay)
	m.timestamp = max(max(t.getWallMicros(), commit.Timestamp)+uint64(delay.Microseconds()), commit.MinTimestamp)
	if view != nil {
		m.timestamp = max(m.timestamp, view.Clock+1, t.clockBounds[view.Keys.Start]+1)
	}
	for _, q := range m.queues {
		if previous := q.findLastMember(m, false); previous != nil {
			m.timestamp = max(m.timestamp, previous.timestamp+1)
		}
	}
}

// predictVersions returns the versions that the members before m, which has the turn, are going to commit.
// If it has to wait for the outcome of one, it returns a channel that is closed when that member has advanced.
func (t *Table) predictVersions(m *member) (versions []Version, awaited chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var sources []*member
	for _, q := range m.queues {
		if failed := q.findFailedAnnouncer(); failed != nil && t.getRecentDelayLocked(q) > t.getDelay(policy.PrewriteDuration) {
			return nil, failed.getNextEvent() // Prewrites are late, so its intents probably block those of the closures that replace it.
		}
		source := q.findLastMember(m, true)
		if source == nil {
			q.streak.recordFirstTurn(m)
			continue
		}
		if m.isYielding = m.isYielding || m.YieldDelay > 0 && q.streak.checkIsOver(m); m.ReadsStored || m.isYielding {
			return nil, source.getNextEvent()
		}
		writers := q.listWriters(source)
		if unpredictable := q.findUnpredictableWriter(writers); unpredictable != nil {
			return nil, unpredictable.getNextEvent()
		}
		if excess := q.findMemberBeyondSize(); excess != nil {
			return nil, excess.getNextEvent()
		}
		if m.NeedsTimestamps {
			q.pinTimestamps(source)
		}
		hasReadEarlier := false
		for _, writer := range slices.Backward(writers) {
			for _, version := range writer.selectVersions(q.keys) {
				if m.NeedsTimestamps {
					version.Timestamp = writer.timestamp
				}
				versions = append(versions, version)
			}
			if !hasReadEarlier { // A writer that has had its turn fails with those before it.
				sources, hasReadEarlier = append(sources, writer), writer.hasHadTurn()
			}
		}
	}
	m.sources = sources
	slices.SortStableFunc(versions, compareKeys) // The last writer of a key comes first.
	return slices.CompactFunc(versions, func(first, second Version) bool { return first.Key == second.Key }), nil
}

func compareKeys(first, second Version) int { return strings.Compare(first.Key, second.Key) }

// pinTimestamps fixes the timestamps of last and of the members before it, in ascending order.
func (q *keyQueue) pinTimestamps(last *member) {
	var previous uint64
	for _, m := range q.members[:slices.Index(q.members, last)+1] {
		if m.hasEnded() {
			continue
		}
		if !m.isPinned {
			m.isPinned, m.timestamp = true, max(m.timestamp, previous+1)
		}
		previous = m.timestamp
	}
}
