package txn

import (
	"context"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// turnTimeout bounds the wait for a turn, because its holder runs application code.
const turnTimeout = time.Second

// chains lets the closures of one process that rewrite one key share a PUT. They
// take turns, and each reads the value of the Commit that is queued before its
// own. The head accepts that read only if the earlier Commit took effect.
type chains struct {
	mutex sync.Mutex
	byKey map[string]*chain
}

// chain exists while a call that has lost a race for key is running, or has joined since.
type chain struct {
	key         string
	memberCount int
	turn        chan struct{}
	// last is the newest queued write, or nil.
	last *tree.Entry
}

// membership is one call's part in a chain. The zero value has none.
type membership struct {
	chain   *chain
	hasTurn bool
	// isSuspended makes the next run read from the store.
	isSuspended bool
}

// joinChain makes the call a member of key's chain, if it has no other.
func (c *call) joinChain(key string, create bool) bool {
	if c.membership.chain != nil {
		return c.membership.chain.key == key
	}
	c.chains.mutex.Lock()
	defer c.chains.mutex.Unlock()
	existing := c.chains.byKey[key]
	if existing == nil {
		if !create {
			return false
		}
		existing = &chain{key: key, turn: make(chan struct{}, 1)}
		c.chains.byKey[key] = existing
	}
	existing.memberCount++
	c.membership.chain = existing
	return true
}

func (c *call) leaveChain() {
	if joined := c.membership.chain; joined != nil {
		c.releaseTurn()
		c.chains.mutex.Lock()
		defer c.chains.mutex.Unlock()
		if joined.memberCount--; joined.memberCount == 0 {
			delete(c.chains.byKey, joined.key)
		}
	}
}

func (c *call) releaseTurn() {
	if c.membership.hasTurn {
		c.membership.hasTurn = false
		<-c.membership.chain.turn
	}
}

// readFromChain reports whether t.chainedEntry is the value of key. It waits for
// the turn if key has a chain, and is the run's first read.
func (t *Transaction) readFromChain(ctx context.Context, key string) bool {
	c := t.call
	if t.chainedRead != nil {
		return t.chainedEntry.Key == key
	}
	if c.membership.hasTurn || t.holdsIntents || !t.session.IsUnused() || !c.joinChain(key, false) {
		return false
	}
	timer := time.NewTimer(turnTimeout)
	defer timer.Stop()
	select {
	case c.membership.chain.turn <- struct{}{}:
		c.membership.hasTurn = true
	case <-timer.C:
		return false
	case <-ctx.Done():
		return false
	}
	c.chains.mutex.Lock()
	last := c.membership.chain.last
	c.chains.mutex.Unlock()
	if last == nil || c.membership.isSuspended {
		return false
	}
	c.Telemetry.CountEvent(telemetry.CommitChained)
	t.chainedEntry = *last
	t.chainedRead = &head.Read{Keys: keyrange.ForKey(key), Observed: []tree.TransactionID{last.Transaction}, IsChained: true}
	return true
}

// passTurn offers the write of a queued Commit to the next closure. The caller
// calls the result once that Commit has an outcome.
func (c *call) passTurn(t *Transaction, id tree.TransactionID) (withdraw func()) {
	if !c.membership.hasTurn {
		return func() {}
	}
	joined := c.membership.chain
	writes := t.writes[joined.key]
	if len(writes) == 0 || !writes[0].IsUnconditional() {
		c.releaseTurn()
		return func() {}
	}
	entry := t.applyOwnWrites(tree.Entry{Key: joined.key})
	entry.Transaction = id
	c.chains.mutex.Lock()
	joined.last = &entry
	c.chains.mutex.Unlock()
	c.releaseTurn()
	return func() {
		c.chains.mutex.Lock()
		defer c.chains.mutex.Unlock()
		if joined.last == &entry {
			joined.last = nil
		}
	}
}
