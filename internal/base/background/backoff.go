package background

import (
	"context"
	"time"
)

// minBackoff bounds the count of retries that SleepBeforeRetry adds before a deadline.
const minBackoff = 50 * time.Millisecond

// SleepBeforeRetry is SleepFor for a backoff. It leaves half of the time until the deadline of ctx to the retry.
func SleepBeforeRetry(ctx context.Context, backoff time.Duration) error {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		backoff = min(backoff, max(time.Until(deadline)/2, minBackoff))
	}
	return SleepFor(ctx, backoff)
}
