package maintenance

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/instance"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/layout"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// Layout carries out the decisions of package layout.
type Layout struct {
	instance.Services
	service *Service

	mutex sync.Mutex
	// pauses has the heads that are reserved for a split or merge, by start key.
	pauses map[string]flushPause
	// demands has the heads whose lower boundary is due for a check, with their requests per second.
	demands map[string]float64

	calls   layout.CallSample
	flushed *layout.FlushSample
	reads   readSample
}

func newLayout(s *Service) *Layout {
	return &Layout{Services: s.Services, service: s, pauses: map[string]flushPause{}, demands: map[string]float64{}, flushed: layout.NewFlushSample()}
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

func (l *Layout) getConditions() *layout.Conditions {
	return &layout.Conditions{
		Settings: l.Settings, WallTime: l.service.store.GetConvergentMicros(), SlowRoundTrip: l.service.store.GetSlowRoundTrip(),
		// Writers also race during a change of owner.
		HasOwners:    l.service.peers != nil && l.service.peers.GetTimeWithoutOwner() < policy.OwnerLossTimeout,
		IsOverloaded: l.Overload.IsOverloaded(), Calls: &l.calls, Flushed: l.flushed,
	}
}

// RecordRangeRead reports that a read has passed over keys. A boundary inside them makes such reads slower.
func (l *Layout) RecordRangeRead(keys keyrange.Range) {
	l.calls.AddRangeRead(keys, l.service.store.GetConvergentMicros())
}

// RecordWrite reports a request of this instance to the head at start.
func (l *Layout) RecordWrite(request *head.Request, start string) {
	l.calls.AddWrite(request, start, l.service.store.GetConvergentMicros())
}

// UpdateRevision updates the layout state in next, a revision that this instance is about to store.
func (l *Layout) UpdateRevision(next *head.Head) {
	l.mutex.Lock()
	pause := l.pauses[next.Keys.Start]
	l.mutex.Unlock()
	conditions, startedAt := l.getConditions(), next.Load.StartedAt
	if pause.appliesTo(next) {
		next.Revision = max(next.Revision, pause.minRevision)
		next.PostponeMaintenance(conditions.WallTime)
	}
	if conditions.RecordRevision(next); !next.CanChangeMaintenance(conditions.WallTime) {
		if !pause.appliesTo(next) && conditions.MayAdvanceDuringFlush(next) {
			next.Load.Window, next.Load.PeakDemand = conditions.AdvanceWindow(next)
		}
		return
	}
	requestCount := next.Load.RequestCount
	next.Load.Window, next.Load.PeakDemand = conditions.AdvanceWindow(next)
	// Without owners, the one writer that ends a busy window checks the boundary.
	if conditions.HasOwners && l.isOwner(next.Keys.Start) || !conditions.HasOwners && next.Load.StartedAt != startedAt && requestCount >= l.Settings.SplitRequestCount/2 {
		l.scheduleMergeCheck(next.Keys.Start, conditions.GetPeakDemand(next))
	}
}

func (l *Layout) isOwner(start string) bool {
	owner, found := l.service.peers.Mesh.FindOwner(peer.HashHead(start))
	return found && owner == l.service.peers.Mesh.GetSelf()
}

// pauseFlushes starts a flushPause of view's head, unless that has one. It returns the function that ends the pause early, or nil.
func (l *Layout) pauseFlushes(view *View, minRevision uint64) (resumeFlushes func()) {
	timeout := l.service.store.GetDelay(policy.FlushPauseTimeout)
	pause := flushPause{view.Keys, time.Now().Add(timeout), minRevision, make(chan struct{})}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.pauses[pause.keys.Start].appliesTo(view.Head) {
		return nil
	}
	l.pauses[pause.keys.Start] = pause
	resumeFlushes = sync.OnceFunc(func() {
		close(pause.ended)
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.pauses[pause.keys.Start] == pause {
			delete(l.pauses, pause.keys.Start)
		}
	})
	time.AfterFunc(timeout, resumeFlushes)
	return resumeFlushes
}

// WaitForLayoutChange delays a planned move. The next owner would have neither the pause nor the
// prepared merge, and the writes that wait for a frozen head would wait for the handover too.
func (l *Layout) WaitForLayoutChange(ctx context.Context, headHash uint64) {
	var ended <-chan struct{}
	l.mutex.Lock()
	for start, pause := range l.pauses {
		if peer.HashHead(start) == headHash {
			ended = pause.ended
		}
	}
	l.mutex.Unlock()
	if ended != nil {
		select {
		case <-ended:
		case <-ctx.Done():
		}
	}
}

// waitForLastFlush returns a view after the last flush of a paused head, or nil if its range has changed.
func (l *Layout) waitForLastFlush(ctx context.Context, view *View) (*View, error) {
	// A PUT that is in flight may have claimed a flush.
	if err := cmp.Or(background.SleepFor(ctx, l.service.store.GetSlowRoundTrip()), l.service.WaitForMaintenance(ctx, view.Keys.Start)); err != nil {
		return nil, err
	}
	current, err := l.service.heads.LoadView(ctx, view.Keys.Start, delivery.Freshness{})
	if err != nil || !current.IsActive() || current.Keys != view.Keys {
		return nil, err
	}
	return current, nil
}

// SplitOwnedHead is SplitHead for a head that this instance flushes constantly.
func (l *Layout) SplitOwnedHead(ctx context.Context, view *View, separators []string) error {
	if resumeFlushes := l.pauseFlushes(view, 0); resumeFlushes != nil {
		defer resumeFlushes()
	}
	view, err := l.waitForLastFlush(ctx, view)
	if view == nil {
		return err
	}
	return l.service.SplitWithSalt(ctx, view, separators)
}
