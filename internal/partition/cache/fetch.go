package cache

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/objectstore"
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
	view        *delivery.View
	err         error
}

// headFetches is the fetches of one head.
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
func (f *headFetches) answerFetches(view *delivery.View) {
	for len(f.sent) > 0 && f.sent[0].sequence <= view.Sequence {
		f.sent[0].view = view
		close(f.sent[0].done)
		f.sent = f.sent[1:]
	}
}

// LoadView returns a complete view of the head that starts at start, or objectstore.ErrNotFound.
func (h *Heads) LoadView(ctx context.Context, start string, freshness delivery.Freshness) (*delivery.View, error) {
	for {
		cached, shared, isOwn := h.joinFetch(ctx, start, freshness)
		if cached != nil {
			h.store.Telemetry.CountEvent(telemetry.CacheHeadHit)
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

// updateFetches calls update under the lock of the head at start.
func (h *Heads) updateFetches(start string, update func(*headFetches)) {
	h.fetches.UpdateState(start, func(fetches *headFetches) bool {
		update(fetches)
		return fetches.outstandingCount > 0 || fetches.next != nil
	})
}

// joinFetch returns a cached view or a fetch that freshness accepts. A fetch that it starts ends with ctx.
func (h *Heads) joinFetch(ctx context.Context, start string, freshness delivery.Freshness) (accepted *delivery.View, shared *fetch, isOwn bool) {
	h.updateFetches(start, func(fetches *headFetches) {
		if cached := h.GetView(start); cached != nil && freshness.AcceptsRequest(cached.Sequence, cached.RequestedAt) {
			accepted = cached
			return
		}
		for _, outstanding := range fetches.sent {
			if freshness.AcceptsRequest(outstanding.sequence, outstanding.requestedAt) {
				shared = outstanding
				return
			}
		}
		if fetches.ended == nil {
			fetches.ended = make(chan struct{}, 1)
		}
		if isOwn = fetches.next == nil; isOwn {
			fetches.next = &fetch{done: make(chan struct{})}
			h.store.Tasks.StartGoroutine(func(context.Context) { h.runFetch(ctx, start) })
		}
		shared = fetches.next
	})
	return accepted, shared, isOwn
}

// HasUnsentFetch reports whether a GET of the head at start is waiting to be sent.
func (h *Heads) HasUnsentFetch(start string) (found bool) {
	h.updateFetches(start, func(fetches *headFetches) { found = fetches.next != nil })
	return found
}

// runFetch sends the head's next fetch as soon as the head may take another GET.
func (h *Heads) runFetch(ctx context.Context, start string) {
	name := h.getName(start)
	err := h.waitUntilFetchIsDue(ctx, name, start)
	var own *fetch
	var cached *delivery.View
	h.updateFetches(start, func(fetches *headFetches) {
		own, cached = fetches.next, h.GetView(start)
		own.sequence, own.requestedAt = h.GetSequence(), time.Now()
		fetches.sent, fetches.next = append(fetches.sent, own), nil
		fetches.outstandingCount++
	})
	if err == nil {
		err = h.fetchView(ctx, name, start, cached, own)
	}
	h.updateFetches(start, func(fetches *headFetches) {
		if index := slices.Index(fetches.sent, own); index >= 0 {
			own.err, fetches.sent = err, slices.Delete(fetches.sent, index, index+1)
			close(own.done)
		}
		fetches.outstandingCount--
		background.NotifyChannel(fetches.ended)
	})
}

func (h *Heads) waitUntilFetchIsDue(ctx context.Context, name, start string) error {
	for {
		var delay time.Duration
		var count int
		var ended <-chan struct{}
		h.updateFetches(start, func(fetches *headFetches) {
			count, ended = fetches.outstandingCount, fetches.ended
			if last := len(fetches.sent) - 1; last >= 0 && h.store.Settings.Peers != nil {
				delay = h.store.GetRoundTrip()/policy.OwnerFetchCount - time.Since(fetches.sent[last].requestedAt)
			}
		})
		if count >= maxFetchCount || count > 0 && h.store.IsCongested(name) {
			delay = policy.RoundTimeout
		}
		if delay <= 0 {
			return h.store.WaitUntilGetIsDue(ctx, name)
		}
		if err := background.SleepUnless(ctx, delay, ended); err != nil {
			return err
		}
	}
}

// fetchView sends the GET of own. If that succeeds, StoreView answers own.
func (h *Heads) fetchView(ctx context.Context, name, start string, cached *delivery.View, own *fetch) error {
	cachedETag := objectstore.NoETag
	if cached != nil {
		cachedETag = cached.ETag
	}
	object, err := h.store.GetObject(ctx, name, cachedETag)
	var view *delivery.View
	switch {
	case cached != nil && (errors.Is(err, objectstore.ErrNotModified) || err == nil && object.ETag == cachedETag):
		h.store.Telemetry.CountEvent(telemetry.CacheHeadHit)
		view = &delivery.View{Head: cached.Head, ETag: cachedETag, MemorySize: cached.MemorySize}
	case err != nil:
		return err
	default:
		h.store.Telemetry.CountEvent(telemetry.CacheHeadMiss)
		if view, err = h.DecodeView(start, object, cached); err != nil {
			return err
		}
	}
	view.Sequence, view.RequestedAt, view.IsCongested = own.sequence, own.requestedAt, h.store.IsCongested(name)
	if cached == nil || view.Head != cached.Head || view.HasAbsorbed {
		h.observer.NoticeFetchedLinks(view)
	}
	if view = h.StoreView(view); len(view.Intents) > 0 {
		h.observer.NoticeFetchedIntents(view)
	}
	return nil
}
