package partition

import (
	"context"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// maxFetchCount bounds an instance's outstanding fetches of one head. It is 1
// while the head is congested. Further readers share the next fetch.
const maxFetchCount = 8

// fetch is a GET of a head, with its hedges and retries. It ends early if a later request, GET or PUT, is answered first.
type fetch struct {
	// sequence and requestedAt are set just before the GET is sent.
	sequence    uint64
	requestedAt time.Time
	done        chan struct{}
	view        *View
	err         error
}

// headFetches is the fetches of one head. Manager.mutex guards it.
type headFetches struct {
	// sent has the unanswered fetches, oldest first.
	sent []*fetch
	// next has not been sent, so it is fresh enough for every reader.
	next             *fetch
	outstandingCount int
	// ended wakes the sender of next.
	ended chan struct{}
}

// answerFetches ends the fetches that were sent before the request that showed view to be current.
func (f *headFetches) answerFetches(view *View) {
	for len(f.sent) > 0 && f.sent[0].sequence <= view.Sequence {
		f.sent[0].view = view
		close(f.sent[0].done)
		f.sent = f.sent[1:]
	}
}

// loadStoredView returns a complete view of the head that starts at start, or objectstore.ErrNotFound.
func (m *Manager) loadStoredView(ctx context.Context, start string, freshness Freshness) (*View, error) {
	for {
		cached, shared, isOwn := m.joinFetch(ctx, start, freshness)
		if cached != nil {
			m.Telemetry.CountEvent(telemetry.CacheHeadHit)
			return cached, nil
		}
		cancelled := ctx.Done()
		if isOwn {
			cancelled = nil // The fetch ends with ctx, and has the better error.
		}
		select {
		case <-shared.done:
		case <-cancelled:
			return nil, ctx.Err()
		}
		if shared.view != nil || isOwn {
			return shared.view, shared.err
		}
	}
}

// joinFetch returns a cached view or a fetch that freshness accepts. A fetch that it starts ends with ctx.
func (m *Manager) joinFetch(ctx context.Context, start string, freshness Freshness) (cached *View, shared *fetch, isOwn bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if cached, _ := m.views.getValue(start); cached != nil && freshness.AcceptsRequest(cached.Sequence, cached.RequestedAt) {
		return cached, nil, false
	}
	fetches := m.fetches[start]
	if fetches == nil {
		fetches = &headFetches{ended: make(chan struct{}, 1)}
		m.fetches[start] = fetches
	}
	for _, outstanding := range fetches.sent {
		if freshness.AcceptsRequest(outstanding.sequence, outstanding.requestedAt) {
			return nil, outstanding, false
		}
	}
	if isOwn = fetches.next == nil; isOwn {
		fetches.next = &fetch{done: make(chan struct{})}
		m.Tasks.StartGoroutine(func(context.Context) { m.runFetch(ctx, start, fetches) })
	}
	return nil, fetches.next, isOwn
}

func (m *Manager) hasUnsentFetch(start string) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	fetches := m.fetches[start]
	return fetches != nil && fetches.next != nil
}

// runFetch sends fetches.next as soon as the head may take another GET.
func (m *Manager) runFetch(ctx context.Context, start string, fetches *headFetches) {
	name := m.GetHeadName(start)
	err := m.waitUntilFetchIsDue(ctx, name, fetches)
	m.mutex.Lock()
	own := fetches.next
	own.sequence, own.requestedAt = m.GetSequence(), time.Now()
	fetches.sent, fetches.next = append(fetches.sent, own), nil
	fetches.outstandingCount++
	cached, _ := m.views.getValue(start)
	m.mutex.Unlock()
	if err == nil {
		err = m.fetchView(ctx, name, start, cached, own)
	}

	m.mutex.Lock()
	defer m.mutex.Unlock()
	if index := slices.Index(fetches.sent, own); index >= 0 {
		own.err, fetches.sent = err, slices.Delete(fetches.sent, index, index+1)
		close(own.done)
	}
	if fetches.outstandingCount--; fetches.outstandingCount == 0 && fetches.next == nil {
		delete(m.fetches, start)
	}
	background.NotifyChannel(fetches.ended)
}

func (m *Manager) waitUntilFetchIsDue(ctx context.Context, name string, fetches *headFetches) error {
	for {
		var delay time.Duration
		m.mutex.Lock()
		count := fetches.outstandingCount
		if last := len(fetches.sent) - 1; last >= 0 && m.Peers != nil {
			delay = m.Store.GetRoundTrip()/policy.OwnerFetchCount - time.Since(fetches.sent[last].requestedAt)
		}
		m.mutex.Unlock()
		if count >= maxFetchCount || count > 0 && m.Store.IsCongested(name) {
			delay = policy.RoundTimeout
		}
		if delay <= 0 {
			return m.Store.WaitUntilGetIsDue(ctx, name)
		}
		if err := background.SleepUnless(ctx, delay, fetches.ended); err != nil {
			return err
		}
	}
}

// StartReload sends a GET of a head, unless one is waiting to be sent. A new revision wakes its queue.
func (m *Manager) StartReload(start string) {
	if m.hasUnsentFetch(start) {
		return
	}
	m.Tasks.StartGoroutine(func(ctx context.Context) {
		// The sender of a posted request has no other source of its result, however slow the GET is.
		ctx, cancel := context.WithTimeout(ctx, policy.RoundTimeout)
		defer cancel()
		_, err := m.LoadHeadByStart(ctx, start)
		m.Telemetry.ReportFailure(ctx, "reload head", err)
	})
}
