// Package turn lets closures that rewrite one key share a PUT. They run one at a time, and
// each reads the value that the Commits queued before its own will leave.
//
// A turn only delays others, and a queued value is a prediction. No result depends on either:
// the head accepts a chained read only if the transaction that it names wrote the current version.
package turn

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// Request asks for the turn of Key.
type Request struct {
	Key string
	// Transaction is that of the Commit that ends the turn.
	Transaction tree.TransactionID
	// Priority orders the waiters, lowest first.
	Priority uint64
	// WaitTimeout bounds the wait for the turn. HoldTimeout bounds the turn.
	WaitTimeout, HoldTimeout time.Duration
	// ReadsStored delays the turn until the queued Commits have outcomes. Commits without reads wait for its end.
	ReadsStored bool
}

// Grant is the answer to a Request.
type Grant struct {
	IsGranted bool
	// IsContended means that the key had another holder, or a queued Commit.
	IsContended bool
	// Entry is the version that the holder's Commit is expected to replace, or nil if that is unknown. A queued one has no timestamp.
	Entry *tree.Entry
	// View is a recent excerpt of the key's head if its owner has granted the turn, and otherwise nil.
	View *delivery.View
}

// Table has the turns of the keys whose Commits an instance queues. The zero value is empty.
type Table struct {
	mutex  sync.Mutex
	chains map[string]*chain
}

// chain is the state of one key. It exists until it has been without a holder for policy.ChainRetention.
type chain struct {
	holder  *waiter
	waiters []*waiter
	// queued has the writes that are expected to commit, in order.
	queued []queuedWrite
	// lastDone is closed when the last Commit that writes the key has an outcome. It may be nil.
	lastDone chan struct{}
	// timer ends the holder's turn, or removes a chain without a holder.
	timer *time.Timer
}

type waiter struct {
	Request
	granted, released chan struct{}
}

// AcquireTurn waits for the turn. If no Commit is queued, findStored returns the current version, or nil. A holder
// that gets no version has readTime more, to read one.
func (t *Table) AcquireTurn(ctx context.Context, request Request, readTime time.Duration, findStored func() *tree.Entry) (grant Grant) {
	own := &waiter{request, make(chan struct{}), make(chan struct{})}
	c := t.addWaiter(own)
	grant.IsContended = !background.IsClosed(own.granted)
	isGranted := background.SleepUnless(ctx, request.WaitTimeout, own.granted) == nil && background.IsClosed(own.granted)
	if isGranted {
		t.mutex.Lock()
		last, isQueued := c.findLastWrite()
		lastDone := c.lastDone
		t.mutex.Unlock()
		if lastDone != nil && request.ReadsStored {
			_ = background.SleepUnless(ctx, 2*readTime, lastDone) // ctx is checked below.
		}
		if grant.Entry, grant.IsContended = &last.entry, grant.IsContended || isQueued; !isQueued || request.ReadsStored {
			grant.Entry = findStored()
		}
		if grant.Entry == nil || grant.Entry.Flags&tree.FlagExternal != 0 {
			grant.Entry, request.HoldTimeout = nil, request.HoldTimeout+readTime
		}
	}

	t.mutex.Lock()
	defer t.mutex.Unlock()
	if grant.IsGranted = isGranted && c.holder == own && ctx.Err() == nil; !grant.IsGranted {
		t.removeWaiterLocked(c, own)
		return Grant{IsContended: true}
	}
	c.timer = time.AfterFunc(request.HoldTimeout, func() { t.ReleaseTurn(request.Key, request.Transaction) })
	return grant
}

func (t *Table) addWaiter(added *waiter) *chain {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	c := t.chains[added.Key]
	if c == nil {
		if c = new(chain); t.chains == nil {
			t.chains = map[string]*chain{}
		}
		t.chains[added.Key] = c
	}
	if c.waiters = append(c.waiters, added); c.holder == nil {
		t.passTurnLocked(added.Key, c)
	}
	return c
}

// YieldToHolder delays a Commit without reads, for at most timeout, while a holder needs the stored version of a key that it writes.
func (t *Table) YieldToHolder(ctx context.Context, request *head.Request, timeout time.Duration) {
	if request.Kind != head.KindCommit || len(request.Reads) > 0 {
		return
	}
	var released chan struct{}
	t.mutex.Lock()
	for index := 0; index < len(request.Writes) && len(t.chains) > 0; index++ {
		if c := t.chains[request.Writes[index].Key]; c != nil && c.holder != nil && c.holder.ReadsStored && c.holder.Transaction != request.Owner.ID {
			released = c.holder.released
		}
	}
	t.mutex.Unlock()
	if released != nil {
		_ = background.SleepUnless(ctx, timeout, released) // The caller checks ctx when it sends request.
	}
}

// IsBusy reports whether a closure that reads key without its turn would lose, or make a holder lose.
func (t *Table) IsBusy(key string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	c := t.chains[key]
	if c == nil {
		return false
	}
	_, isQueued := c.findLastWrite()
	return isQueued || c.holder != nil
}

// ReleaseTurn ends the turn of transaction, if it still has it.
func (t *Table) ReleaseTurn(key string, transaction tree.TransactionID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.releaseTurnLocked(key, transaction)
}

func (t *Table) releaseTurnLocked(key string, transaction tree.TransactionID) {
	if c := t.chains[key]; c != nil && c.holder != nil && c.holder.Transaction == transaction {
		t.passTurnLocked(key, c)
	}
}

func (t *Table) removeWaiterLocked(c *chain, removed *waiter) {
	if c.waiters = slices.DeleteFunc(c.waiters, func(w *waiter) bool { return w == removed }); c.holder == removed {
		t.passTurnLocked(removed.Key, c)
	}
}

func (t *Table) passTurnLocked(key string, c *chain) {
	if c.holder != nil {
		close(c.holder.released)
	}
	if c.holder = nil; c.timer != nil {
		c.timer.Stop()
	}
	if len(c.waiters) > 0 {
		c.holder = slices.MinFunc(c.waiters, func(first, second *waiter) int { return cmp.Compare(first.Priority, second.Priority) })
		c.waiters = slices.DeleteFunc(c.waiters, func(w *waiter) bool { return w == c.holder })
		close(c.holder.granted)
		return
	}
	c.timer = time.AfterFunc(policy.ChainRetention, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if t.chains[key] == c && c.holder == nil {
			delete(t.chains, key)
		}
	})
}

// NoticeRequest must see the requests to a head in the order of its queue. A Commit or Resolve ends
// the turns of its transaction on the keys that it writes. view is a complete view of the head, or nil.
func (t *Table) NoticeRequest(p *delivery.Pending, view *delivery.View) {
	if p.Request.Kind == head.KindResolve {
		t.noticeResolve(p, view)
	}
	if p.Request.Kind != head.KindCommit {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for rest := p.Request.Writes; len(rest) > 0 && len(t.chains) > 0; {
		writes := rest[:head.CountWritesToKey(rest)]
		if c := t.chains[writes[0].Key]; c != nil && writes[0].Operation != head.OperationAppend {
			c.lastDone = p.Done
			c.addWrites(p, writes, view)
			t.releaseTurnLocked(writes[0].Key, p.Request.Owner.ID)
		}
		rest = rest[len(writes):]
	}
}
