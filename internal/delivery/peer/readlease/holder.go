package readlease

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/mesh"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/overload"
)

// phase is the state of a heldLease. It never decreases.
type phase int

const (
	// phaseAcquiring lasts until a stored revision has the lease. Each PUT proposes another ID.
	phaseAcquiring phase = iota
	phaseHeld
	// phaseEnding permits no read and no sub-lease.
	phaseEnding
)

// heldLease is one lease of this instance, from the first proposal to its end.
type heldLease struct {
	service *Service
	start   string
	// ending is closed in phaseEnding, and ended once no sub-lease is left either.
	ending, ended chan struct{}

	mutex sync.Mutex
	phase phase
	id    uint64
	// view has the highest known revision, or is nil. changed is closed when that grows.
	view    *delivery.View
	changed chan struct{}
	// pendingKeys has the changes of the PUTs that may have replaced view, the first of which began at pendingSince.
	pendingKeys  keyrange.Set
	pendingSince time.Time
	// subLeases has the time on this instance's clock at which each has certainly expired.
	subLeases          map[subLeaseID]time.Time
	readAt, proposedAt time.Time
	// isReleased means that another writer has asked for the end, and removes the lease from the head.
	isReleased bool
}

func (s *Service) findLease(start string) *heldLease {
	found, _ := s.leases.Load(start)
	l, _ := found.(*heldLease)
	return l
}

// NoticeView must see the result of each store request for a head, which may renew its lease.
func (s *Service) NoticeView(view *delivery.View) {
	if l := s.findLease(view.Keys.Start); l != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.storeViewLocked(view)
	}
}

func (l *heldLease) storeViewLocked(view *delivery.View) {
	if l.view == nil || view.Revision > l.view.Revision {
		close(l.changed)
		l.changed, l.pendingKeys = make(chan struct{}), nil
	}
	l.view = delivery.SelectLaterView(l.view, view)
	stored := l.view.Head.Lease
	if l.phase == phaseAcquiring && l.id != 0 && stored.ID == l.id {
		l.phase = phaseHeld
		l.service.Telemetry.CountEvent(telemetry.ReadLeaseAcquired)
	}
	if l.phase == phaseHeld && (stored.ID != l.id || stored.IsRevoked) || !l.view.IsActive() {
		l.beginEndLocked()
	}
}

// beginEndLocked stops all use of the lease.
func (l *heldLease) beginEndLocked() {
	if l.phase == phaseEnding {
		return
	}
	l.phase = phaseEnding
	close(l.ending)
	awaited := l.sendInvalidationsLocked(Invalidation{}, true)
	l.service.Tasks.StartGoroutine(func(ctx context.Context) {
		if l.service.waitForAcknowledgements(ctx, awaited) == nil {
			close(l.ended)
		}
	})
}

