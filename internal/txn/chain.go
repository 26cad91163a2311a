package txn

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery/turn"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// Closures that rewrite one key take turns, and each reads the value of the Commit that is queued before its own. See package turn.

const maxHotKeyCount = 1024

// hotKey is what an instance remembers of a key for which closures have contended.
type hotKey struct {
	contendedAt time.Time
	// turnDuration is how long the last closure needed the turn.
	turnDuration time.Duration
	readsStored  bool
}

// membership is one call's part in a chain.
type membership struct {
	// key is the one whose turn the attempt has, or could have had. It may be empty.
	key         string
	transaction tree.TransactionID
	grant       turn.Grant
	// startedAt is the start of the turn, or else of the attempt. passedAt is when a Commit that writes key was sent.
	startedAt, passedAt time.Time
	// turnDuration is for how long the previous attempt needed the turn, or would have.
	turnDuration time.Duration
	// isSuspended makes the next run read from the store.
	isSuspended bool
	// readsStored makes each attempt wait for the turn before its closure runs, and read no queued value.
	readsStored bool
	retryCount  int
	// priority is that of the call at its first request for a turn.
	priority uint64
}

// beginAttempt prepares the turn of a new attempt.
func (c *call) beginAttempt(ctx context.Context, transaction tree.TransactionID) {
	m := &c.membership
	m.transaction, m.grant, m.startedAt, m.passedAt = transaction, turn.Grant{}, time.Now(), time.Time{}
	if m.readsStored = m.readsStored && !c.isLocking && !m.isSuspended; !m.readsStored {
		m.key = ""
		return
	}
	c.acquireTurn(ctx, m.turnDuration)
}

// acquireTurn waits for the turn of the membership's key, for at most half of the time that ctx has left.
func (c *call) acquireTurn(ctx context.Context, expectedDuration time.Duration) {
	m := &c.membership
	m.priority = cmp.Or(m.priority, c.priority)
	request := turn.Request{Key: m.key, Transaction: m.transaction, Priority: m.priority, HoldTimeout: policy.GetHoldTimeout(expectedDuration), ReadsStored: m.readsStored}
	timeout := c.Settings.OperationTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = time.Until(deadline)
	}
	for end := time.Now().Add(timeout / 2); !m.grant.IsGranted && ctx.Err() == nil && time.Now().Before(end); {
		request.WaitTimeout = min(time.Until(end), policy.MaxTurnWait)
		m.grant = c.partitions.AcquireTurn(ctx, request)
	}
	if m.startedAt = time.Now(); m.grant.View != nil {
		c.freshness = c.partitions.RequireFresh()
	}
}

// prepareFirstRead waits for the turn of key if that is hot, and is the run's first read.
// It reports whether key's owner has just shown it to be without turns and intents.
func (t *Transaction) prepareFirstRead(ctx context.Context, key string, mayChain bool) (isFree bool) {
	c, m := t.call, &t.call.membership
	if m.key != "" || m.isSuspended || t.holdsIntents || !t.session.IsUnused() || len(t.writes[key]) > 0 {
		return false
	}
	hot, isHot := c.hotKeys.Get(key)
	if m.key = key; !isHot || time.Since(hot.contendedAt) > policy.HotKeyMemory {
		if view := c.partitions.PreviewAtOwner(ctx, key, 0); view == nil || !view.HasTurns {
			return view != nil && len(view.Intents) == 0
		}
	}
	if !mayChain && c.partitions.Peers == nil {
		return false
	}
	m.readsStored = hot.readsStored || !mayChain
	c.acquireTurn(ctx, cmp.Or(m.turnDuration, hot.turnDuration))
	t.session.RaiseFreshness(c.freshness)
	return false
}

