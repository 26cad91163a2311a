package txn

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// plan says which request carries each item of a run. It is chosen once, before any intent of that run is placed.
type plan struct {
	// prewrites become intents.
	prewrites []*part
	// commit has the items that the Commit itself validates and writes in the status object.
	commit *part
}

// choosePlan loads the heads of the items of t, and chooses the status object unless the attempt has one.
func (a *attempt) choosePlan(ctx context.Context, t *Transaction, all items) error {
	if err := checkReadLimits(all.reads); err != nil {
		return err
	}
	if a.minTimestamp.RaiseValue(t.minTimestamp); len(all.reads) > 0 {
		a.conditionFreshness = a.partitions.RequireFresh()
	}
	if err := a.announceWrites(ctx, t, all); err != nil {
		return err
	}
	if err := a.call.uploadAhead(ctx, all.writes); err != nil {
		return err
	}
	if a.repair != nil {
		return a.planRepair(ctx, all)
	}
	if a.retained != nil {
		return a.planNextCommit(all)
	}
	parts, err := a.planConditionalCommit(ctx, all)
	if err == nil && a.conditional == nil {
		parts, err = a.planWithStatus(ctx, all)
	}
	if err != nil {
		return err
	}
	if a.statusView == nil {
		if err := a.choosePrimary(ctx, parts); err != nil {
			return err
		}
	}
	a.call.previous = newFootprint(items{reads: a.turn.mergeRangeReads(all.reads), writes: all.writes}, a.owner.PrimaryKey, parts)
	if !a.call.isLocking && !a.turn.isGranted() {
		parts, a.owner.UnlockedReads = takeUnlockedReads(parts)
	}
	a.owner.SetFences(a.call.fences)
	if a.canRepair(t, all, parts) {
		a.repair = &repair{fences: a.call.fences}
	}
	if a.plan = a.assignParts(parts); slices.ContainsFunc(a.plan.prewrites, (*part).hasChainedRead) {
		return &retryError{cause: telemetry.RetrySplit}
	}
	// Any count of Commits can share a PUT, so their writes need no queue, unless intents keep blocking a large one.
	if a.call.previous.blindParts = a.plan.prewrites; a.call.previous.readCount >= policy.LockingReadCount {
		a.call.previous.blindParts, a.call.locksBlindWrites = append(slices.Clip(a.plan.prewrites), a.plan.commit), true
	}
	if err := a.waitForAdmission(ctx); err != nil {
		return err
	}
	a.startLease(a.plan.prewrites)
	if err := a.checkForBlockers(ctx); err != nil {
		return err
	}
	return a.checkTimeToCommit(ctx)
}

// assignParts puts the status object's items in the Commit, unless unlocked reads must be
// validated after them, or a stale read there would waste the intents of a repairable attempt.
func (a *attempt) assignParts(parts []*part) plan {
	commit := &part{view: a.statusView, span: keyrange.ForKey(a.owner.PrimaryKey), isCommit: true}
	index := slices.IndexFunc(parts, func(p *part) bool { return p.view.Keys.Start == a.statusView.Keys.Start })
	if index < 0 || a.repair != nil {
		return plan{parts, commit}
	}
	commit.addSpan(parts[index].span)
	if len(a.owner.UnlockedReads) > 0 {
		parts[index].isStackable = true
		return plan{parts, commit}
	}
	commit.items = parts[index].items
	return plan{slices.Delete(parts, index, index+1), commit}
}

// getPlanFreshness accepts the heads of this call whose revisions are still well above the watermark.
func (c *call) getPlanFreshness() partition.Freshness {
	return partition.Freshness{Sequence: c.freshness.Sequence, MaxAge: c.store.GetDelay(policy.Timeout(c.Settings.ResultRetention / 4))}
}

