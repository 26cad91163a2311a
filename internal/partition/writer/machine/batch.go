package machine

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// A round tries all queued requests. If minPacedCount of them could not apply, as in a full head, the next round
// follows after stalledRoundInterval at the earliest. One round per arrival would take the CPU time that the flush needs.
const minPacedCount, stalledRoundInterval = 128, policy.Interval(10 * time.Millisecond)

// Batch is the requests that may share the next PUT.
type Batch struct {
	// Base is the revision that the PUT replaces.
	Base *delivery.View
	// Plan is set by BuildRevision, unless there is nothing to store.
	Plan *PutPlan

	env     *Environment
	entries []batchEntry
	// barrierDeadline is when the requests that barriers have excluded may be written, or zero.
	barrierDeadline time.Time
	startsCombining bool
	startedAt       time.Time
	shedCount       uint64
	confirmations   []*Confirmation
	done            chan struct{}
}

type batchEntry struct {
	*delivery.Pending
	// nodes is nil while a LoadNodes is running for the request.
	nodes *offlineSource
}

// beginBatch selects the requests of the next PUT from those that this instance has to write itself.
func (m *Machine) beginBatch(now time.Time, requests []*delivery.Pending) Action {
	requests, barrierDeadline := m.applyBarriers(now, m.roundView, requests)
	if len(requests) == 0 {
		return m.waitForRelease(now, m.roundView, barrierDeadline.Sub(now))
	}
	if delay := m.getBatchDelay(now, requests); delay > 0 {
		return m.sleepFor(now, waitForRerouting, delay)
	}
	if m.hasLostRace {
		m.refuseLateWrites(now, requests, 0)
	}
	entries := make([]batchEntry, 0, len(requests))
	for _, p := range requests {
		switch state := m.getState(p); {
		case p.IsFinished:
		case state.nodeError != nil:
			p.SetError(state.nodeError)
		case state.isLoadingNodes:
			entries = append(entries, batchEntry{Pending: p})
		default:
			entries = append(entries, batchEntry{p, &offlineSource{host: m.env.Host, state: state}})
		}
	}
	m.batch = &Batch{
		Base: m.roundView, env: m.env, entries: entries, barrierDeadline: barrierDeadline,
		startsCombining: m.hasContentionMarker, startedAt: now, shedCount: m.shedCount, done: make(chan struct{}),
	}
	m.isActionUsingQueue = true
	return Build{m.batch}
}

// BuildRevision applies the requests and sets b.Plan. It may run concurrently with the events of its Machine.
func (b *Batch) BuildRevision(now time.Time) {
	env, wallTime := b.env, b.env.Timing.GetConvergentMicros()
	next, applied, isOverloaded := b.applyRequests(now, wallTime)
	if len(applied) == 0 && !isOverloaded {
		return
	}
	plan := &PutPlan{Requests: applied, wallTime: wallTime, isWide: b.Base.Load.Group == 0 && (b.Base.HasWideLocks() || next.HasWideLocks())}
	conflictCount := b.recordLostRaces(next, plan)
	next.Load.RecordPut(env.Settings, env.Host.GetCombineRate(next), wallTime, conflictCount)
	if b.startsCombining && next.Load.Group == 0 {
		next.Load.Group = max(next.Load.LastGroup, 1)
	}
	next.Load.RequestCount += b.shedCount // The applied writes alone would hide the need for a split.
	env.Host.PrepareRevision(next)
	next.AdvanceWatermark(env.Settings, wallTime)
	if plan.claimsMaintenance = next.ClaimMaintenance(env.Settings, wallTime); len(applied) > 0 || plan.claimsMaintenance {
		if next.Lease = (head.ReadLease{}); env.SelectLease != nil {
			next.Lease = env.SelectLease(b.Base, next)
		}
		plan.Next, plan.Body = next, head.EncodeHead(next)
		b.planSpeculation(next, plan)
		b.Plan = plan
	}
}

