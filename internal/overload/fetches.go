package overload

import (
	"container/list"
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
)

// fetchPacingStep is the interval between an instance's fetches for reads at overloadedShare. It grows
// with the cube of the share, so that reads nearly stop once commits alone need all that the store admits.
const fetchPacingStep = 80 * time.Millisecond

// minFetchInterval drains the queue. If that were released at once, it would cause the next refusals.
const minFetchInterval = 2 * time.Millisecond

// maxConfirmationInterval is the result of GetConfirmationInterval from overloadedShare on.
const maxConfirmationInterval = 250 * time.Millisecond

// fetchQueue spaces the GETs with which reads fill the cache, while the store refuses requests. A store refuses at random, so
// commits and flushes get their GETs only if reads send few more than it admits. As in Pacer, the interval follows from the share of refusals.
//
// The object with the most waiters is first, and among equals the one that was requested last. That is often the next level of a tree whose parent has just arrived.
type fetchQueue struct {
	// order has one *fetchWaiters per element of byName. It is empty unless isRunning.
	order     list.List
	byName    map[string]*list.Element
	isRunning bool
}

type fetchWaiters struct {
	name  string
	count int
	due   chan struct{}
}

// WaitUntilFetchIsDue precedes a GET of the immutable object whose name getName returns. All its waiters continue together. Any error is that of ctx.
func (s *State) WaitUntilFetchIsDue(ctx context.Context, getName func() string) error {
	if GetPriority(ctx) > PriorityRead {
		return nil
	}
	q := &s.fetches
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !q.isRunning {
		s.scheduleFetchLocked()
		return nil
	}
	name := getName()
	element := q.byName[name]
	if element == nil {
		element = q.order.PushBack(&fetchWaiters{name: name, due: make(chan struct{})})
		q.byName[name] = element
	}
	q.order.MoveToBack(element)
	waiters := element.Value.(*fetchWaiters)
	waiters.count++
	if s.sleepLocked(ctx, time.Hour, waiters.due); background.IsClosed(waiters.due) {
		return nil
	}
	if waiters.count--; waiters.count == 0 {
		q.removeWaiters(element)
	}
	return ctx.Err()
}

// ReleaseFetchWaiters ends the waits for the object name, which another GET has loaded.
func (s *State) ReleaseFetchWaiters(name string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if element := s.fetches.byName[name]; element != nil {
		s.fetches.removeWaiters(element)
	}
}

// MayRetryRefusal reports whether a request of priority that the store has refused is repeated without a token.
// The pacing of a member's reads leaves room for it, and its own calls would otherwise have spent the tokens.
func (s *State) MayRetryRefusal(priority Priority) bool {
	return priority > PriorityRead && s.ReachesOwners() && s.IsStoreRefusing()
}

// GetConfirmationInterval returns the least time between a member's GETs of one busy head. One
// GET answers all reads that wait for it, so an interval costs them only time, and leaves GETs for nodes.
func (s *State) GetConfirmationInterval() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.ReachesOwners() || !s.store.hasRefusedLately() {
		return 0
	}
	return time.Duration(min(s.store.refusedRequestShare/overloadedShare, 1) * float64(maxConfirmationInterval))
}

// ShouldShareFetch reports whether a member loads a node for work of priority through a peer, which trades CPU time for GETs.
// A scan would fill the caches of the peers, and a flush needs the ETags.
func (s *State) ShouldShareFetch(priority Priority) bool {
	return priority > PriorityWait && priority < PriorityMaintenance && s.IsStoreRefusing() && !s.IsShortOfCPU()
}

// selectNextFetch returns an element of order, which must not be empty.
func (q *fetchQueue) selectNextFetch() *list.Element {
	next := q.order.Back()
	for element := next.Prev(); element != nil; element = element.Prev() {
		if element.Value.(*fetchWaiters).count > next.Value.(*fetchWaiters).count {
			next = element
		}
	}
	return next
}

func (q *fetchQueue) removeWaiters(element *list.Element) {
	waiters := q.order.Remove(element).(*fetchWaiters)
	delete(q.byName, waiters.name)
	close(waiters.due)
}

// scheduleFetchLocked starts the interval after a fetch.
func (s *State) scheduleFetchLocked() {
	q := &s.fetches
	if q.isRunning = s.environment.HasPeers && s.store.hasRefusedLately() || q.order.Len() > 0; !q.isRunning {
		return
	}
	interval := minFetchInterval
	if s.store.hasRefusedLately() {
		pressure := s.store.refusedRequestShare / overloadedShare
		interval += time.Duration(pressure * pressure * pressure * float64(fetchPacingStep))
	}
	time.AfterFunc(min(interval, signalMemory), func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if q.isRunning = q.order.Len() > 0; q.isRunning {
			q.removeWaiters(q.selectNextFetch())
			s.scheduleFetchLocked()
		}
	})
}
