package peer

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/slicing"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// maxSlicedHeadCount bounds the heads whose slices an instance knows, and maxSampledHeadCount those whose reads it samples.
const (
	maxSlicedHeadCount  = 4096
	maxSampledHeadCount = 256
)

// SliceMaps has the latest known slicing.Map of each head. The owner plans it. Each read carries the
// version that its sender has, and the reply carries a later map. Replicas pass it to a new owner.
type SliceMaps struct {
	*Endpoint

	// byStart has each knownMap. mutex guards changes to it, and storeOrder, which evicts the map that was stored longest ago.
	byStart    sync.Map
	mutex      sync.Mutex
	storeOrder *simplelru.LRU[string, struct{}]
	// sampledHeads has the heads whose reads this instance has counted as their owner.
	sampledHeads *lru.Cache[string, *sampledHead]
	// startedCount counts this instance's notifications, and its answered reads that suit a replica. The load of a head has no refused reads either.
	startedCount atomic.Uint64
}

type knownMap struct {
	slicing.Map
	// beforeSplit has the slices from before the head's last split, which the new heads inherit.
	beforeSplit []slicing.Slice
	// upperStart is set for a head without slices that is absorbing the head at that key.
	upperStart string
	// parentStart is set for a head without a map. A link of the head at that key first showed it at linkedAt.
	parentStart string
	linkedAt    time.Time
}

type sampledHead struct {
	mutex   sync.Mutex
	planner slicing.Planner
	// The last plan was at plannedAt, when the head had keys and sliceMaps.startedCount was startedCount.
	plannedAt    time.Time
	keys         keyrange.Range
	startedCount uint64
}

func newSliceMaps(endpoint *Endpoint) *SliceMaps {
	m := &SliceMaps{Endpoint: endpoint}
	// Both fail only for a size below 1.
	m.storeOrder, _ = simplelru.NewLRU(maxSlicedHeadCount, func(start string, _ struct{}) { m.byStart.Delete(start) })
	m.sampledHeads, _ = lru.New[string, *sampledHead](maxSampledHeadCount)
	return m
}

func (m *SliceMaps) getMap(start string) slicing.Map { return m.getKnownMap(start).Map }

func (m *SliceMaps) getKnownMap(start string) knownMap {
	stored, _ := m.byStart.Load(start)
	known, _ := stored.(knownMap)
	return known
}

