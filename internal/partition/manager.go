// Package partition gets requests applied to heads. It routes keys, caches heads
// and nodes, shares one PUT among a process's requests, and flushes, splits and merges.
package partition

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/instance"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/delivery/outbox"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
	"github.com/nuvola-fleet/ledger/internal/delivery/turn"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// View is a stored revision of a head.
type View = delivery.View

// Freshness says which views a caller accepts.
type Freshness = delivery.Freshness

// Result is the outcome of a request.
type Result = delivery.Result

// Manager is one instance's access to all partitions.
type Manager struct {
	instance.Services
	Store     *storeio.Client
	Directory *directory.Directory
	Objects   *Objects
	// Peers is nil in store-only mode.
	Peers *peer.Service
	// OnFinalStatus sees the final statuses that peers report. It must be set before JoinPeers.
	OnFinalStatus func(head.Status)
	// OnHeadLoaded, if set, sees each head with intents that a GET returns, or that
	// this instance has written as its combiner or owner. It must not block.
	OnHeadLoaded func(view *View, isCombiner bool)
	// SweepObjects, if set, runs after a flush or a merge. It reclaims objects that were
	// written for view's head and never installed, and returns the new SweptRevision.
	SweepObjects func(ctx context.Context, view *View) (uint64, error)
	// SweepListedObjects, if set, reclaims those of ids, which were written for the head at start, that are not installed.
	SweepListedObjects func(ctx context.Context, start string, ids []tree.ObjectID) error

	// starvedHeads has the tree.HeadID of each head whose next revision turns combining on.
	starvedHeads sync.Map
	// edits and sweeps have the tasks that are writing and reclaiming the objects of a head, by its start key.
	edits  runningTasks
	sweeps sync.Map

	sequence atomic.Uint64
	outboxes *outbox.Service
	reads    readSample
	merges   *merges
	turns    turn.Table

	observed  observedClocks
	deferred  deferredResolves
	layout    *layout
	locations background.SharedCalls[string, *View]
	excerpts  sharedExcerpts

	mutex       sync.Mutex
	views       *cache[string, *View]
	replies     *cache[string, *replyHistory]
	fetches     map[string]*headFetches
	queues      map[string]*queue
	queuedCount int
}

// NewManager returns a Manager for an open directory.
func NewManager(client *storeio.Client, dir *directory.Directory) *Manager {
	headBudget := client.Settings.CacheSize / 3
	m := &Manager{
		Services: client.Services, Store: client, Directory: dir, Objects: newObjects(client, dir.Names, client.Settings.CacheSize-headBudget),
		views: newCache[string, *View](headBudget), fetches: map[string]*headFetches{}, queues: map[string]*queue{},
		replies: newCache[string, *replyHistory](client.Settings.CacheSize / replyCacheRatio),
	}
	m.merges, m.layout = newMerges(), newLayout()
	m.outboxes = outbox.NewService(client, dir.Names, routeHost{m})
	return m
}

// JoinPeers starts peer mode, if it is configured. No other method may be running.
func (m *Manager) JoinPeers() {
	if m.Settings.Peers != nil {
		m.Peers = peer.NewService(m.Store, m.Directory.Names, routeHost{m}, m.Objects)
		m.startFlushingResolves()
		m.Peers.HandleMethod(peer.MethodReserveMerge, "reserve_merge", m.serveReservation)
		m.Peers.HandleMethod(peer.MethodFinishMerge, "finish_merge", m.serveMerge)
		m.Peers.HandleMethod(peer.MethodCreateHead, "create_head", m.serveCreation)
		m.Tasks.StartGoroutine(m.adjustLayout)
		m.Peers.ServeTurns(&m.turns)
		m.Peers.Start()
	}
}

// GetSequence returns a number above those of all GETs and PUTs sent so far. It
// orders events in this process without a clock.
func (m *Manager) GetSequence() uint64 { return m.sequence.Add(1) }

// RequireFresh returns the Freshness that accepts only GETs sent from now on.
func (m *Manager) RequireFresh() Freshness { return Freshness{Sequence: m.GetSequence()} }

// GetCacheSize returns the bytes in both caches.
func (m *Manager) GetCacheSize() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.views.getSize() + m.Objects.getCacheSize()
}