func (l *heldLease) waitUntilEnded(ctx context.Context) error {
	select {
	case <-l.ended:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (l *heldLease) getRemainingTimeLocked(check ClockCheck) time.Duration {
	if l.phase != phaseHeld {
		return 0
	}
	return l.service.getRemainingTime(l.view.RequestedAt, l.view.Head.Lease.Duration, check)
}

// SelectLease returns the lease of next, the revision after base.
func (s *Service) SelectLease(base *delivery.View, next *head.Head) head.ReadLease {
	l := s.findLease(base.Keys.Start)
	if l == nil || !next.IsActive() || !base.HasFormat(codec.Format3) {
		return head.ReadLease{}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.storeViewLocked(base)
	switch {
	case l.phase == phaseHeld && base.Head.Lease.ID == l.id:
		return base.Head.Lease
	case l.phase == phaseAcquiring:
		l.id, l.proposedAt = max(s.Settings.GetRandom(), 1), time.Now()
		return head.ReadLease{Holder: uint64(s.mesh.GetSelf()), ID: l.id, Duration: s.Settings.ReadLeaseDuration}
	}
	return head.ReadLease{}
}

// IsHolder reports whether this instance has acquired lease.
func (s *Service) IsHolder(lease head.ReadLease) bool {
	return lease.Holder == uint64(s.mesh.GetSelf())
}

// PreparePut returns nil once next may replace base, whose lease this instance has acquired.
func (s *Service) PreparePut(ctx context.Context, base *delivery.View, next *head.Head) error {
	l := s.findLease(base.Keys.Start)
	if l == nil {
		return nil
	}
	changedKeys := next.ListChangedKeys(base.Head)
	l.mutex.Lock()
	l.storeViewLocked(base)
	if base.Head.Lease.ID != l.id || l.view.Revision > base.Revision {
		l.mutex.Unlock()
		return nil // The lease was never used or has ended, or the condition of the PUT is false.
	}
	if l.phase == phaseEnding || next.Lease != base.Head.Lease {
		l.beginEndLocked()
		l.mutex.Unlock()
		return l.waitUntilEnded(ctx)
	}
	if len(l.pendingKeys) == 0 {
		l.pendingSince = time.Now()
	}
	l.pendingKeys = keyrange.NewSet(slices.Concat(l.pendingKeys, changedKeys)...) // An earlier PUT with this base may still apply.
	awaited := l.sendInvalidationsLocked(Invalidation{base.Revision, changedKeys}, false)
	l.mutex.Unlock()
	return s.waitForAcknowledgements(ctx, awaited)
}

// waitForRevision returns a view with at least revision, or nil once that is late or the lease is ending.
func (l *heldLease) waitForRevision(ctx context.Context, revision uint64) *delivery.View {
	for deadline := time.Now().Add(l.service.Settings.ReadLeaseDuration / 2); ; {
		l.mutex.Lock()
		view, changed, isHeld := l.view, l.changed, l.phase == phaseHeld
		l.mutex.Unlock()
		if view != nil && view.Revision >= revision {
			return view
		}
		if !isHeld || !time.Now().Before(deadline) || background.SleepUnless(ctx, time.Until(deadline), changed) != nil {
			return nil
		}
	}
}

// FindView returns a view of the head at start that was current in keys at an instant during the call, or nil.
func (s *Service) FindView(ctx context.Context, start string, keys keyrange.Range, check ClockCheck) (*delivery.View, Permit) {
	l := s.recordRead(start)
	if l == nil {
		return nil, Permit{}
	}
	l.mutex.Lock()
	if l.readAt = time.Now(); l.getRemainingTimeLocked(check) <= 0 {
		l.mutex.Unlock()
		return nil, Permit{}
	}
	revision := l.view.Revision
	permit := newPermit(revision, []Invalidation{{revision, l.pendingKeys}}, keys)
	l.mutex.Unlock()
	if permit.MinRevision > revision {
		s.Telemetry.CountEvent(telemetry.ReadLeaseWaited)
	}
	return l.waitForRevision(ctx, permit.MinRevision), permit
}

// GrantSubLease waits for minRevision of the head at start. It returns a Grant of bounds to member with its revision, or a nil view.
func (s *Service) GrantSubLease(ctx context.Context, start string, bounds keyrange.Range, member mesh.MemberID, minRevision uint64, check ClockCheck) (*delivery.View, Grant) {
	l := s.recordRead(start)
	if l == nil {
		return nil, Grant{}
	}
	l.waitForRevision(ctx, minRevision)
	lateAt, _ := s.lateMembers.Get(member)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.readAt = time.Now()
	remaining := l.getRemainingTimeLocked(check)
	if remaining <= 0 || time.Since(lateAt) < lateMemberDelay {
		return nil, Grant{}
	}
	if id, expiresAt := (subLeaseID{member, bounds.CloneBounds()}), time.Now().Add(AddDriftMargin(remaining)); expiresAt.After(l.subLeases[id]) {
		l.subLeases[id] = expiresAt
	}
	return l.view, Grant{remaining, Invalidation{l.view.Revision, l.pendingKeys.IntersectRange(bounds)}}
}

// RequestRelease reports whether the holder has ended lease, which the head at start has. It waits for a part of its duration.
func (s *Service) RequestRelease(ctx context.Context, start string, lease head.ReadLease) bool {
	ctx, cancel := context.WithTimeout(overload.WithPriority(ctx, overload.PriorityInDoubt), lease.Duration/8)
	defer cancel()
	var e codec.Encoder
	e.PutString(start)
	e.PutUint(lease.ID)
	_, err := s.host.CallMember(ctx, mesh.MemberID(lease.Holder), MethodRelease, e.Bytes)
	return err == nil
}

// ServeRelease serves MethodRelease.
func (s *Service) ServeRelease(ctx context.Context, d *codec.Decoder, e *codec.Encoder) error {
	l, id := s.findLease(d.GetString()), d.GetUint()
	e.PutBool(true)
	if err := d.FinishDecoding(); err != nil || l == nil {
		return err
	}
	l.mutex.Lock()
	if l.id != id {
		l.mutex.Unlock()
		return nil
	}
	l.isReleased = true
	l.beginEndLocked()
	l.mutex.Unlock()
	s.Telemetry.CountEvent(telemetry.ReadLeaseReleased)
	return l.waitUntilEnded(ctx)
}
