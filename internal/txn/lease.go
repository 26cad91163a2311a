package txn

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/conflict"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// lease is what an attempt needs to show that it is alive. See package conflict.
type lease struct {
	attempt *attempt
	// waitCount counts its waits for blockers. hasProgress means that a request has had an outcome since renewedAt.
	waitCount   atomic.Int32
	hasProgress atomic.Bool
	startedAt   time.Time

	mutex     sync.Mutex
	renewedAt time.Time
	// holdTime is the convergent time of the last Hold, or 0.
	holdTime uint64
}

// startLease completes the attempt's Owner before it places intents in parts.
func (a *attempt) startLease(parts []*part) {
	if a.lease.renewedAt.IsZero() {
		a.lease.startedAt, a.lease.renewedAt = time.Now(), time.Now()
	}
	a.owner.Priority, a.owner.CreatedAt, a.owner.Participants = a.call.priority, a.store.GetConvergentMicros(), nil
	if a.repair != nil && len(parts) >= a.Settings.RepairPartitionCount {
		// Its closure may read many heads again, which no renewal covers.
		a.owner.Expiry = max(a.owner.Expiry, uint64((2 * a.Settings.IntentExpiry).Microseconds()))
	}
	if len(parts) > 1 {
		for _, p := range parts[:min(len(parts), maxListedParticipants)] {
			a.owner.Participants = append(a.owner.Participants, getUnwrittenPrimaryKey(p.span.Start, p.view))
		}
	}
}

// announceWait records a hold if one of blockers is younger, and has not been told by an earlier hold.
func (l *lease) announceWait(blockers []conflict.Blocker) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if slices.ContainsFunc(blockers, func(b conflict.Blocker) bool {
		return b.IsPending() && l.attempt.owner.HasPriorityOver(&b.Owner) && b.CreatedAt > l.holdTime
	}) {
		l.renewLeaseLocked()
	}
}

func (l *lease) renewLeaseLocked() {
	l.holdTime, l.renewedAt = l.attempt.store.GetConvergentMicros(), time.Now()
	l.hasProgress.Store(false)
	l.attempt.startStatusRequest(head.KindHold, l.attempt.owner.Attempt, l.attempt.statusView)
}

// getRenewalAge leaves a Hold time to arrive before the first lease expires, or the watermark passes.
func (l *lease) getRenewalAge() time.Duration {
	a := l.attempt
	retention := a.statusView.Load.GetResultRetention(a.Settings)
	age := a.store.GetDelay(policy.Timeout(min(a.getMinExpiry(), retention) / 2))
	if !a.Overload.ReachesOwners() {
		return age
	}
	// The watermark of an owner follows its own PUTs, and not the lag or the slowest requests of this instance.
	lag := a.Overload.GetLag()
	ownerRetention := policy.EstimateOwnerRetention(retention, a.Settings.RetainedRevisionCount, max(a.store.GetRoundTrip()-overload.GetLagTime(lag), 0))
	return min(age, overload.ExcludeLag(ownerRetention/2, lag))
}

func (d *dependencies) getMinExpiry() time.Duration {
	if d.Overload.IsFallingBack() {
		return config.MailboxTimeoutFactor * d.Settings.IntentExpiry
	}
	return d.Settings.IntentExpiry
}

// startRenewing renews the lease, first when that is maxAge old, until stop is called. The hold also exempts the attempt from the
// watermark. An attempt that is stuck, on an unreachable head or in application code, does not renew, and so frees its other keys.
func (l *lease) startRenewing(maxAge time.Duration) (stop func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var timer *time.Timer
	timer = time.AfterFunc(maxAge-time.Since(l.renewedAt), func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if timer == nil {
			return
		}
		if l.holdTime == 0 || l.hasProgress.Load() || l.waitCount.Load() > 0 {
			l.renewLeaseLocked()
		}
		age := time.Duration(l.attempt.store.GetConvergentMicros()-l.attempt.owner.CreatedAt) * time.Microsecond
		timer.Reset(policy.GetLeaseDuration(time.Duration(l.attempt.owner.Expiry)*time.Microsecond, age) / 2)
	})
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		timer.Stop()
		timer = nil
	}
}
