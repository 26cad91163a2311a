// Package turn is the queue of the transactions that contend for a key. Their closures run one at a time, and each reads
// the version that the transaction before it is going to commit. Their prewrites overlap, and their Commits share PUTs.
//
// Invariants:
//   - No result depends on a turn or a prediction. The head accepts a chained read only if it names the current version.
//   - All keys order their transactions by one sequence, so no two Commits wait for each other.
//   - Every wait has a timeout, after which the late transaction has left the queue.
//   - A predicted timestamp is at or above a reading of the sender's wall clock during the call. The head raises it if it has to.
package turn

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// Request asks for the turn of some keys in one head.
type Request struct {
	// Transaction is that of the Commit that ends the turn.
	Transaction tree.TransactionID
	// Priority orders the waiters, lowest first.
	Priority uint64
	// RewrittenKeys are read and written. ReadKeys are only read, so the turn includes those that others are writing.
	RewrittenKeys, ReadKeys []string
	// Ranges are scanned, and some of their keys are written. The start of each is one of RewrittenKeys.
	Ranges []head.Extent
	// WaitTimeout bounds the wait for the turn, and TurnTimeout the turn.
	WaitTimeout, TurnTimeout time.Duration
	// Backoff delays a turn that has no predicted version to read. It applies without an owner, where instances race for the head.
	Backoff time.Duration
	// YieldDelay is set without an owner. It is the pause after a streak, in which another instance can win the key.
	YieldDelay time.Duration
	// HasLost means that the call has had a conflict, so that others should take turns too.
	HasLost bool
	// NeedsTimestamps means that the closure sees the timestamps of the versions.
	NeedsTimestamps bool
	// ReadsStored delays the turn until the earlier Commits have outcomes.
	ReadsStored bool
	// OutlastsCommit makes the turn last until ReleaseTurn.
	OutlastsCommit bool
}

// GetFirstKey returns a key of the request's head.
func (r *Request) GetFirstKey() string {
	if len(r.RewrittenKeys) > 0 {
		return r.RewrittenKeys[0]
	}
	return r.ReadKeys[0]
}

// Grant is the answer to a Request.
type Grant struct {
	// IsFromOwner means that the turn is among the closures of all members.
	IsFromOwner bool
	// View is a recent view of the head, or nil if the wait has timed out.
	View *delivery.View
	// Versions has what the Commit is expected to find, for the keys that have been written recently.
	Versions []Version
}

// Version is the newest version of a key. A predicted one has a timestamp only for Request.NeedsTimestamps.
type Version struct {
	tree.Entry
	IsPredicted bool
	// IsUnknown means that only Key is set. The closure has to read the key.
	IsUnknown bool
}

// Table has the queues of the keys whose Commits an instance delivers.
type Table struct {
	getWallMicros func() uint64
	getDelay      func(policy.Delay) time.Duration

	// hasQueues mirrors len(queues) > 0, so that uncontended requests take no lock.
	hasQueues atomic.Bool

	mutex  sync.Mutex
	queues map[string]*keyQueue
	// rangeQueues has those of queues that have more than one key.
	rangeQueues  []*keyQueue
	members      map[tree.TransactionID]*member
	lastSequence uint64
	isClosed     bool
	// clockBounds has, by start key, the highest clock that a head can have after its PUT in flight.
	clockBounds map[string]uint64
}

// keyQueue is the state of one key, or of the requested ranges that start at it.
type keyQueue struct {
	keys keyrange.Range
	// waiters have not had their turn, and are in the order of compareMembers.
	waiters []*member
	// running has the turn, or is nil.
	running *member
	// members have had their turn and have no outcome yet. They are in the order of their Commits.
	members     []*member
	contendedAt time.Time
	// waitedAt is when a closure last found another one ahead of it.
	waitedAt time.Time
	// maxDelay is the longest recent time from an announcement to its Commit, which arrived at delayedAt.
	maxDelay  time.Duration
	delayedAt time.Time
	streak    streak
	// removal checks whether the queue is idle.
	removal *time.Timer
}

// NewTable returns an empty Table.
func NewTable(getWallMicros func() uint64, getDelay func(policy.Delay) time.Duration) *Table {
	return &Table{
		getWallMicros: getWallMicros, getDelay: getDelay,
		queues: map[string]*keyQueue{}, members: map[tree.TransactionID]*member{}, clockBounds: map[string]uint64{},
	}
}

