package cache

import (
	"slices"

	"github.com/nuvola-fleet/ledger/internal/delivery"
)

// A GET can return an earlier revision than the cached one, which its readers then get instead. Such a
// reply is the latest evidence that the earlier revision was current, which a reader of several heads needs.

// SubscribeToSupersededViews sends those replies for the head at start to views, unless that is full, until unsubscribe is called.
func (h *Heads) SubscribeToSupersededViews(start string, views chan<- *delivery.View) (unsubscribe func()) {
	h.subscribers.UpdateState(start, func(subscribers *[]chan<- *delivery.View) bool {
		*subscribers = append(*subscribers, views)
		return true
	})
	return func() {
		h.subscribers.UpdateState(start, func(subscribers *[]chan<- *delivery.View) bool {
			*subscribers = slices.DeleteFunc(*subscribers, func(other chan<- *delivery.View) bool { return other == views })
			return len(*subscribers) > 0
		})
	}
}

// storeFetchedView is StoreView for the reply to a GET.
func (h *Heads) storeFetchedView(fetched *delivery.View) *delivery.View {
	latest := h.StoreView(fetched)
	if latest.Revision > fetched.Revision && fetched.IsActive() { // Only its lower neighbor tells whether a frozen head is current.
		h.subscribers.UpdateState(fetched.Keys.Start, func(subscribers *[]chan<- *delivery.View) bool {
			for _, views := range *subscribers {
				select {
				case views <- fetched:
				default:
				}
			}
			return len(*subscribers) > 0
		})
	}
	return latest
}
