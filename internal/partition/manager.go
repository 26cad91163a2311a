// Package partition gets requests applied to heads. It routes keys, caches heads
// and nodes, shares one PUT among a process's requests, and flushes, splits and merges.
package partition

import (
	"context"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/instance"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
	"github.com/nuvola-fleet/ledger/internal/delivery/turn"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/partition/cache"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/partition/maintenance"
	"github.com/nuvola-fleet/ledger/internal/partition/objects"
	"github.com/nuvola-fleet/ledger/internal/partition/oracle"
	"github.com/nuvola-fleet/ledger/internal/partition/writer"
	"github.com/nuvola-fleet/ledger/internal/storeio"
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
	Store       *storeio.Client
	Directory   *directory.Directory
	Objects     *objects.Store
	Maintenance *maintenance.Service
	Writers     *writer.Table
	Oracle      *oracle.Oracle
	Planner     Planner
	Prefetcher  Prefetcher
	Watcher     Watcher
	Turns       Turns
	Barriers    Barriers
	Appends     AppendBounds
	// Peers is nil in store-only mode.
	Peers *peer.Service
	// OnFinalStatus sees the final statuses that peers report. It must be set before JoinPeers.
	OnFinalStatus func(head.Status)
	// OnHeadLoaded, if set, sees each head with intents that a GET returns, or that
	// this instance has written as its combiner or owner. It must not block.
	OnHeadLoaded func(view *View, isCombiner bool)

	turns *turn.Table

	observed     observedClocks
	locations    background.SharedCalls[string, *View]
	partialViews sharedPartialViews

	heads   *cache.Heads
	replies *cache.Replies
}

// NewManager returns a Manager for an open directory.
func NewManager(client *storeio.Client, dir *directory.Directory) *Manager {
	headBudget, nodeBudget := divideCacheBudget(client.Settings.CacheSize)
	m := &Manager{
		Services: client.Services, Store: client, Directory: dir, Objects: objects.NewStore(client, dir.Names, nodeBudget),
		Oracle: oracle.NewOracle(client, dir.Names),
	}
	m.Planner, m.Prefetcher, m.Watcher, m.Turns, m.Barriers = Planner{m}, Prefetcher{m}, Watcher{m}, Turns{m}, Barriers{m}
	m.Appends = AppendBounds{manager: m, rounds: delivery.NewFetches[uint64](m.Tasks, m.GetSequence)}
	m.heads = cache.NewHeads(client, dir.Names, headBudget, routeHost{m})
	m.heads.LendSpace(m.Objects.BorrowCacheSpace)
	cache.FollowMemoryLimit(m.Tasks.GetContext(), m.Settings.CacheSize, m.GetCacheSize, m.setCacheBudget)
	m.replies = cache.NewReplies(m.heads)
	m.turns = turn.NewTable(client.Settings.GetWallMicros, client.GetDelay)
	context.AfterFunc(m.Tasks.GetContext(), m.turns.StopTimers)
	m.Maintenance = maintenance.NewService(client, dir, m.heads, m.Objects, routeHost{m})
	m.Writers = writer.NewTable(writer.Dependencies{
		Store: client, Names: dir.Names, Router: routeHost{m}, Heads: m.heads, Nodes: m.Objects, Maintenance: m.Maintenance, Turns: m.turns,
		GetMaxWallMicros:     m.GetMaxWallMicros,
		NoticeFinalStatus:    func(status head.Status) { m.OnFinalStatus(status) },
		NoticeWrittenIntents: func(view *View) { m.noticeIntents(view, true) },
	})
	return m
}

// JoinPeers starts peer mode, if it is configured. No other method may be running.
func (m *Manager) JoinPeers() {
	if m.Settings.Peers != nil {
		m.Peers = peer.NewService(m.Store, m.Directory.Names, routeHost{m}, m.Objects, m.Writers.Outboxes.Mailboxes)
		m.Objects.RequestNode, m.Peers.Mesh.HasFormat = m.Peers.RequestNode, m.Directory.Format.HasFormat
		m.Writers.ServePeers(m.Peers)
		m.Maintenance.ServePeers(m.Peers)
		m.Peers.HandleMethod(peer.MethodPrefetchHead, "prefetch_head", m.Prefetcher.servePrefetch)
		m.Peers.HandleMethod(methodBoundAppends, "peer.bound_appends", m.Appends.serveBound)
		m.Peers.ServeTurns(m.turns)
		m.Peers.Start()
	}
}

// GetSequence returns a number above those of all GETs and PUTs sent so far. It
// orders events in this process without a clock.
func (m *Manager) GetSequence() uint64 { return m.heads.GetSequence() }

// RequireFresh returns the Freshness that accepts only GETs sent from now on.
func (m *Manager) RequireFresh() Freshness { return Freshness{Sequence: m.GetSequence()} }

// GetCacheSize returns the bytes in both caches.
func (m *Manager) GetCacheSize() int {
	return m.heads.GetSize() + m.Objects.GetCacheSize()
}

func divideCacheBudget(budget int) (headBudget, nodeBudget int) { return budget / 3, budget - budget/3 }

func (m *Manager) setCacheBudget(budget int) {
	headBudget, nodeBudget := divideCacheBudget(budget)
	m.heads.SetBudget(headBudget)
	m.Objects.SetCacheBudget(nodeBudget)
}

// GetHeadName returns the object name of the head that starts at start.
func (m *Manager) GetHeadName(start string) string {
	return m.Directory.Names.GetHeadName(head.GetID(start))
}

func (m *Manager) observeClocks(h *head.Contents, latestWriteTime uint64) {
	m.Store.ObserveConvergentMicros(latestWriteTime)
	m.Store.ObserveStoredWallMicros(h.MaxWallTime)
	m.Store.ObserveMaxOffsetVersion(h.GetClockOffsetVersion())
	m.observed.clock.RaiseValue(h.Clock)
	m.Oracle.ObserveVersion(h.GetOracleVersion())
	m.Directory.Format.ObserveHeadFormat(h.FormatVersion)
}

func (h routeHost) NoticeDecodedHead(decoded *head.Head) {
	h.observeClocks(&decoded.Contents, decoded.GetLatestWriteTime())
}

func (h routeHost) NoticeFetchedLinks(view *View) { h.Directory.LearnStarts(view.Contents) }

func (h routeHost) NoticeFetchedIntents(view *View) { h.noticeIntents(view, false) }

func (m *Manager) noticeIntents(view *View, isCombiner bool) {
	if m.OnHeadLoaded != nil {
		m.OnHeadLoaded(view, isCombiner)
	}
}

func (h routeHost) NoticeCachedViewLocked(view *View) {
	h.Writers.NoticeView(view)
}

func (h routeHost) NoticeCachedView(view *View) {
	if h.Peers != nil {
		h.Peers.Notifier.NoticeRevision(view.Keys.Start)
	}
}

// IsCombiner reports whether this instance writes hot heads for others.
func (m *Manager) IsCombiner() bool { return m.Writers.Outboxes.IsCombiner() }
