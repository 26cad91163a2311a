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
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/instance"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery/outbox"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// View is a stored revision of a head, and when it is known to have been current.
type View struct {
	*head.Head
	ETag objectstore.ETag
	// The revision was current at some time after this point in Manager's
	// sequence, which was at RequestedAt.
	Sequence    uint64
	RequestedAt time.Time
	memorySize  int
	// isCongested means that the store was overloaded with the head when its GET ended.
	isCongested bool
}

// GetMemorySize estimates the bytes that v retains.
func (v *View) GetMemorySize() int { return v.memorySize }

// Freshness says which views a caller accepts. The zero value accepts all.
type Freshness struct {
	// Sequence, from Manager.GetSequence, excludes GETs that were sent before that call.
	Sequence uint64
	// MaxAge, if set, excludes GETs that were sent longer ago.
	MaxAge time.Duration
}

func (f Freshness) acceptsRequest(sequence uint64, requestedAt time.Time) bool {
	return sequence >= f.Sequence && (f.MaxAge == 0 || time.Since(requestedAt) < f.MaxAge)
}

// Manager is one instance's access to all partitions.
type Manager struct {
	instance.Services
	Store     *storeio.Client
	Directory *directory.Directory
	Objects   *Objects
	// OnHeadLoaded, if set, sees each head with intents that a GET returns, or that
	// this instance has written as its combiner. It must not block.
	OnHeadLoaded func(view *View, isCombiner bool)
	// SweepObjects, if set, runs after a flush or a merge. It reclaims objects that were
	// written for view's head and never installed, and returns the new SweptRevision.
	SweepObjects func(ctx context.Context, view *View) (uint64, error)

	sequence atomic.Uint64
	combiner *outbox.Service
	hints    *lru.Cache[string, CombinedHead]
	reads    readSample
	merges   merges

	observed observedClocks

	mutex       sync.Mutex
	views       *cache[string, *View]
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
	}
	m.hints, _ = lru.New[string, CombinedHead](maxHintCount) // Fails only for a size below 1.
	m.merges.proposed, m.merges.absorbing = map[string]bool{}, map[string]*absorption{}
	m.combiner = outbox.NewService(client, dir.Names, m.receiveRequests, m.wakeQueues)
	return m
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

func (m *Manager) fetchView(ctx context.Context, name, start string, cached *View, own *fetch) (*View, error) {
	cachedETag := objectstore.NoETag
	if cached != nil {
		cachedETag = cached.ETag
	}
	object, err := m.Store.GetObject(ctx, name, cachedETag)
	var view *View
	switch {
	case cached != nil && (errors.Is(err, objectstore.ErrNotModified) || err == nil && object.ETag == cachedETag):
		m.Telemetry.CountEvent(telemetry.CacheHeadHit)
		view = &View{Head: cached.Head, ETag: cachedETag, memorySize: cached.memorySize}
	case err != nil:
		return nil, err
	default:
		m.Telemetry.CountEvent(telemetry.CacheHeadMiss)
		if view, err = m.decodeView(start, object, cached); err != nil {
			return nil, err
		}
		m.learnLinks(view)
	}
	view.Sequence, view.RequestedAt, view.isCongested = own.sequence, own.requestedAt, m.Store.IsCongested(name)
	if view = m.storeView(view); view.HasAbsorbed && view.IsActive() {
		m.Directory.RemoveStarts(view.Keys)
	}
	if m.OnHeadLoaded != nil && len(view.Intents) > 0 {
		m.OnHeadLoaded(view, false)
	}
	return view, nil
}

// decodeView decodes a revision that must not precede earlier, which was known before
// the request for object was sent. earlier may be nil.
func (m *Manager) decodeView(start string, object objectstore.Object, earlier *View) (*View, error) {
	decoded, memorySize, err := head.DecodeHead(start, object.Body)
	if err != nil {
		return nil, &failure.ObjectError{Name: m.GetHeadName(start), Err: err}
	}
	if earlier != nil && decoded.Revision < earlier.Revision {
		return nil, failure.NewCorruptionError(m.GetHeadName(start),
			fmt.Sprintf("revision %d has replaced revision %d", decoded.Revision, earlier.Revision))
	}
	m.Store.ObserveHintMicros(decoded.GetLatestHintTime())
	m.observed.observeHead(decoded)
	return &View{Head: decoded, ETag: object.ETag, memorySize: memorySize}, nil
}

// storeView caches view unless a later revision is cached, and returns the later of the two.
func (m *Manager) storeView(view *View) *View {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	cached, _ := m.views.getValue(view.Keys.Start)
	view = selectLaterView(cached, view)
	m.views.setValue(strings.Clone(view.Keys.Start), view)
	m.updateHint(view)
	if q := m.queues[view.Keys.Start]; q != nil {
		q.offerViewLocked(view)
	}
	return view
}

// selectLaterView returns the higher revision with the later sequence of the
// two views: if a revision was current after some point, so is each later one.
func selectLaterView(first, second *View) *View {
	if first == nil {
		return second
	}
	if first.Revision > second.Revision {
		first, second = second, first
	}
	if first.Sequence <= second.Sequence {
		return second
	}
	later := *second
	later.Sequence, later.RequestedAt = first.Sequence, first.RequestedAt
	return &later
}

// learnLinks tells the directory of the heads that view's links show to exist.
func (m *Manager) learnLinks(view *View) {
	var starts []string
	for _, link := range view.Links {
		if link.InitialState == "" {
			starts = append(starts, link.Start)
		}
	}
	m.Directory.AddStarts(starts...)
}