// planWithStatus is planParts that in parallel chooses a dedicated status object if the attempt needs one.
func (a *attempt) planWithStatus(ctx context.Context, all items) (parts []*part, err error) {
	stepCount := 1
	if a.statusView == nil && a.Settings.DedicatedStatus && !a.turn.isGranted() && !a.hasContendedWrite(&part{items: all}) {
		stepCount++
	}
	err = background.RunParallel(ctx, stepCount, func(ctx context.Context, index int) (err error) {
		if index == 0 {
			parts, err = a.call.planParts(ctx, all, a.call.getPlanFreshness())
			return err
		}
		return a.loadDedicatedPrimary(ctx, selectMainKey(all.writes))
	})
	// Commits block nobody, so an instance would never learn that its intents stop a stream of them.
	if stepCount > 1 && slices.ContainsFunc(parts, a.getStatusSelector().hasOverwrittenKey) {
		a.statusView = nil
	}
	return parts, err
}

func (a *attempt) loadPrimary(ctx context.Context, key string) error {
	view, err := a.partitions.Planner.LoadHeadForWrite(ctx, key, a.call.getPlanFreshness())
	if err == nil {
		a.setPrimary(key, view)
	}
	return err
}

// choosePrimary makes the head of one of parts the status object. If the run has a turn, that is the head of the turn.
func (a *attempt) choosePrimary(ctx context.Context, parts []*part) error {
	var primary *part
	var key string
	if a.turn.isGranted() {
		primary, key = &part{view: a.turn.View}, getUnwrittenPrimaryKey(a.turn.request.GetFirstKey(), a.turn.View)
		if index := slices.IndexFunc(parts, func(p *part) bool { return p.view.Keys.Start == a.turn.View.Keys.Start }); index >= 0 {
			primary = parts[index]
		}
	} else {
		primary = a.getStatusSelector().selectPrimary(ctx, parts)
	}
	if len(primary.writes) > 0 {
		key = primary.writes[0].GetRoutingKey()
	}
	if a.call.isErasable() {
		key = getUnwrittenPrimaryKey(key, primary.view)
	}
	if !primary.view.Keys.ContainsKey(key) {
		return &retryError{cause: telemetry.RetrySplit} // The base revision must be one of the key's head.
	}
	a.setPrimary(key, primary.view)
	return nil
}

// getUnwrittenPrimaryKey returns the primary key in view for an attempt that may not write key. It has
// no index value, because an erasure of that entry would miss a later commit record under it.
func getUnwrittenPrimaryKey(key string, view *partition.View) string {
	return max(head.CutIndexValue(key), view.Keys.Start)
}

// loadDedicatedPrimary chooses the dedicated status object of the partition of key. The writers of one partition
// share it: its revisions order their commits, so a reader of their intents needs no barrier.
func (a *attempt) loadDedicatedPrimary(ctx context.Context, key string) error {
	start, err := a.partitions.Directory.FindStart(ctx, directory.Position{Key: key})
	if err != nil {
		return err
	}
	suffix := binary.BigEndian.AppendUint32(nil, uint32(xxhash.Sum64String(start)))
	return a.loadPrimary(ctx, keyrange.StatusNamespace+string(suffix))
}

// selectMainKey returns a key of an append among writes, which are sorted. Without one, it is in the partition that has over half of them, if any has.
func selectMainKey(writes []head.Write) string {
	if index := slices.IndexFunc(writes, isAppend); index >= 0 {
		return writes[index].GetRoutingKey()
	}
	return writes[len(writes)/2].GetRoutingKey()
}

// hasChainedRead reports whether a read names a transaction that may not have committed, so that only a head can validate it.
func (p *part) hasChainedRead() bool {
	return slices.ContainsFunc(p.reads, func(read head.Read) bool { return read.IsChained })
}

// takeUnlockedReads removes the parts whose reads are validated without locks, and returns those reads.
func takeUnlockedReads(parts []*part) (rest []*part, reads []head.Read) {
	for _, p := range parts {
		if len(p.writes) == 0 && p.view.Load.IsShared() && len(reads)+len(p.reads) <= policy.MaxSmallCount {
			reads = append(reads, p.reads...)
		} else {
			rest = append(rest, p)
		}
	}
	return rest, reads
}
