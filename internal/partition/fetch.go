package partition

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery"
)

// maxFetchCount bounds an instance's outstanding fetches of one head. It is 1
// while the head is congested. Further readers share the next fetch.
const maxFetchCount = 8

// fetch is a GET of a head, with its hedges and retries. The reader that created it sends it.
type fetch struct {
	// sequence and requestedAt are set just before the GET is sent.
	sequence    uint64
	requestedAt time.Time
	done        chan struct{}
	view        *View // nil if the GET failed.
}

// headFetches is the fetches of one head. Manager.mutex guards its changes.
type headFetches struct {
	// latest is the last fetch that was sent, while it is outstanding.
	latest *fetch
	// next has not been sent, so it is fresh enough for every reader.
	next             *fetch
	outstandingCount atomic.Int32
	// ended wakes the sender of next.
	ended chan struct{}
}

// loadView returns a view of the head that starts at start, or objectstore.ErrNotFound.
func (m *Manager) loadView(ctx context.Context, start string, freshness Freshness) (*View, error) {
	for {
		m.mutex.Lock()
		if cached, _ := m.views.getValue(start); cached != nil && freshness.AcceptsRequest(cached.Sequence, cached.RequestedAt) {
			m.mutex.Unlock()
			m.Telemetry.CountEvent(telemetry.CacheHeadHit)
			return cached, nil
		}
		fetches := m.fetches[start]
		if fetches == nil {
			fetches = &headFetches{ended: make(chan struct{}, 1)}
			m.fetches[start] = fetches
		}
		shared := fetches.next
		if outstanding := fetches.latest; outstanding != nil && freshness.AcceptsRequest(outstanding.sequence, outstanding.requestedAt) {
			shared = outstanding
		}
		if shared == nil {
			own := &fetch{done: make(chan struct{})}
			fetches.next = own
			m.mutex.Unlock()
			return m.runFetch(ctx, start, fetches, own)
		}
		m.mutex.Unlock()
		select {
		case <-shared.done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if shared.view != nil {
			return shared.view, nil
		}
	}
}

func (m *Manager) hasUnsentFetch(start string) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	fetches := m.fetches[start]
	return fetches != nil && fetches.next != nil
}

// runFetch sends own, which is fetches.next, as soon as the head may take another GET.
func (m *Manager) runFetch(ctx context.Context, start string, fetches *headFetches, own *fetch) (view *View, err error) {
	name := m.GetHeadName(start)
	err = m.waitUntilFetchIsDue(ctx, name, fetches)
	m.mutex.Lock()
	own.sequence, own.requestedAt = m.GetSequence(), time.Now()
	fetches.latest, fetches.next = own, nil
	fetches.outstandingCount.Add(1)
	cached, _ := m.views.getValue(start)
	m.mutex.Unlock()
	if err == nil {
		view, err = m.fetchView(ctx, name, start, cached, own)
	}

	m.mutex.Lock()
	if fetches.latest == own {
		fetches.latest = nil
	}
	if fetches.outstandingCount.Add(-1) == 0 && fetches.next == nil {
		delete(m.fetches, start)
	}
	m.mutex.Unlock()
	background.NotifyChannel(fetches.ended)
	own.view = view
	close(own.done)
	return view, err
}

func (m *Manager) waitUntilFetchIsDue(ctx context.Context, name string, fetches *headFetches) error {
	for {
		if count := fetches.outstandingCount.Load(); count == 0 || count < maxFetchCount && !m.Store.IsCongested(name) {
			return m.Store.WaitUntilGetIsDue(ctx, name)
		}
		select {
		case <-fetches.ended:
		case <-ctx.Done():
			return ctx.Err()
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
		ctx, cancel := context.WithTimeout(ctx, delivery.RoundTimeout)
		defer cancel()
		_, err := m.LoadHeadByStart(ctx, start)
		m.Telemetry.ReportFailure(ctx, "reload head", err)
	})
}
