package partition

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery/outbox"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// An early Commit travels to the combiner while its Prewrite is in flight. The
// combiner polls the Prewrite's head, and applies the Commit once it finds the result.

const (
	// earlyLead is how much sooner the result of an early Commit can appear.
	earlyLead            = 25 * time.Millisecond
	prerequisiteInterval = 22 * time.Millisecond
	prerequisiteTimeout  = 500 * time.Millisecond
)

// PostEarlyCommit posts a Commit that has a Prerequisite. The caller withdraws the posting, or passes it to Submission.AdoptPosting.
func (m *Manager) PostEarlyCommit(group uint64, request *head.Request) *outbox.Posting {
	m.Telemetry.CountEvent(telemetry.CombineEarly)
	return m.combiner.PostRequests(group, []*head.Request{request})[0]
}

// AdoptPosting makes the next SendRequest wait for an early Commit, instead of posting the same Commit again.
func (s *Submission) AdoptPosting(posting *outbox.Posting) { s.posting, s.mayApply = posting, true }

// completeEarlyCommit queues commit if its Prewrite succeeds in time. Otherwise its sender posts an ordinary Commit.
func (m *Manager) completeEarlyCommit(ctx context.Context, view *View, commit head.Request) {
	ctx, cancel := context.WithTimeout(ctx, m.Store.ScaleDelay(prerequisiteTimeout))
	defer cancel()
	prerequisite, results := commit.Prerequisite, make(chan head.Result, 1)
	poll := func(ctx context.Context) {
		if participant, err := m.LoadHead(ctx, prerequisite.RoutingKey, m.RequireFresh()); err == nil {
			if result := participant.FindResult(prerequisite.RequestID); result != nil {
				select {
				case results <- *result:
				default:
				}
				cancel()
			}
		}
	}
	// The Prewrite has usually been applied by now, so the first poll is worth a duplicate.
	m.Tasks.StartGoroutine(func(context.Context) { poll(storeio.MarkUrgent(ctx)) })
	for interval := m.Store.ScaleDelay(prerequisiteInterval); background.SleepFor(ctx, interval) == nil; interval += interval / 4 {
		m.Tasks.StartGoroutine(func(context.Context) { poll(ctx) })
	}
	select {
	case result := <-results:
		if result.Rejection.Reason == head.ReasonNone {
			commit.Prerequisite, commit.MinTimestamp = head.Prerequisite{}, max(commit.MinTimestamp, result.MinTimestamp)
			m.enqueueRemoteRequest(view, &commit)
		}
	default:
	}
}
