package txn

import (
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// maxYieldingFailures is the count of failed attempts after which a transaction queues for its locks at once.
const maxYieldingFailures = 4

// refreshRate is the request rate from which a status object is reloaded during the prewrites.
const refreshRate = 0.25

// getPlanFreshness accepts the heads of this call whose revisions are still well above the watermark.
func (c *call) getPlanFreshness() partition.Freshness {
	return partition.Freshness{Sequence: c.freshness.Sequence, MaxAge: c.store.ScaleDelay(c.Settings.ResultRetention / 4)}
}

// planWithStatus is planParts that in parallel chooses a dedicated status object if the attempt needs one.
func (a *attempt) planWithStatus(ctx context.Context, all items) (parts []*part, err error) {
	stepCount := 1
	if a.statusView == nil && a.Settings.DedicatedStatus {
		stepCount++
	}
	err = background.RunParallel(ctx, stepCount, func(ctx context.Context, index int) (err error) {
		if index == 0 {
			parts, err = a.call.planParts(ctx, all, a.call.getPlanFreshness())
			return err
		}
		key := a.call.newStatusKey()
		view, err := a.call.loadHeadForWrite(ctx, key, a.call.getPlanFreshness())
		if err == nil {
			a.setPrimary(key, view)
		}
		return err
	})
	return parts, err
}

// acquireLocks locks what the previous attempt read and wrote, so that the next
// run's reads stay valid, and holds the status object's watermark for the attempt.
func (a *attempt) acquireLocks(ctx context.Context) error {
	a.Telemetry.CountEvent(telemetry.CommitLocked)
	if a.call.failureCount < maxYieldingFailures {
		if _, err := a.call.waitForWriters(ctx, a.call.previous.rewrittenKeys); err != nil {
			return err
		}
	}
	parts, err := a.planWithStatus(ctx, items{locks: a.call.previous.locks})
	if err != nil {
		return err
	}
	if a.statusView == nil {
		view, err := a.call.loadHeadForWrite(ctx, a.call.previous.primaryKey, a.call.getPlanFreshness())
		if err != nil {
			return err
		}
		a.setPrimary(a.call.previous.primaryKey, view)
	}
	a.setParticipants(parts)
	a.hasHold = true
	return background.RunParallel(ctx, 2, func(ctx context.Context, index int) error {
		if index == 1 {
			return a.prewriteParts(ctx, parts, nil)
		}
		hold := &head.Request{Kind: head.KindHold, RoutingKey: a.owner.PrimaryKey, BaseRevision: a.owner.BaseRevision, Owner: a.owner}
		result, err := a.partitions.SubmitRequest(ctx, a.statusView, hold)
		if err != nil {
			return err
		}
		return a.explainOutcome(result.Outcome)
	})
}

// commitTransaction takes t through plan, prewrite and flip.
func (a *attempt) commitTransaction(ctx context.Context, t *Transaction) error {
	all := items{reads: t.getReads(), writes: t.getWrites()}
	if a.call.isContended(ctx, all.writes) {
		ctx = storeio.MarkUrgent(ctx)
	}
	a.minTimestamp = max(a.minTimestamp, t.minTimestamp)
	if err := checkReadLimits(all.reads); err != nil {
		return err
	}
	if len(all.reads) > 0 {
		a.conditionFreshness = a.partitions.RequireFresh()
	}
	if a.repair != nil {
		return a.commitRepair(ctx, t, all)
	}
	planParts := a.planWithStatus
	if a.postEarlyCommit(ctx, all); a.early != nil {
		ctx, planParts = storeio.MarkUrgent(ctx), a.planEarlyCommit
	}
	parts, err := planParts(ctx, all)
	if err != nil {
		return err
	}
	if a.statusView == nil {
		primary := selectPrimary(parts)
		key := primary.writes[0].GetRoutingKey()
		if !primary.view.Keys.ContainsKey(key) {
			return &retryError{cause: telemetry.RetrySplit} // The base revision must be one of the key's head.
		}
		a.setPrimary(key, primary.view)
	}
	if err := a.checkTimeToCommit(ctx); err != nil {
		return err
	}
	a.call.previous = newFootprint(all, a.owner.PrimaryKey, parts)

	var shared []*part
	if !a.hasHold {
		parts, shared = takeSharedParts(parts)
	}
	for _, p := range shared {
		a.owner.UnlockedReads = append(a.owner.UnlockedReads, p.reads...)
	}
	a.owner.SetFences(a.call.fences)
	if len(shared) == 0 && a.canRepair(t, all, parts) {
		a.repair = &repair{fences: a.call.fences}
	}
	// The primary's writes ride on the flip, unless unlocked reads must be validated
	// after them, or a stale read there would waste the other parts' intents.
	flipped, stackable := a.newEmptyFlip(), (*part)(nil)
	index := slices.IndexFunc(parts, func(p *part) bool { return p.view.Keys.Start == a.statusView.Keys.Start })
	if index >= 0 && !a.Settings.DedicatedStatus && a.repair == nil {
		flipped.addSpan(parts[index].span)
		if len(shared) > 0 {
			stackable = parts[index]
		} else {
			flipped.items = parts[index].items
			parts = slices.Delete(parts, index, index+1)
		}
	}
	a.setParticipants(parts)
	return a.prewriteAndFlip(ctx, t, parts, stackable, flipped)
}

// newEmptyFlip returns the part of a Commit that changes only the status.
func (a *attempt) newEmptyFlip() *part {
	return &part{view: a.statusView, span: keyrange.ForKey(a.owner.PrimaryKey)}
}

// prewriteAndFlip prewrites parts and then commits with the items of flipped.
func (a *attempt) prewriteAndFlip(ctx context.Context, t *Transaction, parts []*part, stackable, flipped *part) error {
	prewriteContext, stopWatching := a.watchStatus(ctx)
	request, err := a.prewriteAndPrepareFlip(prewriteContext, parts, stackable, flipped)
	if isAborted := stopWatching(); isAborted {
		err = &retryError{cause: telemetry.RetryAborted}
	}
	if err != nil {
		return a.settleEarlyCommit(ctx, err)
	}
	if a.repair != nil && len(a.repair.rejected) > 0 {
		return errNeedsRepair
	}
	request.RoutingKey, request.MinTimestamp, request.MaxTimestamp = a.owner.PrimaryKey, a.minTimestamp, head.MaxTimestamp
	if len(a.owner.UnlockedReads) > 0 {
		if err := a.validateUnlockedReads(ctx, request); err != nil {
			return err
		}
	}
	if a.early == nil || !a.early.mayApply {
		if err := a.checkTimeToCommit(ctx); err != nil {
			return err
		}
	}
	if a.Settings.BeforeFlip != nil && !a.call.isRefusal() {
		if err := a.Settings.BeforeFlip(ctx); err != nil {
			a.statusView, a.isInDoubt = nil, a.early != nil && a.early.mayApply
			return err
		}
	}
	request.Timestamp, a.maxWallTime = a.Settings.GetWallMicros(), a.partitions.GetMaxWallMicros()
	withdraw := func() {}
	defer func() { withdraw() }()
	return a.flipStatus(ctx, request, func() { withdraw = a.call.passTurn(t, a.owner.ID) })
}

// prewriteAndPrepareFlip prewrites parts. Meanwhile it stores the large values of
// flipped and loads what the flip will need, so that the flip is one round trip.
func (a *attempt) prewriteAndPrepareFlip(ctx context.Context, parts []*part, stackable, flipped *part) (request *head.Request, err error) {
	if len(parts) == 0 {
		return a.prepareFlip(ctx, flipped)
	}
	a.partitions.PrepareWrite(a.statusView, stackable == nil && a.statusView.Load.GetRate() >= refreshRate)
	for _, write := range flipped.writes {
		if !write.IsUnconditional() && a.statusView.Load.Group == 0 {
			a.reader.PrefetchVersion(ctx, a.statusView, write.Key)
		}
	}
	err = background.RunParallel(ctx, 2, func(ctx context.Context, index int) (err error) {
		if index == 0 && a.early != nil && len(parts) == 1 && len(a.owner.UnlockedReads) == 0 {
			return a.prewriteForEarlyCommit(ctx, parts[0])
		}
		if index == 0 {
			return a.prewriteAndOrderAppends(ctx, parts, stackable)
		}
		request, err = a.prepareFlip(ctx, flipped)
		return err
	})
	return request, err
}
