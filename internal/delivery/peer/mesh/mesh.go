// Package mesh lets the instances of a database find and call each other. It knows nothing of heads.
//
// The roster, one object in the store, lists the members and their keys. Each instance decides
// alone which members are healthy, so two instances can disagree about an owner. A call that fails
// may have been handled, or may be later.
package mesh

import (
	"context"
	"errors"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/instance"
	"github.com/nuvola-fleet/ledger/internal/base/transport"
	"github.com/nuvola-fleet/ledger/internal/placement"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// Method selects a Handler.
type Method byte

// Handler serves one call in its own goroutine, and owns payload. ctx ends when the caller's
// connection does, when the instance resigns, or after a bounded time. The caller receives
// ErrUnavailable and ErrOverloaded as such, and any other error as a RemoteError.
type Handler func(ctx context.Context, payload []byte) ([]byte, error)

// MaxPayloadSize bounds the payload of a call and of its reply.
const MaxPayloadSize = transport.MaxPayloadSize

var (
	// ErrUnavailable means that the member is dead, paused, unreachable or has resigned.
	ErrUnavailable = errors.New("peer is unavailable")
	// ErrOverloaded means that a bounded queue is full.
	ErrOverloaded = transport.ErrOverloaded
)

// RemoteError is the text of an error that a Handler returned.
type RemoteError string

func (e RemoteError) Error() string { return "peer returned an error: " + string(e) }

// Mesh is one instance's membership.
type Mesh struct {
	instance.Services

	store    *storeio.Client
	names    storeio.Names
	self     Member
	handlers [256]Handler

	view         atomic.Pointer[view]
	refresher    refresher
	service      service
	meter        placement.Meter
	measureDelay func(context.Context, time.Duration) time.Duration
	// pingTime and callTimes, which is indexed by Method, are measured over all members.
	pingTime  durationEstimator
	callTimes [256]durationEstimator

	// isRejected means that the store has rejected the last GET of the roster. The instance then calls no owner.
	isRejected atomic.Bool
	// isolatedAt is set once several members have become unreachable since the last reply of any. It may be in the future.
	isolatedAt atomic.Pointer[time.Time]

	// mutex guards these fields, those of the peers, and changes to view.
	mutex sync.Mutex
	peers map[MemberID]*peer
	// lostCount members have become unreachable since the last reply, the first at firstLostAt.
	lostCount   int
	firstLostAt time.Time
}

// NewMesh returns a Mesh on the transport Settings.Peers. If that is nil, it never joins.
func NewMesh(store *storeio.Client, names storeio.Names) *Mesh {
	m := &Mesh{Services: store.Services, store: store, names: names, peers: map[MemberID]*peer{}, measureDelay: background.MeasureSchedulingDelay}
	m.view.Store(&view{replaced: make(chan struct{})})
	m.refresher.requested, m.refresher.finished = make(chan struct{}, 1), make(chan struct{})
	if m.Settings.Peers != nil {
		m.self = Member{ID: makeMemberID(m.Settings.GetRandom(), roleWorker), Endpoint: m.Settings.Peers.GetEndpoint()}
		m.service.beginTerm()
	}
	return m
}

// HandleMethod registers handler. It must precede Start.
func (m *Mesh) HandleMethod(method Method, handler Handler) { m.handlers[method] = handler }

// Start joins in the background. The instance leaves when its storeio.Client begins to close.
func (m *Mesh) Start() {
	if m.Settings.Peers == nil {
		return
	}
	m.Tasks.StartGoroutine(func(ctx context.Context) { m.Settings.Peers.ServeRequests(ctx, (*server)(m)) })
	m.Tasks.StartGoroutine(m.followRoster)
	m.Tasks.StartGoroutine(m.connectNewMembers)
	m.Tasks.StartGoroutine(m.monitorMembers)
	m.Tasks.StartGoroutine(m.monitorLag)
	m.Tasks.StartGoroutine(m.verifySuccessors)
	m.Tasks.BeginTask()
	m.Tasks.StartGoroutine(func(ctx context.Context) {
		defer m.Tasks.EndTask()
		m.runMembership(ctx)
	})
}

// RefreshRoster waits for a GET of the roster, or until ctx ends.
func (m *Mesh) RefreshRoster(ctx context.Context) { m.refreshView(ctx) }

// GetSelf returns the ID of this instance, or 0 in store-only mode.
func (m *Mesh) GetSelf() MemberID { return m.self.ID }

// GetMemberCount returns the size of the roster, or 0 while this instance is not in it.
func (m *Mesh) GetMemberCount() int {
	if current := m.view.Load(); current.hasJoined {
		return len(current.ids)
	}
	return 0
}

// FindOwner returns the best healthy member, or else the best CPU-limited one, among the three that rank highest for
// hash. If those are down, it returns the best member that is not, unless this instance seems to reach none.
func (m *Mesh) FindOwner(hash uint64) (MemberID, bool) {
	current := m.view.Load()
	if !current.hasJoined || m.isRejected.Load() {
		return 0, false
	}
	var limitedOwner MemberID
	for _, index := range rankMembers(current.ids, hash) {
		if index < 0 {
			break
		}
		if isDown, isCPULimited := m.getHealth(current, index); !isDown && !isCPULimited {
			return current.ids[index], true
		} else if !isDown && limitedOwner == 0 {
			limitedOwner = current.ids[index]
		}
	}
	if limitedOwner != 0 || m.isIsolated() {
		return limitedOwner, limitedOwner != 0
	}
	var available []MemberID
	for index, id := range current.ids {
		if isDown, _ := m.getHealth(current, index); !isDown {
			available = append(available, id)
		}
	}
	if len(available) == 0 {
		return 0, false
	}
	return FindOwnerAmong(available, hash), true
}

// IsHealthy reports whether this instance is neither resigned, closing nor short of CPU.
func (m *Mesh) IsHealthy() bool { return m.isServing() && !m.service.isCPULimited.Load() }

func (m *Mesh) isIsolated() bool {
	isolatedAt := m.isolatedAt.Load()
	return isolatedAt != nil && time.Now().After(*isolatedAt)
}

func (m *Mesh) getHealth(current *view, index int) (isDown, isCPULimited bool) {
	if current.ids[index] == m.self.ID {
		return !m.isServing(), m.service.isCPULimited.Load()
	}
	return current.isDown[index].Load() || m.isIsolated(), current.isCPULimited[index].Load()
}

// rankMembers returns the indexes of the ids with the highest scores, padded with -1.
func rankMembers(ids []MemberID, hash uint64) [3]int {
	hash = mixBits(hash)
	indexes := [3]int{-1, -1, -1}
	var first, second, third uint64
	for index, id := range ids {
		switch score := mixBits(uint64(id)^hash) * mixMultiplier; {
		case score < third:
		case score < second:
			third, indexes[2] = score, index
		case score < first:
			second, third, indexes = score, second, [3]int{indexes[0], index, indexes[1]}
		default:
			first, second, third, indexes = score, first, second, [3]int{index, indexes[0], indexes[1]}
		}
	}
	return indexes
}

// mixMultiplier is 2^64 divided by the golden ratio.
const mixMultiplier = 0x9e3779b97f4a7c15

func mixBits(value uint64) uint64 {
	high, low := bits.Mul64(value, mixMultiplier)
	return high ^ low
}