// AcquireTurn waits for the turn. loadView returns the last complete view of the head that this instance knows.
func (t *Table) AcquireTurn(ctx context.Context, request Request, loadView func() (*delivery.View, error)) (grant Grant, err error) {
	if len(request.RewrittenKeys) > 1 { // In a turn, its backoff would stop the queues of all those keys, and those that they share waiters with.
		if err := background.SleepFor(ctx, min(request.Backoff, request.WaitTimeout)); err != nil {
			return Grant{}, err
		}
		request.WaitTimeout, request.Backoff = request.WaitTimeout-max(request.Backoff, 0), 0
	}
	m, backoffEnd := t.addWaiter(request), time.Now().Add(request.Backoff)
	defer func() {
		if grant.View == nil {
			t.withdrawMember(m)
		}
	}()
	waitContext, cancel := context.WithTimeout(ctx, request.WaitTimeout)
	defer cancel()
	var versions []Version
	for awaited := m.granted; awaited != nil; versions, awaited = t.predictVersions(m) {
		// A cancelled request has no outcome, so only a further check notices it.
		for isOver := false; !isOver; isOver = background.IsClosed(m.granted) {
			if background.SleepUnless(waitContext, t.getDelay(policy.MaxExclusiveDuration), awaited) != nil {
				return Grant{}, ctx.Err()
			}
		}
	}
	if len(versions) == 0 && t.waitForBackoff(waitContext, m, backoffEnd) != nil {
		return Grant{}, ctx.Err()
	}
	view, err := loadView()
	if err != nil {
		return Grant{}, err
	}
	versions = slices.DeleteFunc(addStoredVersions(versions, view, &request), func(version Version) bool { return !view.Keys.ContainsKey(version.Key) })
	if slices.ContainsFunc(versions, func(version Version) bool { return version.IsUnknown }) {
		request.TurnTimeout += t.getDelay(policy.PrewriteDuration)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.setTimeoutLocked(m, request.TurnTimeout)
	return Grant{View: view, Versions: versions}, nil
}

// waitForBackoff delays the turn of m, which has no predicted version to read.
//
// The backoff after a lost race suits hundreds of racing instances, and so does the wait for older calls. The calls that
// wait behind m do not race, and may be older than m, so they shorten both. A call that is still too young defers again.
func (t *Table) waitForBackoff(ctx context.Context, m *member, backoffEnd time.Time) error {
	startedAt := time.Now()
	backoff, minDelay := backoffEnd.Sub(startedAt), time.Duration(0)
	if m.isYielding {
		minDelay = m.getPauseDuration()
	}
	// The calls that have lost with m queue again within YieldDelay. Waiting that out would leave the winner's pauses to younger calls.
	for undivided := backoff; time.Since(startedAt) < min(backoff, m.YieldDelay); {
		if err := background.SleepFor(ctx, min(t.getDelay(policy.TurnRecheckInterval), backoff-time.Since(startedAt))); err != nil {
			return err
		}
		backoff = undivided / time.Duration(max(t.CountWaiters(&m.Request)/policy.WaitersPerBackoff, 1))
	}
	if delay := time.Until(startedAt.Add(max(backoff, minDelay))); delay > 0 {
		return background.SleepFor(ctx, delay)
	}
	return nil
}

func addStoredVersions(versions []Version, view *delivery.View, request *Request) []Version {
	for _, key := range slices.Concat(request.RewrittenKeys, request.ReadKeys) {
		entry, isBuffered := view.FindBufferedVersion(key)
		switch {
		case slices.ContainsFunc(versions, func(version Version) bool { return version.Key == key }):
		case entry.Flags&tree.FlagExternal != 0 || slices.ContainsFunc(view.Intents, func(in head.Intent) bool { return in.HasWriteIn(keyrange.ForKey(key)) }):
			versions = append(versions, Version{Entry: tree.Entry{Key: key}, IsUnknown: true})
		case isBuffered:
			versions = append(versions, Version{Entry: entry})
		}
	}
	return versions
}

func (t *Table) addWaiter(request Request) *member {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	m := newMember(request)
	for _, key := range request.RewrittenKeys {
		m.addQueue(t.openQueueLocked(key))
	}
	for _, extent := range request.Ranges {
		t.extendQueueLocked(extent.Keys)
	}
	for _, key := range request.ReadKeys {
		if q := t.queues[key]; q != nil && q.hasWriter() || request.HasLost && len(request.RewrittenKeys) == 0 {
			m.addQueue(t.openQueueLocked(key))
		}
	}
	for _, q := range m.queues {
		if m.writesIn(q) && (request.HasLost || q.hasWriter()) {
			q.contendedAt = time.Now()
		}
		if q.running != nil || slices.ContainsFunc(q.members, func(other *member) bool { return other.hasHadTurn() && !other.hasEnded() }) {
			q.waitedAt = time.Now()
		}
		index, _ := slices.BinarySearchFunc(q.waiters, m, compareMembers)
		q.waiters = slices.Insert(q.waiters, index, m)
	}
	t.grantTurnLocked(m)
	return m
}

func compareMembers(first, second *member) int {
	return cmp.Or(cmp.Compare(first.Priority, second.Priority), slices.Compare(first.Transaction[:], second.Transaction[:]))
}

// openQueueLocked returns the queue of key, which exists until it has been idle for policy.ContentionMemory.
func (t *Table) openQueueLocked(key string) *keyQueue {
	if t.queues[key] == nil {
		t.queues[key] = &keyQueue{keys: keyrange.ForKey(key)}
		t.hasQueues.Store(true)
		t.scheduleRemoval(t.queues[key])
	}
	return t.queues[key]
}

func (t *Table) scheduleRemoval(q *keyQueue) {
	if t.isClosed {
		return
	}
	q.removal = time.AfterFunc(t.getDelay(policy.ContentionMemory), func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.removeEndedMembersLocked(q)
		// Commits without a turn do not keep the queue.
		if t.isContendedLocked(q) || q.running != nil || len(q.waiters) > 0 || slices.ContainsFunc(q.members, (*member).hasHadTurn) {
			t.scheduleRemoval(q)
			return
		}
		for _, m := range q.members {
			t.forgetMemberLocked(m)
		}
		t.rangeQueues = slices.DeleteFunc(t.rangeQueues, func(other *keyQueue) bool { return other == q })
		if delete(t.queues, q.keys.Start); len(t.queues) == 0 {
			clear(t.clockBounds)
			t.hasQueues.Store(false)
		}
	})
}

