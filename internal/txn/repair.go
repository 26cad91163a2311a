package txn

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

var (
	// errNeedsRepair asks for another run of the closure in the same attempt.
	errNeedsRepair = errors.New("a prewrite found a stale read")
)

// repair lets an attempt run its closure again and prewrite only the parts whose
// reads were stale. To other instances those are prewrites that arrive late.
//
// An intent's writes never change, in value or in number: a reader may combine any
// revision of the intent with a status that it looks up later.
type repair struct {
	count int
	// accepted has the parts that are intents. Their locks keep their reads valid.
	accepted []*part
	// rejected has the spans of the parts that were stale in the latest run. They
	// share no head with an accepted part.
	rejected []keyrange.Range
	fences   []head.Fence
}

// canRepair reports whether the attempt keeps its intents after a stale read.
func (a *attempt) canRepair(t *Transaction, all items, parts []*part) bool {
	return len(all.reads) > 0 && len(parts) > 0 && a.partitions.Planner.IsWorthRepairing(parts[0].view, len(parts), len(all.reads)) &&
		a.conditional == nil && len(a.owner.UnlockedReads) == 0 && !t.isSpeculative && t.runDuration < policy.MaxRepairRunDuration
}

// recordPrewrite reports whether the attempt goes on although outcome is a rejection of p.
func (a *attempt) recordPrewrite(p *part, outcome head.Outcome) (isDeferred bool) {
	if a.repair == nil || outcome.Code != head.CodeDone {
		return false
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	switch {
	case outcome.Rejection.Reason == head.ReasonNone:
		a.repair.accepted = append(a.repair.accepted, p)
	case outcome.Rejection.Reason == head.ReasonStaleRead && a.repair.count < policy.MaxRerunCount:
		a.repair.rejected = append(a.repair.rejected, p.span)
		return true
	}
	return false
}

// selectRemainingItems returns the items of a new run that are not intents yet. It
// reports false unless the run differs from the accepted parts only in the rejected spans.
func (r *repair) selectRemainingItems(all items) (rest items, isRepairable bool) {
	isRejected := func(keys keyrange.Range) bool {
		return slices.ContainsFunc(r.rejected, func(span keyrange.Range) bool { return span.ContainsRange(keys) })
	}
	lockedRevisions := map[keyrange.Range]uint64{}
	var acceptedWrites, repeatedWrites []head.Write
	for _, p := range r.accepted {
		acceptedWrites = append(acceptedWrites, p.writes...)
		for _, read := range p.reads {
			lockedRevisions[read.Keys] = max(lockedRevisions[read.Keys], read.Revision)
		}
	}
	for _, read := range all.reads {
		if isRejected(read.Keys) {
			rest.reads = append(rest.reads, read)
		} else if revision, isLocked := lockedRevisions[read.Keys]; !isLocked || read.Revision < revision {
			return items{}, false
		}
	}
	for _, write := range all.writes {
		if isRejected(write.GetRoutingRange()) {
			rest.writes = append(rest.writes, write)
		} else {
			repeatedWrites = append(repeatedWrites, write)
		}
	}
	return rest, slices.Equal(sortWrites(acceptedWrites), repeatedWrites)
}

// planRepair plans the prewrites that the previous runs of the attempt could not place.
func (a *attempt) planRepair(ctx context.Context, all items) error {
	rest, isRepairable := a.repair.selectRemainingItems(all)
	if !isRepairable || !slices.Equal(a.call.fences, a.repair.fences) {
		a.repair = nil
		return &retryError{cause: telemetry.RetryStaleRead}
	}
	a.Telemetry.CountEvent(telemetry.CommitRepaired)
	a.repair.count, a.repair.rejected = a.repair.count+1, nil
	parts, err := a.call.planParts(ctx, rest, a.call.freshness)
	a.plan = a.assignParts(parts)
	return err
}

// retainIntents reports whether the attempt, whose Commit has failed with err, keeps its intents and runs the closure
// again in its next turn. Without an owner, only the Commit then races with other instances, and not the prewrites too.
//
// The rejected Commit has left no trace, so the next one is the attempt's only one that can apply. A member of a fleet never sends a second one.
func (a *attempt) retainIntents(ctx context.Context, err error) bool {
	if a.state != stateRepeatable {
		return false
	}
	a.state = stateUncommitted
	c := a.call
	retry, isRetry := errors.AsType[*retryError](err)
	if !isRetry || len(a.prewritten) == 0 || c.hasVaryingPrewrites ||
		a.repair != nil || len(a.owner.UnlockedReads)+len(a.uploads) > 0 {
		return false
	}
	if slices.ContainsFunc(a.prewritten, a.hasContendedWrite) {
		return false // The closure with the next turn may wait for these intents.
	}
	if a.turn.releaseTurn(a.call); c.queue.lossCount >= policy.MaxRaceCount || time.Since(a.lease.startedAt) >= time.Duration(a.owner.Expiry)*time.Microsecond {
		return false
	}
	if c.queue.recordStaleRead(retry.staleKey); c.selectTurnKey(ctx) == "" || !c.hasLostRace(ctx, retry.staleKey) {
		return false
	}
	a.Telemetry.CountEvent(telemetry.CommitRepaired)
	c.queue.key, c.queue.lossCount, a.status = c.selectTurnKey(ctx), c.queue.lossCount+1, head.Status{}
	if a.retained == nil { // Unlike a.prewritten, the plan lists a part once, however often its Prewrite was repeated.
		a.retained = &repair{accepted: a.plan.prewrites, fences: c.fences}
	}
	a.retained.rejected = []keyrange.Range{a.statusView.Keys}
	return true
}

// planNextCommit plans a run that follows retainIntents.
func (a *attempt) planNextCommit(all items) error {
	rest, isRepairable := a.retained.selectRemainingItems(all)
	if !isRepairable || !slices.Equal(a.call.fences, a.retained.fences) {
		a.call.hasVaryingPrewrites = !isRepairable
		return &retryError{cause: telemetry.RetryStaleRead, staleKey: a.turn.request.GetFirstKey()}
	}
	a.plan = plan{commit: &part{items: rest, view: a.statusView, span: keyrange.ForKey(a.owner.PrimaryKey), isCommit: true}}
	for _, keys := range rest.getRanges() {
		a.plan.commit.addSpan(keys)
	}
	return nil
}