// applyRequests returns the next revision and the requests that changed it.
func (b *Batch) applyRequests(now time.Time, wallTime uint64) (next *head.Head, applied []*delivery.Pending, isOverloaded bool) {
	view, isTurnDelayed := b.Base, false
	next = view.Head.MakeNextRevision()
	environment := &head.Environment{Settings: b.env.Settings, WallTime: wallTime}
	for _, p := range b.entries {
		if p.nodes == nil || p.HasTurn && isTurnDelayed {
			isTurnDelayed = isTurnDelayed || p.HasTurn
			continue
		}
		environment.Nodes = p.nodes
		outcome, changed := next.ApplyRequest(context.Background(), p.Request, environment)
		switch {
		case changed && len(applied) == 0 && outcome.Rejection.Reason != head.ReasonNone && !p.MayApply() &&
			(!outcome.Rejection.IsTransient() || p.Freshness.AcceptsRequestAt(now, view.Sequence, view.RequestedAt)):
			// No copy of the request exists that could apply later, so the rejection needs no record.
			p.SetOutcome(outcome, view)
			next = view.Head.MakeNextRevision()
		case changed:
			applied = append(applied, p.Pending)
		case outcome.Code == head.CodeNeedsNodes:
			p.nodes.isInsufficient = true
			isTurnDelayed = isTurnDelayed || p.HasTurn
		case outcome.Code == head.CodeBlocked:
			isTurnDelayed = isTurnDelayed || p.HasTurn
		case outcome.Code == head.CodeOverloaded:
			isOverloaded = true
		case outcome.Code == head.CodeUnsupported:
			p.SetOutcome(outcome, view)
		}
	}
	return next, applied, isOverloaded
}

// recordLostRaces adds the lost races of plan's requests to next. It returns the highest count that may turn combining on.
func (b *Batch) recordLostRaces(next *head.Head, plan *PutPlan) (conflictCount int) {
	for _, p := range plan.Requests {
		// A flush, a rejection or a transaction in a conflict that loses races says nothing about what combining would gain.
		if p.LostRaceCount > 0 && p.Request.Edit == nil && !b.Base.Head.IsSerialUpdate(p.Request) && p.Request.Kind != head.KindAbort && p.Request.Kind != head.KindHold &&
			next.FindOutcome(p.Request).Rejection.Reason == head.ReasonNone {
			conflictCount = max(conflictCount, p.LostRaceCount-plan.getIgnoredConflictCount())
			next.Load.RecordLostRace()
		}
	}
	if !b.env.Timing.IsLongLived() {
		return 0 // Only an instance that would become the combiner starts combining.
	}
	return conflictCount
}

// EndBuild ends a Build.
func (m *Machine) EndBuild(now time.Time) Action {
	b, hasOpenEntry := m.batch, false
	m.isActionUsingQueue = false
	for _, e := range b.entries {
		if hasOpenEntry = hasOpenEntry || !e.IsFinished; e.nodes != nil && e.nodes.isInsufficient {
			e.nodes.state.isLoadingNodes = true
			m.effects = append(m.effects, LoadNodes{b.Base, e.Pending, e.nodes.missing})
		}
	}
	if b.Plan != nil {
		m.buildTime, m.shedCount = now.Sub(b.startedAt), m.shedCount-b.shedCount
		return m.beginPut(now)
	}
	if m.endBatch(false); !hasOpenEntry {
		return m.beginRound(now)
	}
	// The requests wait for nodes, for another request or for a new revision.
	if len(b.entries) >= minPacedCount {
		m.nextRoundAt = now.Add(m.env.getDelay(stalledRoundInterval))
	}
	recheckAt := now.Add(m.env.getDelay(policy.HeadRecheckInterval))
	if !b.barrierDeadline.IsZero() && b.barrierDeadline.Before(recheckAt) {
		return m.sleepUntil(now, waitForInput, b.barrierDeadline)
	}
	return m.sleepUntil(now, waitForProgress, recheckAt)
}

// endBatch ends the batch, if there is one. isAccepted is PutResult.IsAccepted.
func (m *Machine) endBatch(isAccepted bool) {
	if m.batch == nil {
		return
	}
	for _, c := range m.batch.confirmations {
		c.IsAccepted = isAccepted
		close(c.Done)
	}
	close(m.batch.done)
	m.batch = nil
}
