package txn

import (
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

func isAppend(write head.Write) bool { return write.Operation == head.OperationAppend }

// plannedAppend is an append, and the view of its head in the plan.
type plannedAppend struct {
	head.Write
	view *partition.View
}

// selectAppends returns one append per prefix.
func selectAppends(parts ...*part) (appends []plannedAppend) {
	for _, p := range parts {
		for _, write := range p.writes {
			if isAppend(write) {
				appends = append(appends, plannedAppend{write, p.view})
			}
		}
	}
	return slices.CompactFunc(appends, func(first, second plannedAppend) bool { return first.Key == second.Key })
}

// prepareCommit returns the Commit of p. If its head would reject an append, because
// of other attempts' intents on that prefix, it first orders the attempt after those.
func (a *attempt) prepareCommit(ctx context.Context, p *part) (*head.Request, error) {
	request, err := a.newRequest(ctx, head.KindCommit, p, a.owner.BaseRevision)
	appends := selectAppends(p)
	hasOtherAppender := func(write plannedAppend) bool { return len(p.view.GetRemoteAppenders(write.Key, a.owner.ID)) > 0 }
	if err != nil || a.conditional != nil || !a.call.ordersAppends && !slices.ContainsFunc(appends, hasOtherAppender) {
		return request, err
	}
	request.IsAppendOrdered = true
	return request, background.RunParallel(ctx, len(appends), func(ctx context.Context, index int) error {
		return a.followCommittedAppends(ctx, &appends[index])
	})
}

// prewriteAndOrderAppends prewrites parts. Meanwhile it orders the attempt after
// the appends to the same prefixes that committed before the call began. Appends
// do not conflict, so such a commit can still be an intent, above its head's clock.
func (a *attempt) prewriteAndOrderAppends(ctx context.Context, parts []*part) error {
	appends := selectAppends(parts...)
	return background.RunParallel(ctx, 1+len(appends), func(ctx context.Context, index int) error {
		if index == 0 {
			return a.prewriteParts(ctx, parts)
		}
		return a.followCommittedAppends(ctx, &appends[index-1])
	})
}

// followCommittedAppends raises minTimestamp above the appends to the prefix of
// write that had committed when the call began.
func (a *attempt) followCommittedAppends(ctx context.Context, write *plannedAppend) error {
	bound, err := a.resolver.BoundAppends(ctx, write.view, &write.Write, a.owner.ID, a.call.freshness)
	a.minTimestamp.RaiseValue(bound + 1)
	return err
}
