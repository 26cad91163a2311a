package txn

import (
	"cmp"
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// conditionalCommit is a Commit that was sent before the attempt's only Prewrite. It can apply
// if, and only if, the Prewrite with prewriteID succeeds, so that one must leave no check to its sender.
type conditionalCommit struct {
	delivery.ConditionalCommit
	prewriteID uint64
}

// divideItems returns a target if all is a small transaction that writes one indirect
// head and, by the directory, one other. It sends no GET of a head.
func (s statusSelector) divideItems(ctx context.Context, all items) (target delivery.IndirectHead, primary, other *part) {
	if !s.Settings.EarlyCommit || s.Settings.DedicatedStatus || s.isLocking || s.ordersAppends || len(all.writes) > policy.MaxSmallCount ||
		slices.ContainsFunc(all.writes, func(write head.Write) bool { return write.IsRangeDeletion() }) ||
		slices.ContainsFunc(all.writes, func(write head.Write) bool { return len(write.Value) > s.Settings.MaxInlineValueSize }) {
		return nil, nil, nil
	}
	for index := 0; index < len(all.writes) && target == nil; index++ {
		target = s.partitions.Planner.FindIndirectHead(ctx, all.writes[index].GetRoutingKey())
	}
	if target == nil {
		return nil, nil, nil
	}
	primary, other = &part{}, &part{}
	for index, keys := range all.getRanges() {
		if target.GetKeys().ContainsRange(keys) {
			primary.addItem(all, index, keys)
		} else {
			other.addItem(all, index, keys)
		}
	}
	if len(other.writes) == 0 || other.span.OverlapsRange(target.GetKeys()) || len(s.partitions.Directory.ListNextStarts(other.span, false, 1)) > 0 {
		return nil, nil, nil
	}
	if s.mayPreferOther(ctx, *primary, *other) || s.hasContendedWrite(other) || slices.ContainsFunc(other.writes, isAppend) {
		return nil, nil, nil
	}
	if slices.ContainsFunc(other.writes, isAddOrMerge) && !slices.ContainsFunc(primary.writes, isAddOrMerge) {
		return nil, nil, nil // selectPrimary may prefer that head.
	}
	return target, primary, other
}

// mayPreferOther reports whether, by the cached heads, selectPrimary may prefer other to the indirect primary.
func (s statusSelector) mayPreferOther(ctx context.Context, primary, other part) bool {
	primary.view, other.view = s.partitions.FindCachedHead(ctx, primary.span.Start), s.partitions.FindCachedHead(ctx, other.span.Start)
	return other.view != nil && (s.partitions.Planner.IsIndirect(other.view) || s.hasBusyWrite(&other) || primary.view != nil && countPrecedents(&other, []*part{&primary, &other}) >= policy.MinPrecedentCount)
}

// planConditionalCommit sends a conditional Commit if all allows one, and then returns the parts. If the
// heads turn out to have changed, it withdraws that Commit, which cannot apply without its Prewrite.
func (a *attempt) planConditionalCommit(ctx context.Context, all items) (parts []*part, err error) {
	if a.turn.isGranted() {
		return nil, nil
	}
	target, primary, other := a.getStatusSelector().divideItems(ctx, all)
	if target == nil || a.call.oracle.isBounded {
		return nil, nil
	}
	timestamp, err := a.store.ReadReportedMicros(ctx, a.partitions.Directory.Names)
	if err != nil {
		return nil, err
	}
	a.owner.PrimaryKey, a.owner.BaseRevision = primary.writes[0].GetRoutingKey(), target.EstimateRevision()
	a.conditional = &conditionalCommit{prewriteID: a.partitions.NewRequestID()}
	a.conditional.ConditionalCommit = target.SendConditionalCommit(&head.Request{
		Kind: head.KindCommit, BaseRevision: a.owner.BaseRevision, RoutingKey: a.owner.PrimaryKey, Span: primary.span,
		Owner: a.owner, Reads: primary.reads, Writes: primary.writes, Fences: a.call.listFences(),
		Timestamp: timestamp, MinTimestamp: a.minTimestamp.GetValue(), MaxTimestamp: head.MaxTimestamp,
		Prerequisite: head.Prerequisite{RoutingKey: other.span.Start, RequestID: a.conditional.prewriteID},
	})
	err = background.RunParallel(ctx, 2, func(ctx context.Context, index int) (err error) {
		if index == 0 {
			parts, err = a.call.planParts(ctx, other.items, a.call.getPlanFreshness())
		} else {
			primary.view, err = a.partitions.LoadHead(ctx, a.owner.PrimaryKey, partition.Freshness{MaxAge: policy.MaxIndirectViewAge})
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	// After a merge, one head can own both parts. assignParts would then swap the two.
	isMerged := slices.ContainsFunc(parts, func(p *part) bool { return p.view.Keys.Start == primary.view.Keys.Start })
	if view := primary.view; isMerged || !a.conditional.ReachesHead(view) || !view.Keys.ContainsRange(primary.span) || a.owner.BaseRevision < view.LowWatermark {
		a.Telemetry.CountEvent(telemetry.CombineOutdated)
		a.withdrawConditionalCommit()
		return nil, nil
	}
	a.statusView = primary.view
	return append(parts, primary), nil
}

// withdrawConditionalCommit stops sending the conditional Commit, if there is one. It may still apply.
func (a *attempt) withdrawConditionalCommit() {
	if a.conditional != nil {
		a.conditional.WithdrawRequest()
		a.conditional = nil
	}
}

// prewritePrerequisite sends the Prewrite that the conditional Commit waits for. It
// reads the inserted keys first and has the head validate those reads. If one
// has a value, an ordinary Prewrite decides, and the conditional Commit never applies. So it
// does in a congested head, where a timeout would otherwise leave the outcome unknown.
func (a *attempt) prewritePrerequisite(ctx context.Context, p *part) error {
	inserted := selectAbsenceChecks(p.writes)
	if a.store.IsCongested(a.partitions.GetHeadName(p.view.Keys.Start)) || a.call.checkAbsence(ctx, p.view, inserted, 0) != nil {
		return a.prewritePart(ctx, p)
	}
	request, err := a.newRequest(ctx, head.KindPrewrite, p, p.view.Revision)
	if err := cmp.Or(err, a.checkTimeToCommit(ctx)); err != nil {
		return err
	}
	request.ID, request.Reads = a.conditional.prewriteID, slices.Clone(request.Reads)
	for _, write := range inserted {
		request.Reads = append(request.Reads, head.Read{Keys: keyrange.ForKey(write.Key), Revision: p.view.Revision})
	}
	a.state = stateInDoubt
	defer a.prioritizeHead(ctx, p.view.Keys.Start)()
	submission := a.newSubmission(request)
	result, err := a.sendPrewrite(ctx, p, submission)
	if err != nil {
		a.state = getStateAfterError(submission.MayApply())
		return err
	}
	if result.Code == head.CodeWrongRange && !submission.MayApply() || result.Rejection.Reason != head.ReasonNone {
		a.state = stateUncommitted
	}
	return a.call.explainOutcome(result.Outcome)
}
