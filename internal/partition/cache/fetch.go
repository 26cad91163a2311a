package cache

import (
	"context"
	"errors"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// LoadView returns a complete view of the head that starts at start, or objectstore.ErrNotFound.
func (h *Heads) LoadView(ctx context.Context, start string, freshness delivery.Freshness) (*delivery.View, error) {
	return h.fetches.LoadView(ctx, start, storedHead{h, start}, freshness, nil)
}

// ConfirmView is LoadView that passes the cached view, if there is one, to prefetch while it waits for the store.
// It accepts any view of a head that is not active: that is final, and its lower neighbor tells whether it is current.
func (h *Heads) ConfirmView(ctx context.Context, start string, freshness delivery.Freshness, prefetch func(cached *delivery.View)) (*delivery.View, error) {
	if cached := h.GetView(start); cached != nil && (!cached.IsActive() || freshness.AcceptsRequest(cached.Sequence, cached.RequestedAt)) {
		h.store.Telemetry.CountEvent(telemetry.CacheHeadHit)
		return cached, nil
	}
	return h.fetches.LoadView(ctx, start, storedHead{h, start}, freshness, func() {
		if cached := h.GetView(start); cached != nil {
			prefetch(cached)
		}
	})
}

// HasUnsentFetch reports whether a GET of the head at start is waiting to be sent.
func (h *Heads) HasUnsentFetch(start string) bool { return h.fetches.HasUnsentFetch(start) }

// storedHead implements delivery.FetchSource with GETs. A later PUT answers them too.
type storedHead struct {
	*Heads
	start string
}

func (h storedHead) FindViewLocked(freshness delivery.Freshness) *delivery.View {
	cached := h.GetView(h.start)
	if cached == nil || !freshness.AcceptsRequest(cached.Sequence, cached.RequestedAt) {
		return nil
	}
	h.store.Telemetry.CountEvent(telemetry.CacheHeadHit)
	return cached
}

func (h storedHead) GetFetchInterval(outstandingCount int) (interval time.Duration, isBlocked bool) {
	if h.store.Settings.Peers != nil {
		if interval = h.store.GetDelay(policy.OwnerFetchInterval); h.store.Overload.IsStoreRefusing() {
			interval *= policy.RefusedFetchIntervalFactor
		}
		if cached := h.GetView(h.start); cached != nil && cached.Load.SlotCount > 0 { // Each GET of a busy head downloads it.
			interval = max(interval, policy.GetHeadHedgeInterval(cached.MemorySize, 1))
		}
		if cached := h.GetView(h.start); cached != nil && cached.Load.IsCoarse {
			interval = max(interval, h.store.Overload.GetConfirmationInterval())
		}
	}
	maxCount := int(delivery.MaxFetchCount * h.store.GetSpareShare())
	return interval, outstandingCount > 0 && (outstandingCount >= maxCount || h.store.Overload.IsFallingBack() || h.store.IsCongested(h.GetName(h.start)))
}

// waitUntilConfirmationIsDue spaces a GET from the last answered request, as GetFetchInterval does from an unanswered one.
func (h storedHead) waitUntilConfirmationIsDue(ctx context.Context) error {
	if cached := h.GetView(h.start); cached != nil && cached.Load.IsCoarse {
		if delay := h.store.Overload.GetConfirmationInterval() - time.Since(cached.RequestedAt); delay > 0 {
			return background.SleepUnless(ctx, delay, h.store.Tasks.GetContext().Done())
		}
	}
	return nil
}

func (h storedHead) FetchView(ctx context.Context, beginRequest func() (uint64, time.Time)) error {
	start, name := h.start, h.GetName(h.start)
	if err := h.waitUntilConfirmationIsDue(ctx); err != nil {
		return err
	}
	if err := h.store.WaitUntilGetIsDue(ctx, name); err != nil {
		return err
	}
	sequence, requestedAt := beginRequest()
	cached := h.GetView(start)
	cachedETag := objectstore.NoETag
	if cached != nil {
		cachedETag = cached.ETag
	}
	object, err := h.store.GetObject(ctx, name, cachedETag)
	var view *delivery.View
	switch {
	case cached != nil && (errors.Is(err, objectstore.ErrNotModified) || err == nil && object.ETag == cachedETag):
		h.store.Telemetry.CountEvent(telemetry.CacheHeadHit)
		view = delivery.NewView(cached.Head, cachedETag, cached.MemorySize)
	case err != nil:
		return err
	default:
		h.store.Telemetry.CountEvent(telemetry.CacheHeadMiss)
		if view, err = h.DecodeView(start, object, cached); err != nil {
			return err
		}
	}
	view.Sequence, view.RequestedAt, view.IsCongested = sequence, requestedAt, h.store.IsCongested(name)
	if cached == nil || view.Head != cached.Head || view.HasAbsorbed {
		h.observer.NoticeFetchedLinks(view)
	}
	if view = h.StoreView(view); len(view.Intents) > 0 {
		h.observer.NoticeFetchedIntents(view)
	}
	return nil
}
