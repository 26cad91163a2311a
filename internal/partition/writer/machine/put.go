package machine

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// PutPlan is the conditional PUT that stores the revision of a Batch.
type PutPlan struct {
	// Body is the encoded Next.
	Next *head.Head
	Body []byte
	// Requests has those that have changed the revision.
	Requests []*delivery.Pending
	// These have the meaning of their namesakes in storeio.Swap.
	IsShared, PollsObject, DuplicatesPut, DuplicatesGet bool
	// Budget is storeio.Swap.Budget.
	Budget float64
	// NeedsAcceptance means that a Confirmation waits for PutResult.IsAccepted.
	NeedsAcceptance bool

	wallTime          uint64
	claimsMaintenance bool
	// isWide means that the head is not combined, and has locks of a wide attempt.
	isWide bool
}

// PutResult is the end of a Put.
type PutResult struct {
	// Current is a later revision than Batch.Base, unless Err is set. NoticeView has reported it.
	Current *delivery.View
	// IsOwn means that Current has the body of the PUT. Otherwise the PUT may still have applied before it.
	IsOwn bool
	// IsAccepted means that the store's reply has accepted the PUT. Reading the same
	// body back does not count, because another instance may have written it earlier.
	IsAccepted bool
	Err        error
	// IsUnapplied means that the PUT has not applied, and never will.
	IsUnapplied bool
	// IsWithdrawn means that the PUT was not sent, because the end of a read lease has replaced its base. That is no lost race.
	IsWithdrawn bool
}

func (p *PutPlan) getIgnoredConflictCount() int {
	if p.isWide {
		return policy.IgnoredWideConflictCount
	}
	return 0
}

// planSpeculation spends extra store requests on pushes, and on transactions that are
// about to be among the slowest percent. journal/heuristics.md has the gain of each.
func (b *Batch) planSpeculation(next *head.Head, plan *PutPlan) {
	hasTailAge := func(p *delivery.Pending, minAge policy.Timeout) bool {
		age := time.Duration(plan.wallTime-p.Request.Owner.Priority) * time.Microsecond
		return age >= b.env.getDelay(minAge) && age < b.env.getDelay(policy.DeliveryTimeout)
	}
	for _, p := range plan.Requests {
		plan.IsShared = plan.IsShared || p.IsUnattended
		plan.PollsObject = plan.PollsObject || p.IsLatencyCritical
		switch kind := p.Request.Kind; {
		case b.Base.Load.Group != 0:
			plan.DuplicatesPut = plan.DuplicatesPut || kind == head.KindCommit && hasTailAge(p, policy.TailAge)
		case kind == head.KindAdvanceClock:
			// An owner cannot tell a push from another advance.
			plan.PollsObject = plan.PollsObject || p.IsForwarded
		case (kind == head.KindCommit || kind == head.KindPrewrite) && len(p.Request.Reads) == 0 && !plan.isWide:
			// A request that has reads may be one of many closures on one key, which lose most races and then start over.
			plan.DuplicatesGet = plan.DuplicatesGet || hasTailAge(p, 0)
			minAge := policy.TailAge
			if p.LostRaceCount > 0 || next.Load.ConflictScore > 0 && next.Load.GetRate() >= policy.ScaleRate(policy.ContendedRate, b.env.Timing.GetSlowRoundTrip()) {
				minAge = 0
			}
			plan.PollsObject = plan.PollsObject || hasTailAge(p, minAge)
		}
	}
}

// budgetRevisionCount is about how many revisions Machine.meanWriteCount weights. A budget that followed
// each batch would often fall to one PUT, and those revisions would be the slowest percent.
const budgetRevisionCount = 16

