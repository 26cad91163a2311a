package cache

import (
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// Observer is told what Heads learns. No method may block.
type Observer interface {
	// NoticeDecodedHead sees each revision that is decoded.
	NoticeDecodedHead(decoded *head.Head)
	// NoticeFetchedLinks sees the result of a GET that may show a split or a merge, before any reader does.
	NoticeFetchedLinks(view *delivery.View)
	// NoticeFetchedIntents sees the result of a GET that has intents.
	NoticeFetchedIntents(view *delivery.View)
	// NoticeCachedViewLocked sees a head's cached views in order, under its lock and before any reader does.
	NoticeCachedViewLocked(view *delivery.View)
	// NoticeCachedView follows NoticeCachedViewLocked, without the lock.
	NoticeCachedView(view *delivery.View)
}

// Heads has the latest known revision of each head, and its outstanding GETs.
type Heads struct {
	store    *storeio.Client
	names    storeio.Names
	observer Observer
	sequence atomic.Uint64
	// fetches has the lock of each head. A change of a head's entry in views needs it too.
	fetches *delivery.Fetches[delivery.View]
	views   *Cache[string, *delivery.View]
}

// NewHeads returns an empty cache of at most budget bytes.
func NewHeads(store *storeio.Client, names storeio.Names, budget int, observer Observer) *Heads {
	h := &Heads{store: store, names: names, observer: observer, views: NewCache[string, *delivery.View](budget)}
	h.fetches = delivery.NewFetches[delivery.View](store.Tasks, h.GetSequence)
	return h
}

// LendSpace calls borrowSpace with the unused part of the budget, now and after each change. It must precede all other methods.
func (h *Heads) LendSpace(borrowSpace func(size int)) {
	h.views.lendSpace = borrowSpace
	borrowSpace(h.views.budget)
}

// SetBudget replaces the budget of h.
func (h *Heads) SetBudget(budget int) { h.views.SetBudget(budget) }

// GetSequence returns a number above those of all GETs and PUTs sent so far.
func (h *Heads) GetSequence() uint64 { return h.sequence.Add(1) }

// GetLastSequence returns the latest result of GetSequence.
func (h *Heads) GetLastSequence() uint64 { return h.sequence.Load() }

// GetSize returns the bytes of the cached views.
func (h *Heads) GetSize() int { return h.views.GetSize() }

// RequireFresh returns the Freshness that accepts only store requests sent from now on.
func (h *Heads) RequireFresh() delivery.Freshness {
	return delivery.Freshness{Sequence: h.GetSequence()}
}

// GetName returns the object name of the head that starts at start.
func (h *Heads) GetName(start string) string { return h.names.GetHeadName(head.GetID(start)) }

// GetView returns the cached view of the head that starts at start, of any age, or nil.
func (h *Heads) GetView(start string) *delivery.View {
	view, _ := h.views.GetValue(start)
	return view
}

// DecodeView decodes a revision that must not precede earlier, which was known before
// the request for object was sent. earlier may be nil.
func (h *Heads) DecodeView(start string, object objectstore.Object, earlier *delivery.View) (*delivery.View, error) {
	if cached := h.GetView(start); cached != nil && cached.ETag == object.ETag && earlier != nil && cached.Revision > earlier.Revision {
		return delivery.NewView(cached.Head, object.ETag, cached.MemorySize), nil // A concurrent request has returned the same revision.
	}
	decoded, memorySize, err := head.DecodeHead(start, object.Body)
	if err != nil {
		return nil, &failure.ObjectError{Name: h.GetName(start), Err: err}
	}
	if earlier != nil && decoded.Revision < earlier.Revision {
		return nil, failure.NewCorruptionError(h.GetName(start),
			fmt.Sprintf("revision %d has replaced revision %d", decoded.Revision, earlier.Revision))
	}
	h.observer.NoticeDecodedHead(decoded)
	return delivery.NewView(decoded, object.ETag, memorySize), nil
}

// StoreView caches view unless a later revision is cached, and returns the later of the two.
func (h *Heads) StoreView(view *delivery.View) *delivery.View {
	start := strings.Clone(view.Keys.Start)
	h.fetches.AnswerFetches(start, func() (*delivery.View, uint64) {
		cached := h.GetView(start)
		view = delivery.SelectLaterView(cached, view)
		h.views.SetValue(start, view)
		h.observer.NoticeCachedViewLocked(view)
		return view, view.Sequence
	})
	h.observer.NoticeCachedView(view)
	return view
}

// EvictEarlierView keeps a retry from reading again the cached revision that a peer's view supersedes.
func (h *Heads) EvictEarlierView(view *delivery.View) {
	isSuperseded := func() bool {
		cached := h.GetView(view.Keys.Start)
		return cached != nil && cached.Revision < view.Revision
	}
	if isSuperseded() {
		h.fetches.RunLocked(view.Keys.Start, func() {
			if isSuperseded() {
				h.views.RemoveValue(view.Keys.Start)
			}
		})
	}
}

// RecordRevision decodes and caches a revision after earlier that was current after sent.
func (h *Heads) RecordRevision(object objectstore.Object, earlier *delivery.View, sent delivery.Freshness, sentAt time.Time) (*delivery.View, error) {
	view, err := h.DecodeView(earlier.Keys.Start, object, earlier)
	if err == nil {
		view.Sequence, view.RequestedAt = sent.Sequence, sentAt
		h.StoreView(view)
	}
	return view, err
}

// StoreOwnView is RecordRevision for a revision that this instance has stored, and has decoded already.
func (h *Heads) StoreOwnView(view *delivery.View) {
	h.observer.NoticeDecodedHead(view.Head)
	h.StoreView(view)
}
