package overload

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
)

const (
	// fallbackRate is the bytes per second that the reads of a whole fleet may download at first, when no member answers them.
	fallbackRate = 64 << 20
	// fallbackDoublingTime is the time without a busy store after which they may download twice as much.
	fallbackDoublingTime = 8 * time.Second
)

// fallbackBudget bounds the downloads of reads that bypass their owner. A head is a thousand times the size of
// its owner's reply, so a fleet whose members all did that would overload the store, and stop the commits too.
type fallbackBudget struct {
	// use is raised while calls bypass their owners.
	use signal

	mutex sync.Mutex
	// debt is the bytes that the rate had not covered at updatedAt.
	debt      float64
	updatedAt time.Time
	// reservedSize is the expected bytes of the admitted GETs that have not ended.
	reservedSize int
	// calmSince is the start of the fallback, or the last time at which the store was busy.
	calmSince time.Time
}

// getFallbackRate returns the bytes per second of one instance. It grows only while the budget is in use.
func getFallbackRate(memberCount int, calmTime time.Duration) float64 {
	return fallbackRate / float64(max(memberCount, 1)) * math.Exp2(min(float64(calmTime)/float64(fallbackDoublingTime), 16))
}

func (b *fallbackBudget) recordUseLocked(isBusy bool) {
	if isBusy || !b.use.isRaised() {
		b.calmSince = time.Now()
	}
	b.use.raiseSignal()
}

// reserveBytes reports whether a GET may start, and then reserves size. The burst is one signalMemory at the rate.
func (b *fallbackBudget) reserveBytes(size, memberCount int, isBusy bool) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.recordUseLocked(isBusy)
	now := time.Now()
	rate := getFallbackRate(memberCount, now.Sub(b.calmSince))
	b.debt, b.updatedAt = max(b.debt-rate*now.Sub(b.updatedAt).Seconds(), 0), now
	if b.debt+float64(b.reservedSize) > rate*signalMemory.Seconds() {
		return false
	}
	b.reservedSize += size
	return true
}

// ReserveFallback reports whether a call that none of memberCount members answers may download about size bytes. If so, ReleaseFallback
// must follow. A commit always may. While the budget is spent, a read with a deadline gets ErrShed. Any other waits, and then tries the members again.
func (s *State) ReserveFallback(ctx context.Context, memberCount, size int) (isReserved bool, err error) {
	if GetPriority(ctx) > PriorityRead {
		s.RecordFallback()
		return true, nil
	}
	if s.fallback.reserveBytes(size, memberCount, s.isStoreBusy()) {
		return true, nil
	}
	return false, s.RefuseFallback(ctx)
}

// RefuseFallback is the result of ReserveFallback for a read while the budget is spent.
func (s *State) RefuseFallback(ctx context.Context) error {
	if isRefusableRead(ctx) {
		return ErrShed
	}
	return background.SleepFor(ctx, s.environment.AddJitter(signalMemory/2))
}

// ReleaseFallback ends a successful ReserveFallback of size. RecordDownload has counted the actual bytes.
func (s *State) ReleaseFallback(ctx context.Context, size int) {
	if GetPriority(ctx) <= PriorityRead {
		s.fallback.mutex.Lock()
		defer s.fallback.mutex.Unlock()
		s.fallback.reservedSize -= size
	}
}

// RecordFallback reports a call that reaches its owner through the store.
func (s *State) RecordFallback() {
	s.fallback.mutex.Lock()
	defer s.fallback.mutex.Unlock()
	s.fallback.recordUseLocked(false)
}

// isStoreBusy reports the first signs of an overload, at which commits still succeed.
func (s *State) isStoreBusy() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isOverloadedLocked() || s.store.median > 2*s.store.minMedian || !s.HasToken(PriorityRead, 1)
}

// IsFallingBack reports whether calls have lately bypassed their owners. The readers of a head then share one GET at a time.
func (s *State) IsFallingBack() bool { return s.fallback.use.isRaised() }

// RecordDownload counts the body of a GET with ctx.
func (s *State) RecordDownload(ctx context.Context, size int) {
	if size > 0 && s.IsFallingBack() && GetPriority(ctx) <= PriorityRead {
		s.fallback.mutex.Lock()
		defer s.fallback.mutex.Unlock()
		s.fallback.debt += float64(size)
	}
}