// earnBudget returns the budget of a PUT that carries requests. The budgets of a head sum to at
// most one PUT for each WritesPerPut writes to its owner, whatever the layout and the store's latency.
func (m *Machine) earnBudget(requests []*delivery.Pending) float64 {
	writeCount := 0.0
	for _, p := range requests {
		if p.IsForwarded && (p.Request.Kind == head.KindPrewrite || p.Request.Kind == head.KindCommit) {
			writeCount++
		}
	}
	m.meanWriteCount += (writeCount - m.meanWriteCount) / budgetRevisionCount
	// On a fast store, copies would only lengthen the wait of getBatchDelay.
	// A PUT without forwarded writes gets its share too, because those that arrive meanwhile wait for it.
	if m.hasFastStore() || m.hasLostRace || m.env.Settings.WritesPerPut == 0 {
		return 0
	}
	return m.meanWriteCount / m.env.Settings.WritesPerPut
}

// beginPut is the last step before the batch's revision can become visible.
func (m *Machine) beginPut(now time.Time) Action {
	m.lastPutAt = now
	m.batch.confirmations, m.confirmations = m.confirmations, nil
	for _, c := range m.batch.confirmations {
		c.Base, m.batch.Plan.NeedsAcceptance = m.batch.Base, true
	}
	m.batch.Plan.Budget = m.earnBudget(m.batch.Plan.Requests)
	m.hasContentionMarker = m.hasContentionMarker && !m.batch.startsCombining
	return Put{m.batch}
}

// EndPut ends a Put.
func (m *Machine) EndPut(now time.Time, result PutResult) Action {
	plan, current := m.batch.Plan, result.Current
	if m.endBatch(result.IsAccepted); !result.IsUnapplied {
		for _, p := range plan.Requests {
			if p.WasSent = true; result.Err != nil {
				p.AddCopy()
			}
		}
	}
	if m.hasPutTimedOut = errors.Is(result.Err, context.DeadlineExceeded); result.Err != nil || result.IsWithdrawn {
		return m.endRound(now, result.Err)
	}
	if m.hasLostRace = !result.IsOwn; m.hasLostRace {
		m.handleLostRace(now, plan, current)
	} else {
		m.pollContentionMarker(current)
	}
	if plan.claimsMaintenance && current.Load.ClaimRevision == plan.Next.Revision && current.Load.ClaimedAt == plan.wallTime {
		return StartMaintenance{current}
	}
	return m.Resume(now)
}

// handleLostRace counts the race for the requests that current lacks, and sets the backoff before the next round.
func (m *Machine) handleLostRace(now time.Time, plan *PutPlan, current *delivery.View) {
	lost := slices.DeleteFunc(plan.Requests, func(p *delivery.Pending) bool { return current.Head.FindOutcome(p.Request).Code != head.CodeNotApplied })
	conflictCount := 0
	for _, p := range lost {
		p.LostRaceCount++
		p.Step.MarkQueued()
		p.WasSent = p.MayApply()
		conflictCount = max(conflictCount, p.LostRaceCount)
	}
	if conflictCount > 0 {
		m.env.Telemetry.CountEvent(telemetry.StoreConflict)
	}
	backoff := m.env.Settings.AddJitter(m.env.getDelay(policy.GetPutBackoff(conflictCount - plan.getIgnoredConflictCount())))
	if backoff > 0 && current.Load.Group == 0 {
		m.refuseLateWrites(now, lost, backoff+m.env.Timing.GetRoundTrip())
		m.wait = wait{waitForBackoff, now.Add(backoff)}
	}
}

// refuseLateWrites ends the writes that have no copy, and no time for delay, a PUT and the GET that
// follows a lost race. Their callers then get a retryable error and not an unknown outcome.
func (m *Machine) refuseLateWrites(now time.Time, requests []*delivery.Pending, delay time.Duration) {
	for _, p := range requests {
		kind, remaining := p.Request.Kind, p.Deadline.Sub(now)
		if p.MayApply() || p.Deadline.IsZero() || kind != head.KindCommit && kind != head.KindPrewrite || remaining >= delay+2*m.env.Timing.GetRoundTrip() {
			continue
		}
		m.env.Telemetry.CountEvent(telemetry.CommitOverloaded)
		p.SetError(fmt.Errorf("%w: the write keeps losing races with other writers of its partition, and %v remain until the deadline",
			failure.ErrDeadlineNear, remaining.Round(time.Millisecond)))
	}
}
