package readlease

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// refusalDelay is between the requests of a replica without a sub-lease. They count as the reads that earn the head a lease.
const refusalDelay = 250 * time.Millisecond

// Grant is the holder's answer to a request for a sub-lease. The zero value refuses it.
type Grant struct {
	// duration counts from the start of the request.
	duration time.Duration
	// pending has the holder's revision, and the changes of the PUTs that may have replaced it.
	pending Invalidation
}

// PutGrant appends grant.
func PutGrant(e *codec.Encoder, grant Grant) {
	e.PutInt(int64(grant.duration))
	putInvalidation(e, grant.pending)
}

// GetGrant reads what PutGrant wrote.
func GetGrant(d *codec.Decoder) Grant { return Grant{time.Duration(d.GetInt()), getInvalidation(d)} }

// SubLease is a replica's permission to answer the strong reads of one slice. The zero value has expired.
type SubLease struct {
	mutex     sync.Mutex
	renewedAt time.Time
	duration  time.Duration
	// invalidations has all changes since minRevision. It is not modified in place.
	minRevision   uint64
	invalidations []Invalidation
	// endCount counts the messages that have ended the sub-lease. Such a message can overtake a Grant.
	endCount uint64
	// nextRenewalAt limits the rate of renewals. isRefused means that the last one has failed.
	nextRenewalAt time.Time
	isRefused     bool
}

// Renewal is a request for a Grant.
type Renewal struct {
	startedAt time.Time
	endCount  uint64
}

// BeginRenewal precedes the request and its ClockCheck.
func (l *SubLease) BeginRenewal() Renewal {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return Renewal{time.Now(), l.endCount}
}

// EndRenewal records the result of r. It is the zero Grant after an error.
func (l *SubLease) EndRenewal(r Renewal, grant Grant) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isRefused = grant.duration <= 0 || r.endCount != l.endCount; l.isRefused {
		return
	}
	if r.startedAt.Add(grant.duration).After(l.renewedAt.Add(l.duration)) {
		l.renewedAt, l.duration = r.startedAt, grant.duration
	}
	l.minRevision = max(l.minRevision, grant.pending.BaseRevision)
	l.addInvalidationLocked(grant.pending)
}

func (l *SubLease) addInvalidationLocked(added Invalidation) {
	l.invalidations = slices.DeleteFunc(append(slices.Clip(l.invalidations), added), func(change Invalidation) bool {
		return change.BaseRevision < l.minRevision || len(change.Keys) == 0
	})
}

// ReceiveInvalidation reads the part of a MethodInvalidate that follows the start key and the bounds.
func (l *SubLease) ReceiveInvalidation(d *codec.Decoder) error {
	isEnd, change := d.GetBool(), getInvalidation(d)
	if err := d.FinishDecoding(); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.addInvalidationLocked(change); isEnd {
		l.endCount, l.renewedAt, l.duration, l.isRefused = l.endCount+1, time.Time{}, 0, true
	}
	return nil
}

// RecordGrant delays WaitForSubLeases. It follows each reply to a Renewal.
func (s *Service) RecordGrant(grant Grant) {
	s.subLeaseEnd.RaiseValue(uint64(time.Since(s.origin) + AddDriftMargin(max(grant.duration, 0))))
}

// WaitForSubLeases stops their renewal, and returns once they have expired. A closed member acknowledges no invalidation, which would delay a PUT.
func (s *Service) WaitForSubLeases(ctx context.Context) {
	s.isClosing.Store(true)
	_ = background.SleepFor(ctx, time.Duration(s.subLeaseEnd.GetValue())-time.Since(s.origin)) // Close reports the error of ctx.
}

// Advice is what a replica should do about its sub-lease.
type Advice int

// Values of Advice.
const (
	KeepSubLease Advice = iota
	RenewInBackground
	// RenewFirst means that the sub-lease has expired for lack of reads, so that a renewal is probably faster than the store.
	RenewFirst
)

// CheckSubLease returns a Permit for a read of keys, unless l has expired.
func (s *Service) CheckSubLease(l *SubLease, keys keyrange.Range, check ClockCheck) (permit Permit, isValid bool, advice Advice) {
	if s.isClosing.Load() || s.Overload.IsShortOfCPU() { // Its acknowledgements would be late.
		return Permit{}, false, KeepSubLease
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now, fullDuration := time.Now(), s.Settings.ReadLeaseDuration
	switch remaining := l.duration - s.Settings.GetElapsedTime(l.renewedAt); {
	case l.duration > 0 && remaining <= 0 && !l.isRefused:
		advice = RenewFirst
	case l.duration > 0 && remaining > fullDuration/4 || now.Before(l.nextRenewalAt):
	case l.isRefused:
		advice, l.nextRenewalAt = RenewInBackground, now.Add(refusalDelay)
	default:
		advice, l.nextRenewalAt = RenewInBackground, now.Add(fullDuration/8)
	}
	if l.duration == 0 || s.getRemainingTime(l.renewedAt, l.duration, check) <= 0 {
		return Permit{}, false, advice
	}
	return newPermit(l.minRevision, l.invalidations, keys), true, advice
}
