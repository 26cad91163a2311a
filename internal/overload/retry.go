package overload

import (
	"context"
	"fmt"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
)

// ErrShed ends an operation that an overload leaves no room for. No layer may answer it with a fallback.
var ErrShed = fmt.Errorf("%w: the database is overloaded", failure.ErrRetryable)

// maxBackoffFactor bounds the growth of a backoff.
const maxBackoffFactor = 16

// getMaxWait returns how long an operation may wait for room, with remaining until its deadline. Quicker refusals
// cost more CPU time in the application's retries than they save.
func getMaxWait(remaining time.Duration) time.Duration { return remaining / 2 }

// MayShed reports whether an overload may end the operation with ctx. It only delays the others.
func MayShed(ctx context.Context) bool {
	_, hasDeadline := ctx.Deadline()
	priority := GetPriority(ctx)
	return hasDeadline && priority > PriorityWait && priority < PriorityMaintenance
}

// GetShedTimeout returns how long the operation with ctx may wait for room. That is unlimited in practice unless MayShed.
func GetShedTimeout(ctx context.Context) time.Duration {
	if deadline, _ := ctx.Deadline(); MayShed(ctx) {
		return getMaxWait(time.Until(deadline))
	}
	return time.Hour
}

// Backoff paces the tries of one call that a peer refuses. The zero value is ready for use.
type Backoff struct {
	retryCount int
	factor     int
	shedAt     time.Time
}

// WaitForRetry returns nil once the call may be sent again, with a token. The waits start at minDelay. A read or a commit
// that is not in doubt gets ErrShed after half of its remaining time. Any other error is that of ctx.
func (s *State) WaitForRetry(ctx context.Context, b *Backoff, minDelay time.Duration) error {
	s.peerRefusal.raiseSignal()
	priority := GetPriority(ctx)
	if deadline, _ := ctx.Deadline(); b.factor == 0 && MayShed(ctx) {
		b.shedAt = time.Now().Add(getMaxWait(time.Until(deadline)))
	}
	for {
		b.factor = min(max(2*b.factor, 1), maxBackoffFactor)
		delay := time.Duration(b.factor) * minDelay
		isLast := !b.shedAt.IsZero() && delay >= time.Until(b.shedAt)
		if isLast {
			delay = time.Until(b.shedAt)
		}
		switch err := background.SleepFor(ctx, delay); {
		case err != nil:
			return err
		case isLast:
			return ErrShed
		// Tokens come from answers, so the longest backoff needs none.
		case s.TakeToken(priority, b.retryCount) || b.factor == maxBackoffFactor:
			b.retryCount++
			return nil
		}
	}
}
