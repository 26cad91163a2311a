package machine

import (
	"cmp"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// settleRequests finishes the requests whose outcome the stored revision shows, and
// returns the others. Resolves come first and blocked requests last, so that one
// PUT can both clear an intent and apply what waits for it. Only a Freeze or a Split follows those.
func (m *Machine) settleRequests(now time.Time, view *delivery.View, requests []*delivery.Pending) []*delivery.Pending {
	var resolves, others, blocked, rangeChanges []*delivery.Pending
	isResolving := func(id tree.TransactionID) bool {
		return slices.ContainsFunc(requests, func(p *delivery.Pending) bool { return p.Request.Kind == head.KindResolve && p.Request.Status.ID == id })
	}
	overloadTimeout := m.env.getDelay(policy.OverloadTimeout)
	for _, p := range requests {
		outcome := view.Head.FindOutcome(p.Request)
		switch {
		case outcome.Code == head.CodeBlocked && (p.IsUnattended || isResolving(outcome.Blocker.ID) || m.keepBlockedCommit(now, p, &outcome.Blocker)):
			p.HasWaitedForKeys = true
			blocked = append(blocked, p)
		case outcome.Code != head.CodeNotApplied:
			if p.SetOutcome(outcome, view); isForwardedWrite(p) {
				if m.forwarded.servedAt = now; outcome.Code == head.CodeWrongRange {
					m.reroutedAt = now
				}
			}
		case now.Sub(p.EnqueuedAt) > overloadTimeout && view.Head.IsOverloaded(p.Request, m.env.Settings):
			p.SetOutcome(view.Head.NewSpaceRefusal(p.Request, m.env.Settings), view)
		case p.Request.Kind == head.KindResolve:
			resolves = append(resolves, p)
		case p.Request.Kind == head.KindFreeze || p.Request.Kind == head.KindSplit:
			rangeChanges = append(rangeChanges, p)
		default:
			others = append(others, p)
		}
	}
	m.recountForwardedWrites()
	return slices.Concat(resolves, others, blocked, rangeChanges)
}

// keepBlockedCommit reports whether p waits in the owner's queue for the Resolve of blocker. It then shares a
// PUT with that. Its sender would instead poll the blocker's status, and the next Prewrite would take the key first.
func (m *Machine) keepBlockedCommit(now time.Time, p *delivery.Pending, blocker *head.Owner) bool {
	deadline := p.EnqueuedAt.Add(m.env.getDelay(policy.BlockedCommitTimeout))
	if !p.IsForwarded || p.Request.Kind != head.KindCommit || blocker.IsWide() || !now.Before(deadline) {
		return false
	}
	if m.blockedUntil.Before(deadline) {
		m.blockedUntil = deadline
		m.QueueDeferredResolves(now) // The Resolve may have been deferred already.
	}
	return true
}

// groupCommit is the timing of the callers that commit again as soon as an owner has answered them.
type groupCommit struct {
	// answeredAt is when the last forwarded Commit was answered, or the busy period began.
	answeredAt time.Time
	// expectedLength is that of the queue once all callers that were answered then are back.
	expectedLength int
	// sufficientDelay is the timeout of the wait at answeredAt if all callers returned within it, and otherwise 0.
	sufficientDelay time.Duration
}

// planGroupCommit returns the delay of an owner's next PUT, if the callers that it has just answered, among
// requests, are about to commit again. They would otherwise miss that PUT, and each commit would take two.
func (m *Machine) planGroupCommit(now time.Time, requests []*delivery.Pending) time.Duration {
	var answeredCount, arrivalCount int
	var totalOffset time.Duration
	last := m.group
	for _, p := range requests {
		if !p.IsForwarded || p.Request.Kind != head.KindCommit {
			continue
		}
		if p.IsFinished {
			answeredCount++
		}
		// One tenant's burst of large writes would make the others wait, in addition to its uploads.
		if offset := p.EnqueuedAt.Sub(last.answeredAt); offset >= 0 && p.Request.GetSize() < minLargeWriteSize {
			arrivalCount, totalOffset = arrivalCount+1, totalOffset+offset
		}
	}
	if answeredCount == 0 {
		return 0
	}
	m.group = groupCommit{answeredAt: now, expectedLength: len(requests) + answeredCount}
	return cmp.Or(policy.GetGroupCommitDelay(arrivalCount, totalOffset, now.Sub(last.answeredAt), m.env.Timing.GetSlowRoundTrip()), last.sufficientDelay)
}