// GetHeadName returns the object name of the head that starts at start.
func (m *Manager) GetHeadName(start string) string {
	return m.Directory.Names.GetHeadName(head.GetID(start))
}

func (m *Manager) getCachedView(start string) *View {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	view, _ := m.views.getValue(start)
	return view
}

// fetchView sends the GET of own. If that succeeds, storeView answers own.
func (m *Manager) fetchView(ctx context.Context, name, start string, cached *View, own *fetch) error {
	cachedETag := objectstore.NoETag
	if cached != nil {
		cachedETag = cached.ETag
	}
	object, err := m.Store.GetObject(ctx, name, cachedETag)
	var view *View
	switch {
	case cached != nil && (errors.Is(err, objectstore.ErrNotModified) || err == nil && object.ETag == cachedETag):
		m.Telemetry.CountEvent(telemetry.CacheHeadHit)
		view = &View{Head: cached.Head, ETag: cachedETag, MemorySize: cached.MemorySize}
	case err != nil:
		return err
	default:
		m.Telemetry.CountEvent(telemetry.CacheHeadMiss)
		if view, err = m.decodeView(start, object, cached); err != nil {
			return err
		}
	}
	view.Sequence, view.RequestedAt, view.IsCongested = own.sequence, own.requestedAt, m.Store.IsCongested(name)
	if cached == nil || view.Head != cached.Head || view.HasAbsorbed {
		m.learnStarts(view)
	}
	view = m.storeView(view)
	if m.OnHeadLoaded != nil && len(view.Intents) > 0 {
		m.OnHeadLoaded(view, false)
	}
	return nil
}

// decodeView decodes a revision that must not precede earlier, which was known before
// the request for object was sent. earlier may be nil.
func (m *Manager) decodeView(start string, object objectstore.Object, earlier *View) (*View, error) {
	if cached := m.getCachedView(start); cached != nil && cached.ETag == object.ETag && earlier != nil && cached.Revision > earlier.Revision {
		return &View{Head: cached.Head, ETag: object.ETag, MemorySize: cached.MemorySize}, nil // A concurrent request has returned the same revision.
	}
	decoded, memorySize, err := head.DecodeHead(start, object.Body)
	if err != nil {
		return nil, &failure.ObjectError{Name: m.GetHeadName(start), Err: err}
	}
	if earlier != nil && decoded.Revision < earlier.Revision {
		return nil, failure.NewCorruptionError(m.GetHeadName(start),
			fmt.Sprintf("revision %d has replaced revision %d", decoded.Revision, earlier.Revision))
	}
	m.observeClocks(decoded)
	return &View{Head: decoded, ETag: object.ETag, MemorySize: memorySize}, nil
}

func (m *Manager) observeClocks(h *head.Head) {
	m.Store.ObserveConvergentMicros(h.GetLatestWriteTime())
	m.observed.observeHead(h)
}

// storeView caches view unless a later revision is cached, and returns the later of the two.
func (m *Manager) storeView(view *View) *View {
	if m.Peers != nil {
		defer m.Peers.NoticeRevision(view.Keys.Start)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	cached, _ := m.views.getValue(view.Keys.Start)
	view = delivery.SelectLaterView(cached, view)
	m.views.setValue(strings.Clone(view.Keys.Start), view)
	m.outboxes.NoticeHead(view)
	if fetches := m.fetches[view.Keys.Start]; fetches != nil {
		fetches.answerFetches(view)
	}
	if q := m.queues[view.Keys.Start]; q != nil {
		q.offerViewLocked(view)
	}
	return view
}

// learnStarts tells the directory which heads view shows to exist, or to be merged.
func (m *Manager) learnStarts(view *View) {
	var starts []string
	for _, link := range view.Links {
		if link.InitialState == "" {
			starts = append(starts, link.Start)
		}
	}
	m.Directory.AddStarts(starts...)
	if view.HasAbsorbed && view.IsActive() {
		m.Directory.RemoveStarts(view.Keys)
	}
}

// IsCombiner reports whether this instance writes hot heads for others.
func (m *Manager) IsCombiner() bool { return m.outboxes.IsCombiner() }
