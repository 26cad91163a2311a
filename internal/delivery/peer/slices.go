package peer

import (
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

// sliceMaps has the latest known slicing.Map of each head. The owner plans it. Each read carries the
// version that its sender has, and the reply carries a later map. Replicas pass it to a new owner.
type sliceMaps struct {
	mutex   sync.Mutex
	byStart *simplelru.LRU[string, knownMap]
	// sampledHeads has the heads whose reads this instance has counted as their owner.
	sampledHeads *lru.Cache[string, *sampledHead]
	// startedCount counts this instance's notifications, and its answered reads that suit a replica. The load of a head has no refused reads either.
	startedCount atomic.Uint64
}

type knownMap struct {
	slicing.Map
	// beforeSplit has the slices from before the head's last split, which the new heads inherit.
	beforeSplit []slicing.Slice
}

type sampledHead struct {
	mutex   sync.Mutex
	planner slicing.Planner
	// The last plan was at plannedAt, when the head had keys and sliceMaps.startedCount was startedCount.
	plannedAt    time.Time
	keys         keyrange.Range
	startedCount uint64
}

func newSliceMaps() *sliceMaps {
	m := &sliceMaps{}
	// Both fail only for a size below 1.
	m.byStart, _ = simplelru.NewLRU[string, knownMap](maxSlicedHeadCount, nil)
	m.sampledHeads, _ = lru.New[string, *sampledHead](maxSampledHeadCount)
	return m
}

func (m *sliceMaps) getMap(start string) slicing.Map { return m.getKnownMap(start).Map }

func (m *sliceMaps) getKnownMap(start string) knownMap {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	known, _ := m.byStart.Get(start)
	return known
}

// StoreSliceMap ignores next unless it is later than the known map of the head at start.
func (s *Service) StoreSliceMap(start string, next slicing.Map) {
	m := s.sliceMaps
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if known, _ := m.byStart.Get(start); next.Version > known.Version {
		if len(known.Slices) > 0 && len(next.Slices) > 0 && !next.GetKeys().ContainsRange(known.GetKeys()) {
			known.beforeSplit = known.Slices
		}
		m.byStart.Add(strings.Clone(start), knownMap{next, known.beforeSplit})
	}
}

// putLaterMap appends the map of the head at start if the receiver, which has knownVersion, lacks it. Otherwise it appends the zero Map.
func (m *sliceMaps) putLaterMap(e *codec.Encoder, start string, knownVersion uint64) {
	known := m.getMap(start)
	if known.Version <= knownVersion {
		known = slicing.Map{}
	}
	slicing.PutMap(e, known)
}

// GetSliceMap returns the slices to which this instance sends the reads of the head at start.
func (s *Service) GetSliceMap(start string) slicing.Map {
	if s.Mesh.IsIsolated() {
		return slicing.Map{} // A replica has no mailbox.
	}
	return s.sliceMaps.getMap(start)
}

// recordLoad counts load of a head that this instance owns. It plans the slices when that is due.
func (s *Service) recordLoad(owned *head.Slice, load slicing.Load) {
	start := owned.Keys.Start
	if s.Mesh.IsIsolated() {
		s.sliceMaps.sampledHeads.Remove(start) // The reads return with the network, and then need the same replicas.
		return
	}
	sampled, found := s.sliceMaps.sampledHeads.Get(start)
	if !found {
		sampled = &sampledHead{plannedAt: time.Now(), startedCount: s.sliceMaps.startedCount.Load()}
		s.sliceMaps.sampledHeads.Add(strings.Clone(start), sampled)
	}
	sampled.mutex.Lock()
	defer sampled.mutex.Unlock()
	sampled.planner.RecordLoad(load)
	elapsed := time.Since(sampled.plannedAt)
	if elapsed < s.Settings.SlicePlanInterval && sampled.keys == owned.Keys || !owned.IsActive() || !s.ownsHead(start) {
		return
	}
	current := s.sliceMaps.getMap(start)
	next := slicing.FitSlices(s.listInheritedSlices(current, owned), owned.Keys, s.Mesh.GenerateUnitID)
	if sampled.keys = owned.Keys.CloneBounds(); elapsed >= s.Settings.SlicePlanInterval {
		startedCount := s.sliceMaps.startedCount.Load()
		next = sampled.planner.PlanSlices(next, owned.Keys, elapsed, slicing.Limits{
			MinRate: s.Settings.MinReplicaReadRate, MemberRate: float64(startedCount-sampled.startedCount) / elapsed.Seconds(), MemberCount: s.Mesh.GetWorkerCount(),
			IsOverloaded: s.Overload.HasMetOverload(),
			CacheCount:   float64(owned.Summaries[tree.SectionLive].ByteCount) / float64(max(s.Settings.CacheSize/2, 1)),
		}, s.Mesh.GenerateUnitID)
		sampled.plannedAt, sampled.startedCount = time.Now(), startedCount
	}
	if planned := current.ReplaceSlices(next, s.Settings.GetRandom(), s.Mesh.GenerateUnitID); planned.Version != current.Version {
		s.Telemetry.CountEvent(telemetry.ReplicaSlicesChanged)
		s.StoreSliceMap(start, planned)
	}
}

// listInheritedSlices returns the slices of current, and those of the head that owned was split from or has absorbed.
func (s *Service) listInheritedSlices(current slicing.Map, owned *head.Slice) []slicing.Slice {
	switch {
	case current.Version == 0:
		parent := s.sliceMaps.getKnownMap(owned.Parent)
		if parent.FindSlice(tree.SectionLive, owned.Keys, false) == nil {
			parent.Slices = parent.beforeSplit
		}
		return slices.DeleteFunc(slices.Clone(parent.Slices), func(slice slicing.Slice) bool {
			return slice.Keys.Start < owned.Keys.Start // Its replicas stay with the lower head.
		})
	case len(current.Slices) > 0 && !current.GetKeys().ContainsRange(owned.Keys):
		return slices.Concat(current.Slices, s.sliceMaps.getMap(current.GetKeys().End).Slices)
	}
	return current.Slices
}

func (s *Service) ownsHead(start string) bool {
	owner, found := s.Mesh.FindOwner(HashHead(start))
	return found && owner == s.Mesh.GetSelf()
}
