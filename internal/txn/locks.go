package txn

import (
	"context"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

// maxYieldingFailures is the count of failed attempts after which a transaction queues for its locks at once.
const maxYieldingFailures = 4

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
		view, err := a.partitions.LoadHeadForWrite(ctx, a.call.previous.primaryKey, a.call.getPlanFreshness())
		if err != nil {
			return err
		}
		a.setPrimary(a.call.previous.primaryKey, view)
	}
	a.setParticipants(parts)
	a.hasHold = true
	return background.RunParallel(ctx, 2, func(ctx context.Context, index int) error {
		if index == 1 {
			return a.prewriteParts(ctx, parts)
		}
		hold := &head.Request{Kind: head.KindHold, RoutingKey: a.owner.PrimaryKey, BaseRevision: a.owner.BaseRevision, Owner: a.owner}
		result, err := a.partitions.SubmitRequest(ctx, a.statusView, hold)
		if err != nil {
			return err
		}
		return a.explainOutcome(result.Outcome)
	})
}

// waitForWritersAhead clears the intents in view that precede the advisory locks of p.
func (a *attempt) waitForWritersAhead(ctx context.Context, view *partition.View, p *part) error {
	for _, writer := range view.GetWritersAhead(a.owner.ID, p.locks) {
		status, err := a.waitForBlocker(ctx, &writer)
		if err != nil {
			return err
		}
		a.resolver.StartResolving(view, keyrange.ForKey(view.Keys.Start), status)
	}
	return nil
}
