package queue

import (
	"cmp"
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// waitForNextCommits delays an owner's next PUT if the callers that it has just answered, among requests, are about
// to commit again. They would otherwise miss that PUT, and each commit would take two. It reports whether it has waited.
func (q *Queue) waitForNextCommits(ctx context.Context, requests []*delivery.Pending) bool {
	var answeredCount, arrivalCount int
	var totalOffset time.Duration
	for _, p := range requests {
		if !p.IsForwarded || p.Request.Kind != head.KindCommit {
			continue
		}
		if p.IsFinished {
			answeredCount++
		}
		if offset := p.EnqueuedAt.Sub(q.answeredAt); offset >= 0 {
			arrivalCount, totalOffset = arrivalCount+1, totalOffset+offset
		}
	}
	if answeredCount == 0 {
		return false
	}
	delay := cmp.Or(policy.GetGroupCommitDelay(arrivalCount, totalOffset, time.Since(q.answeredAt), q.table.store.GetSlowRoundTrip()), q.sufficientDelay)
	isComplete := func() bool { return q.getLength() >= len(requests)+answeredCount }
	for q.answeredAt = time.Now(); time.Since(q.answeredAt) < delay && !isComplete(); {
		if background.SleepUnless(ctx, delay-time.Since(q.answeredAt), q.Wake) != nil {
			break
		}
	}
	if q.sufficientDelay = 0; isComplete() {
		q.sufficientDelay = delay
	}
	return delay > 0
}

func (q *Queue) getLength() (length int) {
	q.table.updateState(q.Start, func(s *state) { length = len(s.requests) })
	return length
}