// readFromChain reports whether t.chainedEntry is the value of key, because the attempt's turn came with it.
func (t *Transaction) readFromChain(key string, mayBeQueued bool) bool {
	entry := t.call.membership.grant.Entry
	if entry == nil || entry.Key != key || t.holdsIntents || entry.Timestamp == 0 && !mayBeQueued {
		return false
	}
	if t.chainedRead == nil {
		t.call.Telemetry.CountEvent(telemetry.CommitChained)
		t.chainedEntry = *entry
		t.chainedRead = &head.Read{Keys: keyrange.ForKey(key), Observed: []tree.TransactionID{entry.Transaction}, IsChained: true}
	}
	return true
}

// loadHeadForWrite uses the excerpt that came with the turn, if it can: all waiters pay for each call that the holder makes.
func (c *call) loadHeadForWrite(ctx context.Context, key string, freshness partition.Freshness) (*partition.View, error) {
	if m := &c.membership; m.grant.View != nil && m.grant.Entry != nil && m.grant.View.Keys.ContainsKey(key) && time.Since(m.startedAt) < freshness.MaxAge {
		return m.grant.View, nil
	}
	return c.partitions.LoadHeadForWrite(ctx, key, freshness)
}

// writesTurnKey reports whether writes include the key whose turn the attempt has.
func (c *call) writesTurnKey(writes []head.Write) bool {
	return c.membership.grant.IsGranted && slices.ContainsFunc(writes, func(write head.Write) bool { return write.Key == c.membership.key })
}

// passTurn records that commit has been sent. It ends the turn when it is queued, if it writes that key.
func (c *call) passTurn(commit *head.Request) {
	if !c.membership.grant.IsGranted || c.writesTurnKey(commit.Writes) {
		c.membership.passedAt = time.Now()
	}
}

// releaseTurn ends the turn of an attempt, unless its Commit has or its Resolve will.
func (c *call) releaseTurn(a *attempt) {
	m := &c.membership
	m.turnDuration = cmp.Or(m.passedAt, time.Now()).Sub(m.startedAt)
	if !m.grant.IsGranted {
		return
	}
	hasResolve := a.status.State == head.StateCommitted && slices.ContainsFunc(a.prewritten, func(p *part) bool { return c.writesTurnKey(p.writes) })
	if m.passedAt.IsZero() && !hasResolve || m.grant.View == nil {
		c.partitions.ReleaseTurn(m.grant, m.key, m.transaction)
	}
	if m.isSuspended || !c.previous.isRewritten[m.key] {
		c.hotKeys.Remove(m.key) // Closures that only read the key would wait for each other.
	} else if m.grant.IsContended {
		c.rememberHotKey(m.key)
	}
}

func (c *call) rememberHotKey(key string) {
	c.hotKeys.Add(strings.Clone(key), hotKey{time.Now(), c.membership.turnDuration, c.membership.readsStored})
}

// joinChain makes later attempts take turns on key, which the call has read, rewritten and lost.
// It reports whether the owner's turns order the call after its rivals, so that it needs no backoff or lock.
func (c *call) joinChain(ctx context.Context, key string) (isOrdered bool) {
	m := &c.membership
	defer func() { c.rememberHotKey(m.key) }()
	readsStored := m.readsStored || m.key != key // A queued value helps only a closure that loses nothing but its first read.
	if m.readsStored = false; !c.previous.isRewritten[m.key] {
		m.key = key
	}
	if m.retryCount >= policy.MaxTurnRetryCount || m.grant.IsGranted && m.turnDuration >= policy.MaxTurnDuration || c.isLocking || c.previous.readCount > policy.MaxSmallCount {
		return false
	}
	winner, view := c.partitions.PreviewVersion(ctx, key)
	if view == nil || view.Excerpt == nil {
		return false
	}
	if winner.Flags&head.FlagReadModifyWrite == 0 { // Writers without reads take no turns, and yield only if they reach the owner with a Commit.
		if readsStored = true; m.retryCount >= policy.MaxBlindWriteLossCount {
			return false
		}
	}
	m.readsStored, m.retryCount = readsStored, m.retryCount+1
	return true
}