// grantTurnLocked starts the turn of m if it is the first waiter of all its keys, and those are free.
func (t *Table) grantTurnLocked(m *member) {
	if slices.ContainsFunc(m.queues, func(q *keyQueue) bool { return q.running != nil || q.waiters[0] != m }) {
		return
	}
	for _, q := range m.queues {
		q.running, q.waiters = m, slices.Delete(q.waiters, 0, 1)
	}
	t.appendMemberLocked(m)
	close(m.granted)
}

// passTurnLocked ends the wait or the turn of m.
func (t *Table) passTurnLocked(m *member) {
	if m.timer != nil {
		m.timer.Stop()
	}
	if len(m.queues) == 0 {
		t.forgetMemberLocked(m)
	}
	for _, q := range m.queues {
		if q.running == m {
			q.running = nil
		} else if !m.hasHadTurn() {
			q.waiters = slices.DeleteFunc(q.waiters, func(waiter *member) bool { return waiter == m })
		}
	}
	for _, q := range m.queues {
		if len(q.waiters) > 0 {
			t.grantTurnLocked(q.waiters[0])
		}
	}
}

func (t *Table) setTimeoutLocked(m *member, timeout time.Duration) {
	if !t.isClosed {
		m.timer = time.AfterFunc(timeout, func() { t.withdrawMember(m) })
	}
}

// StopTimers follows the end of all calls of the instance. The table starts no timer afterwards.
func (t *Table) StopTimers() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, q := range t.queues {
		if q.removal != nil {
			q.removal.Stop()
		}
	}
	for _, m := range t.members {
		if m.timer != nil {
			m.timer.Stop()
		}
	}
	t.isClosed = true
}

// withdrawMember ends the wait or the turn of m. Unless its Commit has arrived, no other Commit waits for it any more.
func (t *Table) withdrawMember(m *member) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !background.IsClosed(m.arrived) {
		m.hasFailed = true
		close(m.arrived)
	}
	t.passTurnLocked(m)
}

// ReleaseTurn ends the turn of transaction, and withdraws its announcement.
func (t *Table) ReleaseTurn(transaction tree.TransactionID) {
	t.mutex.Lock()
	m := t.members[transaction]
	t.mutex.Unlock()
	if m != nil {
		t.withdrawMember(m)
	}
}

// CountWaiters returns the length of the longest queue among the keys of request.
func (t *Table) CountWaiters(request *Request) (count int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, key := range slices.Concat(request.RewrittenKeys, request.ReadKeys) {
		if q := t.queues[key]; q != nil {
			count = max(count, len(q.waiters))
		}
	}
	return count
}

// HasRecentConflict reports whether a closure has recently lost key, or has followed another writer of it.
func (t *Table) HasRecentConflict(key string) bool {
	if !t.hasQueues.Load() {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.queues[key] != nil && t.isContendedLocked(t.queues[key])
}

// HasRecentWait reports whether a closure has recently followed another one on key.
func (t *Table) HasRecentWait(key string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	q := t.queues[key]
	return q != nil && (len(q.waiters) > 0 || time.Since(q.waitedAt) < t.getDelay(policy.ContentionMemory))
}

func (t *Table) isContendedLocked(q *keyQueue) bool {
	return time.Since(q.contendedAt) < t.getDelay(policy.ContentionMemory)
}
