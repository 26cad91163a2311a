package readlease

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

const (
	// A head gets a lease after Settings.MinLeasedReadCount reads within idleTimeout, and loses it after that time without one.
	idleTimeout = 5 * time.Second
	// After a lease that another writer has ended, the next one waits twice as long, up to maxBackoff. One that lasts as long resets that.
	maxBackoff = 2 * time.Minute
	// maxPendingFactor is the count of lease durations after which a PUT without an outcome ends the lease.
	maxPendingFactor = 4
)

// demand is the recent reads of a head that has no lease.
type demand struct {
	mutex                 sync.Mutex
	readCount             int
	countedSince, retryAt time.Time
	backoff               time.Duration
}

// recordRead returns the lease of the head at start, or nil. It begins to acquire one for a head with enough reads.
func (s *Service) recordRead(start string) *heldLease {
	if l := s.findLease(start); l != nil || s.Settings.ReadLeaseDuration == 0 {
		return l
	}
	start = strings.Clone(start)
	d := getOrAdd(s.demands, start)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	if now.Sub(d.countedSince) >= idleTimeout {
		d.readCount, d.countedSince = 0, now
	}
	if d.readCount++; d.readCount < s.Settings.MinLeasedReadCount || now.Before(d.retryAt) || !s.mayHoldLease(start) {
		return nil
	}
	l := &heldLease{
		service: s, start: start, ending: make(chan struct{}), ended: make(chan struct{}), changed: make(chan struct{}),
		subLeases: map[subLeaseID]time.Time{}, readAt: now, proposedAt: now,
	}
	if _, exists := s.leases.LoadOrStore(start, l); !exists {
		s.Tasks.BeginTask() // Close waits for the removal of the lease.
		s.Tasks.StartGoroutine(func(ctx context.Context) {
			defer s.Tasks.EndTask()
			l.keepLease(ctx, d)
		})
	}
	return nil
}

// mayHoldLease is false in an overload, in which invalidations and renewals would be late, and each would delay a PUT.
func (s *Service) mayHoldLease(start string) bool {
	return s.host.OwnsHead(start) && !s.Tasks.IsDraining() && !s.mesh.HasGivenUpWork() && !s.mesh.IsIsolated() && !s.Overload.IsShortOfCPU()
}

// keepLease acquires, renews and ends l.
func (l *heldLease) keepLease(ctx context.Context, d *demand) {
	s, startedAt := l.service, time.Now()
	// A late store request must not delay the end.
	requestContext, cancel := context.WithCancel(ctx)
	defer cancel()
	s.Tasks.StartGoroutine(func(context.Context) {
		for delay := time.Duration(0); background.SleepFor(requestContext, delay) == nil; {
			delay = l.renewLease(requestContext)
		}
	})
	for ctx.Err() == nil && l.isNeeded() && !background.IsClosed(l.ending) {
		_ = background.SleepUnless(ctx, s.Settings.ReadLeaseDuration/8, l.ending) // The loop checks ctx.
	}
	cancel()
	l.mutex.Lock()
	wasInterrupted := l.phase == phaseEnding
	l.beginEndLocked()
	isReleased := l.isReleased
	l.mutex.Unlock()
	d.delayAcquisition(s.Settings.ReadLeaseDuration, wasInterrupted && time.Since(startedAt) < maxBackoff)
	if l.waitUntilEnded(ctx) != nil {
		return
	}
	if !isReleased {
		l.removeLease(ctx)
	}
	s.leases.Delete(l.start)
}

func (l *heldLease) isNeeded() bool {
	mayHold := l.service.mayHoldLease(l.start)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isStuck := len(l.pendingKeys) > 0 && time.Since(l.pendingSince) > maxPendingFactor*l.service.Settings.ReadLeaseDuration
	return mayHold && !isStuck && time.Since(l.readAt) < idleTimeout
}

func (d *demand) delayAcquisition(leaseDuration time.Duration, wasInterrupted bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.backoff = min(2*d.backoff, maxBackoff); !wasInterrupted || d.backoff == 0 {
		d.backoff = 4 * leaseDuration
	}
	d.readCount, d.retryAt = 0, time.Now().Add(d.backoff)
}

// renewLease sends the request of a head whose PUTs are too rare to acquire or renew its lease. It returns the delay until the next call.
func (l *heldLease) renewLease(ctx context.Context) time.Duration {
	s := l.service
	interval := s.Settings.ReadLeaseDuration * 2 / 5
	l.mutex.Lock()
	isAcquiring, dueAt := l.phase == phaseAcquiring, l.proposedAt.Add(s.Settings.ReadLeaseDuration)
	if !isAcquiring && l.view != nil {
		dueAt = l.view.RequestedAt.Add(interval)
	}
	l.mutex.Unlock()
	if delay := time.Until(dueAt); delay > 0 {
		return min(delay, interval)
	}
	ctx, cancel := context.WithTimeout(ctx, policy.RoundTimeout)
	defer cancel()
	view, err := s.host.LoadStoredView(ctx, l.start, delivery.Freshness{MaxAge: interval})
	if err != nil {
		return interval
	}
	if s.NoticeView(view); !isAcquiring {
		return interval / 8
	}
	if view.Head.Lease.ID != 0 && !s.IsHolder(view.Head.Lease) {
		s.host.RemoveOtherLease(ctx, view)
	} else if lease := s.SelectLease(view, view.Head); lease.ID != 0 && lease != view.Head.Lease {
		_, _ = s.host.StoreLease(ctx, view, lease) // The next call repeats it.
	}
	return interval
}

// removeLease saves the next writer the wait for the expiry of l, which has ended.
func (l *heldLease) removeLease(ctx context.Context) {
	const maxPutCount = 3
	ctx, cancel := context.WithTimeout(ctx, maxPendingFactor*l.service.Settings.ReadLeaseDuration)
	defer cancel()
	l.mutex.Lock()
	view, id := l.view, l.id
	l.mutex.Unlock()
	for putCount := 0; putCount < maxPutCount && view != nil && id != 0 && view.Head.Lease.ID == id; putCount++ {
		view, _ = l.service.host.StoreLease(ctx, view, head.ReadLease{})
	}
}
