package conflict

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

const (
	pollInterval = 60 * time.Millisecond
	// widePollInterval is for a waiter with many keys. Its polls are a small share of
	// its requests, and whoever needs one of those keys next shares its delay.
	widePollInterval = 15 * time.Millisecond
	// maxPollCount bounds the outstanding polls of one waiter.
	maxPollCount = 5
)

func getPollInterval(isWide bool) time.Duration {
	if isWide {
		return widePollInterval
	}
	return pollInterval
}

// WaitForFinalStatus returns the status of attempt once that is final. It never aborts attempt.
func (r *Resolver) WaitForFinalStatus(ctx context.Context, attempt head.Attempt) (head.Status, error) {
	return r.pollStatus(ctx, attempt, 2*widePollInterval, func(head.Status) bool { return false })
}

// pollStatus returns the first status of attempt that is final, or for which shouldStop
// is true. It starts a lookup in every interval, without waiting for the previous reply.
func (r *Resolver) pollStatus(ctx context.Context, attempt head.Attempt, interval time.Duration, shouldStop func(pending head.Status) bool) (head.Status, error) {
	if status, found := r.finalStatuses.Get(attempt); found {
		return status, nil
	}
	type reply struct {
		status head.Status
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	interval = r.Store.ScaleDelay(interval)
	replies, outstandingCount := make(chan reply, maxPollCount), 0
	startPoll := func() {
		outstandingCount++
		r.Tasks.StartGoroutine(func(context.Context) {
			// The waiters of one process share their GETs.
			status, _, err := r.loadStatus(ctx, attempt, partition.Freshness{MaxAge: interval * 3 / 4})
			replies <- reply{status, err}
		})
	}
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for startPoll(); ; {
		select {
		case <-ticker.C:
			if outstandingCount < maxPollCount {
				startPoll()
			}
		case polled := <-replies:
			if outstandingCount--; polled.err != nil || polled.status.State != head.StatePending || shouldStop(polled.status) {
				return polled.status, polled.err
			}
		case <-ctx.Done():
			return head.Status{}, ctx.Err()
		}
	}
}