// StoreSliceMap ignores next unless it is later than the known map of the head at start.
func (m *SliceMaps) StoreSliceMap(start string, next slicing.Map) {
	if next.Version == 0 {
		return // Most replies have no later map.
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if known := m.getKnownMap(start); next.Version > known.Version {
		if len(known.Slices) > 0 && len(next.Slices) > 0 && !next.GetKeys().ContainsRange(known.GetKeys()) {
			known.beforeSplit = known.Slices
		}
		m.storeMapLocked(start, knownMap{Map: next, beforeSplit: known.beforeSplit})
	}
}

func (m *SliceMaps) storeMapLocked(start string, known knownMap) {
	start = strings.Clone(start)
	m.byStart.Store(start, known)
	m.storeOrder.Add(start, struct{}{})
}

// RecordMerge reports that the head at lowerStart absorbs the one at upperStart. Without slices, its map does not show where it ended.
func (m *SliceMaps) RecordMerge(lowerStart, upperStart string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if known := m.getKnownMap(lowerStart); len(known.Slices) == 0 && known.upperStart != upperStart {
		known.upperStart = strings.Clone(upperStart)
		m.storeMapLocked(lowerStart, known)
	}
}

// recordLinks notes the parent of each head in links that has no map yet.
func (m *SliceMaps) recordLinks(parentStart string, links []head.Link) {
	if len(links) == 0 || m.getMap(parentStart).Version == 0 {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, link := range links {
		if known := m.getKnownMap(link.Start); known.Version == 0 && known.parentStart == "" {
			known.parentStart, known.linkedAt = strings.Clone(parentStart), time.Now()
			m.storeMapLocked(link.Start, known)
		}
	}
}

// findFormerSlices returns the slices that had keys before a split or a merge of the head at start, whose own map lacks them.
func (m *SliceMaps) findFormerSlices(start string, keys keyrange.Range) slicing.Map {
	if upper := m.getUpperMap(start); upper.OverlapsKeys(keys) {
		return upper
	}
	known := m.getKnownMap(start)
	// A head that has no map after its owner's first plan needs no replica.
	if known.parentStart != "" && time.Since(known.linkedAt) < 2*m.Settings.SlicePlanInterval {
		return m.getParentSlices(known.parentStart, keys)
	}
	return slicing.Map{Slices: known.beforeSplit}
}

// getParentSlices returns the slices of the head at parentStart from when it owned keys.
func (m *SliceMaps) getParentSlices(parentStart string, keys keyrange.Range) slicing.Map {
	parent := m.getKnownMap(parentStart)
	if parent.FindSlice(tree.SectionLive, keys, false) == nil {
		parent.Slices = parent.beforeSplit
	}
	return parent.Map
}

// getUpperMap returns the map of the head that followed the one at start when that got its map.
func (m *SliceMaps) getUpperMap(start string) slicing.Map {
	known := m.getKnownMap(start)
	if len(known.Slices) > 0 {
		known.upperStart = known.GetKeys().End
	}
	if known.upperStart == "" {
		return slicing.Map{}
	}
	return m.getMap(known.upperStart)
}

// putLaterMap appends the map of the head at start if the receiver, which has knownVersion, lacks it. Otherwise it appends the zero Map.
func (m *SliceMaps) putLaterMap(e *codec.Encoder, start string, knownVersion uint64) {
	known := m.getMap(start)
	if known.Version <= knownVersion {
		known = slicing.Map{}
	}
	slicing.PutMap(e, known)
}

// GetSliceMap returns the slices to which this instance sends the reads of the head at start.
func (m *SliceMaps) GetSliceMap(start string) slicing.Map {
	if m.Mesh.IsIsolated() {
		return slicing.Map{} // A replica has no mailbox.
	}
	return m.getMap(start)
}

// canCallerUseReplicas reports whether the caller of the handler with ctx reads the nodes of the head at start from replicas.
func (m *SliceMaps) canCallerUseReplicas(ctx context.Context, start string) bool {
	return len(m.GetSliceMap(start).Slices) > 0 && !isMailboxCall(ctx)
}

// recordLoad counts load of a head that this instance owns. It plans the slices when that is due.
func (m *SliceMaps) recordLoad(owned *head.Slice, load slicing.Load) {
	start := owned.Keys.Start
	if m.Mesh.IsIsolated() {
		m.sampledHeads.Remove(start) // The reads return with the network, and then need the same replicas.
		return
	}
	sampled, found := m.sampledHeads.Get(start)
	if !found {
		sampled = &sampledHead{plannedAt: time.Now(), startedCount: m.startedCount.Load()}
		m.sampledHeads.Add(strings.Clone(start), sampled)
	}
	sampled.mutex.Lock()
	defer sampled.mutex.Unlock()
	sampled.planner.RecordLoad(load)
	elapsed := time.Since(sampled.plannedAt)
	if elapsed < m.Settings.SlicePlanInterval && sampled.keys == owned.Keys || !owned.IsActive() || !m.ownsHead(start) {
		return
	}
	current := m.getMap(start)
	next := slicing.FitSlices(m.listInheritedSlices(current, owned), owned.Keys, m.Mesh.GenerateUnitID)
	if sampled.keys = owned.Keys.CloneBounds(); elapsed >= m.Settings.SlicePlanInterval {
		startedCount := m.startedCount.Load()
		next = sampled.planner.PlanSlices(next, owned.Keys, elapsed, slicing.Limits{
			MinRate: m.Settings.MinReplicaReadRate, MemberRate: float64(startedCount-sampled.startedCount) / elapsed.Seconds(), MemberCount: m.Mesh.GetWorkerCount(),
			IsOverloaded: m.Overload.HasMetOverload(),
			CacheCount:   float64(owned.Summaries[tree.SectionLive].ByteCount) / float64(max(m.Settings.CacheSize/2, 1)),
		}, m.Mesh.GenerateUnitID)
		sampled.plannedAt, sampled.startedCount = time.Now(), startedCount
	}
	if planned := current.ReplaceSlices(next, m.Settings.GetRandom(), m.Mesh.GenerateUnitID); planned.Version != current.Version {
		m.Telemetry.CountEvent(telemetry.ReplicaSlicesChanged)
		m.StoreSliceMap(start, planned)
	}
}

// listInheritedSlices returns the slices of current, and those of the head that owned was split from or has absorbed.
func (m *SliceMaps) listInheritedSlices(current slicing.Map, owned *head.Slice) []slicing.Slice {
	switch {
	case len(current.Slices) == 0 && m.getUpperMap(owned.Keys.Start).OverlapsKeys(owned.Keys):
		return m.getUpperMap(owned.Keys.Start).Slices
	case current.Version == 0:
		return slices.DeleteFunc(slices.Clone(m.getParentSlices(owned.Parent, owned.Keys).Slices), func(slice slicing.Slice) bool {
			return slice.Keys.Start < owned.Keys.Start // Its replicas stay with the lower head.
		})
	case len(current.Slices) > 0 && !current.GetKeys().ContainsRange(owned.Keys):
		return slices.Concat(current.Slices, m.getUpperMap(owned.Keys.Start).Slices)
	}
	return current.Slices
}

func (p *Endpoint) ownsHead(start string) bool {
	owner, found := p.Mesh.FindOwner(HashHead(start))
	return found && owner == p.Mesh.GetSelf()
}
