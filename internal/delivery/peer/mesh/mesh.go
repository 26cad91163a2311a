// Package mesh lets the instances of a database find and call each other. It knows nothing of heads.
//
// The roster, one object in the store, lists the members and their keys. The assignment, another one, lists the members
// of the busy units. Each instance decides alone which members are healthy, so two instances can disagree about
// an owner. A call that fails may have been handled, or may be later.
package mesh

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/instance"
	"github.com/nuvola-fleet/ledger/internal/base/transport"
	"github.com/nuvola-fleet/ledger/internal/placement"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// MemberID is the non-zero ID of one open instance.
type MemberID = placement.MemberID

// Method selects a Handler.
type Method byte

// Handler serves one call in its own goroutine, and owns payload. ctx ends when the caller's
// connection does, when the instance resigns, or after a bounded time. The caller receives
// ErrUnavailable and ErrOverloaded as such, and any other error as a RemoteError. Only a call without any effect may end with transport.ErrRefused.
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

	store       *storeio.Client
	names       storeio.Names
	self        Member
	handlers    [256]Handler
	prepareMove MovePreparer

	view        atomic.Pointer[view]
	refresher   refresher
	service     service
	work        work
	coordinator coordinator
	// isFetching is set during a fetch of the assignment from a peer. tableChanged has a value after a new roster or assignment.
	isFetching   atomic.Bool
	tableChanged chan struct{}
	// handoverAt is the uptime at which this instance last gained a unit from another member, or 0.
	handoverAt atomic.Int64
	// Tests replace getLag and getCPUTime.
	getLag, getCPUTime func() time.Duration
	// pingTime and callTimes, which is indexed by Method, are measured over all members.
	pingTime    durationEstimator
	callTimes   [256]durationEstimator
	falseAlarms falseAlarms

	// isRejected means that the store has rejected the last GET of the roster. The instance then calls no owner.
	isRejected atomic.Bool
	// mayBeEvicted means that the instance has reached neither a member nor the store for long enough to be evicted.
	mayBeEvicted atomic.Bool
	cpu          cpuMonitor
	isolation    isolation

	// mutex guards these fields, those of the peers, and changes to view.
	mutex sync.Mutex
	peers map[MemberID]*peer
	// checkCount counts the running calls of checkPeer.
	checkCount int
	// calledAt is the start of the last call, and recoveredAt the end of the last long outage of a member.
	calledAt, recoveredAt time.Time
}

// NewMesh returns a Mesh on the transport Settings.Peers. If that is nil, it never joins.
func NewMesh(store *storeio.Client, names storeio.Names) *Mesh {
	m := &Mesh{
		Services: store.Services, store: store, names: names, peers: map[MemberID]*peer{}, tableChanged: make(chan struct{}, 1),
		getLag: store.Overload.GetCurrentLag, getCPUTime: store.Settings.GetCPUTime,
	}
	m.view.Store(&view{replaced: make(chan struct{})})
	m.view.Load().table.Store(placement.NewTable(nil, &placement.Assignment{}))
	m.refresher.requested, m.refresher.finished = make(chan struct{}, 1), make(chan struct{})
	if m.Settings.Peers != nil {
		m.self = Member{ID: placement.MakeMemberID(m.Settings.GetRandom(), !m.Settings.IsPeerClient && !m.Settings.DeclineCombinerRole), Endpoint: m.Settings.Peers.GetEndpoint()}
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
	m.Tasks.StartGoroutine(m.checkOwnAddress)
	m.Tasks.StartGoroutine(m.monitorMembers)
	if m.self.ID.IsWorker() {
		m.Tasks.StartGoroutine(m.monitorFitness)
		m.Tasks.StartGoroutine(m.sendReports)
	}
	m.Tasks.StartGoroutine(m.verifySuccessors)
	m.Tasks.BeginTask()
	m.Tasks.StartGoroutine(func(ctx context.Context) {
		defer m.Tasks.EndTask()
		m.runMembership(ctx)
	})
}

// GetSelf returns the ID of this instance, or 0 in store-only mode.
func (m *Mesh) GetSelf() MemberID { return m.self.ID }

// GetRosterSize is GetMemberCount that does not require this instance to have joined.
func (m *Mesh) GetRosterSize() int { return len(m.view.Load().ids) }

// GetMemberCount returns the size of the roster, or 0 while this instance is not in it.
func (m *Mesh) GetMemberCount() int {
	if current := m.view.Load(); current.hasJoined {
		return len(current.ids)
	}
	return 0
}

// GetTimeOutsideRoster returns for how long this instance has been waiting to join, at its start or after an eviction.
func (m *Mesh) GetTimeOutsideRoster() (elapsed time.Duration, isOutside bool) {
	if m.mayBeEvicted.Load() {
		return 0, true
	}
	current := m.view.Load()
	return m.store.GetUptime() - current.changedAt, !current.hasJoined
}

// isMember reports whether the other members accept the messages of this instance, as far as it knows.
func (m *Mesh) isMember() bool { return !m.mayBeEvicted.Load() && m.view.Load().hasJoined }
