package txn

import (
	"context"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

// earlyCommit is a Commit that was posted before the attempt's only Prewrite. A
// combiner applies it if, and only if, it reads a successful result under
// prewriteID. That Prewrite must therefore leave no check to its sender.
type earlyCommit struct {
	posting    delivery.ConditionalCommit
	prewriteID uint64
	// hot is the part in the Commit, and rest the items of the Prewrite.
	hot  *part
	rest items
	// mayApply is set from when that Prewrite is sent, unless it is rejected.
	mayApply bool
}

// maxEarlyViewAge is the age of a cached hot head up to which an early Commit does not read it again.
const maxEarlyViewAge = 5 * time.Second

// postEarlyCommit posts the Commit of a small transaction that writes one hot
// head and, by the directory, one other. It sends no GET first.
func (a *attempt) postEarlyCommit(ctx context.Context, all items) {
	if !a.Settings.EarlyCommit || a.Settings.DedicatedStatus || a.hasHold || a.call.ordersAppends || len(all.writes) > maxUrgentWriteCount ||
		slices.ContainsFunc(all.writes, func(write head.Write) bool { return len(write.Value) > a.Settings.MaxInlineValueSize }) {
		return
	}
	var hint delivery.IndirectHead
	isCombined := func(key string) (found bool) {
		hint = a.partitions.FindIndirectHead(ctx, key)
		return hint != nil
	}
	if !slices.ContainsFunc(all.writes, func(write head.Write) bool { return isCombined(write.GetRoutingKey()) }) {
		return
	}
	hot, other := &part{}, &part{}
	for index, keys := range all.getRanges() {
		if hint.GetKeys().ContainsRange(keys) {
			hot.addItem(all, index, keys)
		} else {
			other.addItem(all, index, keys)
		}
	}
	if len(other.writes) == 0 || other.span.OverlapsRange(hint.GetKeys()) || len(a.partitions.Directory.ListNextStarts(other.span, false, 1)) > 0 {
		return
	}
	if view := a.partitions.FindCachedHead(ctx, other.span.Start); view != nil && view.Load.Group != 0 || slices.ContainsFunc(other.writes, isAppend) {
		return
	}
	a.owner.PrimaryKey, a.owner.BaseRevision = hot.writes[0].GetRoutingKey(), hint.EstimateRevision()
	a.early = &earlyCommit{hot: hot, rest: other.items, prewriteID: a.partitions.NewRequestID()}
	a.early.posting = hint.SendConditionalCommit(&head.Request{
		Kind: head.KindCommit, BaseRevision: a.owner.BaseRevision, RoutingKey: a.owner.PrimaryKey, Span: hot.span,
		Owner: a.owner, Reads: hot.reads, Writes: hot.writes, Fences: a.call.fences,
		Timestamp: a.Settings.GetWallMicros(), MinTimestamp: a.minTimestamp, MaxTimestamp: head.MaxTimestamp,
		Prerequisite: head.Prerequisite{RoutingKey: other.span.Start, RequestID: a.early.prewriteID},
	})
}

// planEarlyCommit is planWithStatus after postEarlyCommit. If the hint was
// outdated, it drops the early Commit, which cannot apply without its Prewrite.
func (a *attempt) planEarlyCommit(ctx context.Context, all items) (parts []*part, err error) {
	hot := a.early.hot
	err = background.RunParallel(ctx, 2, func(ctx context.Context, index int) (err error) {
		if index == 0 {
			parts, err = a.call.planParts(ctx, a.early.rest, a.call.getPlanFreshness())
		} else {
			hot.view, err = a.partitions.LoadHead(ctx, a.owner.PrimaryKey, partition.Freshness{MaxAge: maxEarlyViewAge})
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	// After a merge, the hot head can own the other part too. The flip would then swap the two.
	isMerged := slices.ContainsFunc(parts, func(p *part) bool { return p.view.Keys.Start == hot.view.Keys.Start })
	if view := hot.view; isMerged || !a.early.posting.ReachesHead(view) || !view.Keys.ContainsRange(hot.span) || a.owner.BaseRevision < view.LowWatermark {
		a.Telemetry.CountEvent(telemetry.CombineOutdated)
		a.early.posting.WithdrawRequest()
		a.early = nil
		return a.planWithStatus(ctx, all)
	}
	a.statusView = hot.view
	return append(parts, hot), nil
}

// prewriteForEarlyCommit sends the Prewrite that the early Commit waits for. It
// reads the inserted keys first and has the head validate those reads. If one
// has a value, an ordinary Prewrite decides, and the early Commit never applies.
func (a *attempt) prewriteForEarlyCommit(ctx context.Context, p *part) error {
	inserted := selectAbsenceChecks(p.writes)
	if a.checkAbsence(ctx, p.view, inserted) != nil {
		return a.prewritePart(ctx, p, false)
	}
	request, err := a.newRequest(ctx, head.KindPrewrite, p, p.view.Revision)
	if err != nil {
		return err
	}
	request.ID, request.Reads = a.early.prewriteID, slices.Clone(request.Reads)
	for _, write := range inserted {
		request.Reads = append(request.Reads, head.Read{Keys: keyrange.ForKey(write.Key), Revision: p.view.Revision})
	}
	a.early.mayApply = true
	result, err := a.sendPrewrite(ctx, p, request)
	if err != nil {
		return err
	}
	if result.Code == head.CodeWrongRange || result.Rejection.Reason != head.ReasonNone {
		a.early.mayApply = false
	}
	return a.explainOutcome(result.Outcome)
}

// settleEarlyCommit handles err, which stopped the attempt before its ordinary
// Commit. It returns nil if the early Commit has committed the attempt anyway.
func (a *attempt) settleEarlyCommit(ctx context.Context, err error) error {
	if a.early == nil || !a.early.mayApply {
		return err
	}
	var abortErr error
	if a.status, _, abortErr = a.resolver.AbortAttempt(ctx, a.owner.Attempt); abortErr != nil {
		a.isInDoubt = true
		return abortErr
	}
	if a.status.State == head.StateCommitted {
		return nil
	}
	return err
}
