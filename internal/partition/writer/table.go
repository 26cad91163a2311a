// Package writer has the one writer that an instance runs for each head that it is changing.
// Package machine makes a writer's decisions. This package performs their I/O.
package writer

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/instance"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/delivery/outbox"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition/cache"
	"github.com/nuvola-fleet/ledger/internal/partition/maintenance"
	"github.com/nuvola-fleet/ledger/internal/partition/writer/machine"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// Router finds the head of a key.
type Router interface {
	delivery.Heads
	// ReplaceStaleView returns the current owner of key if err means that a node of view was reclaimed.
	ReplaceStaleView(ctx context.Context, view *delivery.View, key string, err error) (*delivery.View, error)
	// RerouteResolve starts to send a deferred Resolve, which view's head refuses, to the head that has its routing key now.
	RerouteResolve(view *delivery.View, request *head.Request)
}

// Dependencies are the parts of an instance that its writers use.
type Dependencies struct {
	Store       *storeio.Client
	Names       storeio.Names
	Router      Router
	Heads       *cache.Heads
	Nodes       tree.Source
	Maintenance *maintenance.Service
	Turns       machine.Turns
	// GetMaxWallMicros returns the highest known reading of any instance's wall clock.
	GetMaxWallMicros func() uint64
	// NoticeFinalStatus sees the status in each deferred Resolve.
	NoticeFinalStatus func(head.Status)
	// NoticeWrittenIntents sees each revision with intents that the instance has written as a combiner or owner. It must not block.
	NoticeWrittenIntents func(*delivery.View)
}

// Table has the writers of one instance. It starts one on demand, and removes one that has been idle.
type Table struct {
	instance.Services
	// Outboxes carries requests through the store.
	Outboxes *outbox.Service

	deps Dependencies
	env  machine.Environment
	// peers is nil in store-only mode.
	peers *peer.Service
	// writers has each *writer by the start key of its head.
	writers sync.Map
}

// NewTable returns a Table in store-only mode.
func NewTable(deps Dependencies) *Table {
	t := &Table{Services: deps.Store.Services, deps: deps}
	t.env = machine.Environment{Settings: t.Settings, Telemetry: t.Telemetry, Timing: deps.Store, Host: machineHost{t}, Turns: deps.Turns, GetLag: t.Overload.GetLag}
	t.Outboxes = outbox.NewService(deps.Store, deps.Names, struct {
		delivery.Heads
		*Table
	}{deps.Router, t})
	return t
}

// ServePeers switches t to peer mode. It must precede peers.Start, and all requests.
func (t *Table) ServePeers(peers *peer.Service) {
	t.peers, t.env.HasPeers, t.env.SelectLease = peers, true, peers.Leases.SelectLease
	peers.ServeWriters(t)
	t.flushResolvesOnClose()
}

// EnqueueRequests queues requests for view's head as one step, so that they can share a PUT.
func (t *Table) EnqueueRequests(view *delivery.View, requests ...*delivery.Pending) {
	w := t.openWriter(view.Keys.Start)
	defer w.endEvent()
	w.machine.EnqueueRequests(time.Now(), view, requests...)
}

// EnqueueRequest queues p for view's head.
func (t *Table) EnqueueRequest(view *delivery.View, p *delivery.Pending) { t.EnqueueRequests(view, p) }

// WithdrawRequest ends p, a request to the head at start, with err, unless a copy of it may apply. It reports whether it has.
func (t *Table) WithdrawRequest(start string, p *delivery.Pending, err error) (isWithdrawn bool) {
	if w := t.findWriter(start); w != nil {
		w.sendEvent(func() { isWithdrawn = w.machine.WithdrawRequest(p, err) })
	}
	return isWithdrawn
}

// NoticeView must see each complete view after it is cached, and before any reader does.
func (t *Table) NoticeView(view *delivery.View) {
	if t.Outboxes.NoticeHead(view); t.peers != nil {
		t.peers.Leases.NoticeView(view)
	}
	if w := t.findWriter(view.Keys.Start); w != nil {
		w.sendEvent(func() { w.machine.NoticeView(view) })
	}
}

// NoticeUnreadableHead ends the waits of the requests to the head at start for a later revision, unless another GET can decode one.
func (t *Table) NoticeUnreadableHead(start string) {
	if w := t.findWriter(start); w != nil {
		w.sendEvent(w.machine.NoticeUnreadableHead)
	}
}

// WakeQueues starts the next round of every writer that is waiting.
func (t *Table) WakeQueues() {
	for _, w := range t.listWriters() {
		w.noticeTransportChange()
	}
}

// IsActingOwner reports whether peers send this instance their requests to the head at start.
func (t *Table) IsActingOwner(start string) bool {
	return t.peers != nil && t.peers.Owner.IsActingOwner(start)
}

// findWriter returns the writer of the head at start, or nil. It may have stopped.
func (t *Table) findWriter(start string) *writer {
	found, _ := t.writers.Load(start)
	w, _ := found.(*writer)
	return w
}

// openWriter returns the running writer of the head at start, locked. The caller must call endEvent.
func (t *Table) openWriter(start string) *writer {
	for {
		if w := t.findWriter(start); w != nil {
			if w.mutex.Lock(); !w.hasStopped {
				return w
			}
			w.mutex.Unlock()
			continue
		}
		w := newWriter(t, strings.Clone(start))
		w.mutex.Lock()
		if _, exists := t.writers.LoadOrStore(w.start, w); !exists {
			t.Tasks.StartGoroutine(w.runActions)
			return w
		}
	}
}

// listWriters returns the writers in the order of their start keys.
func (t *Table) listWriters() (writers []*writer) {
	for _, w := range t.writers.Range {
		writers = append(writers, w.(*writer))
	}
	slices.SortFunc(writers, func(first, second *writer) int { return strings.Compare(first.start, second.start) })
	return writers
}
