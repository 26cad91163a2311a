package partition

import (
	"cmp"
	"context"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/layout"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// layoutState has what an instance needs to carry out the decisions of package layout.
type layoutState struct {
	mutex sync.Mutex
	// pauses has the heads that are reserved for a split or merge, by start key.
	pauses map[string]flushPause
	// demands has the heads whose lower boundary is due for a check, with their requests per second.
	demands map[string]float64

	calls   layout.CallSample
	flushed *layout.FlushSample

	delegations background.SharedCalls[head.Link, struct{}]
	// created has the start keys of the latest delegations that succeeded, and unwritten those of the heads that this instance has only created.
	created, unwritten *lru.Cache[string, struct{}]
}

func newLayoutState() *layoutState {
	created, _ := lru.New[string, struct{}](layout.MaxPieceCount) // New fails only for a size below 1.
	unwritten, _ := lru.New[string, struct{}](layout.MaxPieceCount)
	return &layoutState{pauses: map[string]flushPause{}, demands: map[string]float64{}, flushed: layout.NewFlushSample(), created: created, unwritten: unwritten}
}

// flushPause keeps an instance from starting maintenance of a head until deadline, or until the head's range is no longer keys.
type flushPause struct {
	keys     keyrange.Range
	deadline time.Time
	// minRevision is a bound for the next PUT. A merge takes the higher of two watermarks, and
	// would otherwise abort the running attempts of the head with the lower revision.
	minRevision uint64
	// ended is closed when the instance resumes the flushes, at the latest at deadline.
	ended chan struct{}
}

func (p flushPause) appliesTo(h *head.Head) bool {
	return p.keys == h.Keys && time.Now().Before(p.deadline)
}

func (m *Manager) getLayoutConditions() *layout.Conditions {
	return &layout.Conditions{
		Settings: m.Settings, WallTime: m.Store.GetConvergentMicros(), SlowRoundTrip: m.Store.GetSlowRoundTrip(),
		// Writers also race during a change of owner.
		HasOwners:    m.Peers != nil && m.Peers.GetTimeWithoutOwner() < policy.OwnerLossTimeout,
		IsOverloaded: m.Overload.IsOverloaded(), Calls: &m.layout.calls, Flushed: m.layout.flushed,
	}
}

// RecordRangeRead reports that a read has passed over keys. A boundary inside them makes such reads slower.
func (m *Manager) RecordRangeRead(keys keyrange.Range) {
	m.layout.calls.AddRangeRead(keys, m.Store.GetConvergentMicros())
}

// applyLayout updates the layout state in next, a revision that this instance is about to store.
func (m *Manager) applyLayout(next *head.Head) {
	m.layout.mutex.Lock()
	pause := m.layout.pauses[next.Keys.Start]
	m.layout.mutex.Unlock()
	conditions, startedAt := m.getLayoutConditions(), next.Load.StartedAt
	if pause.appliesTo(next) {
		next.Revision = max(next.Revision, pause.minRevision)
		next.PostponeMaintenance(conditions.WallTime)
	}
	if !next.CanChangeMaintenance(conditions.WallTime) {
		return
	}
	requestCount := next.Load.RequestCount
	next.Load.Window, next.Load.PeakDemand = conditions.AdvanceWindow(next)
	// Without owners, the one writer that ends a busy window checks the boundary.
	if conditions.HasOwners && m.isOwner(next.Keys.Start) || !conditions.HasOwners && next.Load.StartedAt != startedAt && requestCount >= m.Settings.SplitRequestCount/2 {
		m.scheduleMergeCheck(next.Keys.Start, conditions.GetPeakDemand(next))
	}
}

func (m *Manager) isOwner(start string) bool {
	owner, found := m.Peers.Mesh.FindOwner(peer.HashHead(start))
	return found && owner == m.Peers.Mesh.GetSelf()
}

// pauseFlushes starts a flushPause of view's head, unless that has one. It returns the function that ends the pause early, or nil.
func (m *Manager) pauseFlushes(view *View, minRevision uint64) (resumeFlushes func()) {
	timeout := m.Store.GetDelay(policy.FlushPauseTimeout)
	pause := flushPause{view.Keys, time.Now().Add(timeout), minRevision, make(chan struct{})}
	m.layout.mutex.Lock()
	defer m.layout.mutex.Unlock()
	if m.layout.pauses[pause.keys.Start].appliesTo(view.Head) {
		return nil
	}
	m.layout.pauses[pause.keys.Start] = pause
	resumeFlushes = sync.OnceFunc(func() {
		close(pause.ended)
		m.layout.mutex.Lock()
		defer m.layout.mutex.Unlock()
		if m.layout.pauses[pause.keys.Start] == pause {
			delete(m.layout.pauses, pause.keys.Start)
		}
	})
	time.AfterFunc(timeout, resumeFlushes)
	return resumeFlushes
}

// WaitForLayoutChange delays a planned move. The next owner would have neither the pause nor the
// prepared merge, and the writes that wait for a frozen head would wait for the handover too.
func (h routeHost) WaitForLayoutChange(ctx context.Context, headHash uint64) {
	var ended <-chan struct{}
	h.layout.mutex.Lock()
	for start, pause := range h.layout.pauses {
		if peer.HashHead(start) == headHash {
			ended = pause.ended
		}
	}
	h.layout.mutex.Unlock()
	if ended != nil {
		select {
		case <-ended:
		case <-ctx.Done():
		}
	}
}

// waitForLastFlush returns a view after the last flush of a paused head, or nil if its range has changed.
func (m *Manager) waitForLastFlush(ctx context.Context, view *View) (*View, error) {
	// A PUT that is in flight may have claimed a flush.
	if err := cmp.Or(background.SleepFor(ctx, m.Store.GetSlowRoundTrip()), m.WaitForMaintenance(ctx, view.Keys.Start)); err != nil {
		return nil, err
	}
	current, err := m.heads.LoadView(ctx, view.Keys.Start, Freshness{})
	if err != nil || !current.IsActive() || current.Keys != view.Keys {
		return nil, err
	}
	return current, nil
}
