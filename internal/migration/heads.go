package migration

import (
	"context"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/partition/sweep"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

// routeTimeout is how long the upgrade of a head stays on one route.
const routeTimeout = policy.Timeout(2 * time.Second)

// rewriteHeads upgrades the owner of every key. The routing follows split links, creates the heads of unfinished splits,
// and has frozen heads absorbed. One pass suffices: a split or merge of an upgraded head yields only upgraded heads.
func (u *upgrade) rewriteHeads(ctx context.Context) error {
	return u.visitAllHeads(ctx, u.upgradeHead)
}

// upgradeHead tries the usual route and a PUT of this instance in turn. An owner or combiner of an earlier release
// ignores the request or reports it as done, whereas a slow instance may never win a race with a busy one of this release.
func (u *upgrade) upgradeHead(ctx context.Context, view *partition.View, key string) (*partition.View, error) {
	routes := []func(context.Context, *partition.View, *head.Request) (partition.Result, error){u.partitions.SubmitRequest, u.partitions.SubmitRequestDirectly}
	for attempt := 0; ; attempt++ {
		request := head.NewUpgrade(u.target, head.HistoryFloor{})
		request.RoutingKey = key
		routeContext, cancel := context.WithTimeout(ctx, u.partitions.Store.GetDelay(routeTimeout))
		result, err := routes[attempt%len(routes)](routeContext, view, &request)
		hasTimedOut := routeContext.Err() != nil && ctx.Err() == nil
		if cancel(); err == nil && result.View.HasFormat(u.target) || err != nil && !hasTimedOut {
			return result.View, err
		}
	}
}

// raiseFormatFence makes each instance notice the upgrade before its next commit.
func (u *upgrade) raiseFormatFence(ctx context.Context) error {
	return u.submitToAllHeads(ctx, head.Request{Kind: head.KindRaiseFence, Fences: []head.Fence{txn.GetFormatFence(u.target)}})
}

func (u *upgrade) submitToAllHeads(ctx context.Context, template head.Request) error {
	return u.visitAllHeads(ctx, func(ctx context.Context, view *partition.View, key string) (*partition.View, error) {
		request := template
		request.RoutingKey = key
		result, err := u.partitions.SubmitRequest(ctx, view, &request)
		return result.View, err
	})
}

// visitAllHeads is partition.Manager.VisitHeads for all keys, with one step per head. key is the first one to process in view.
func (u *upgrade) visitAllHeads(ctx context.Context, visit func(ctx context.Context, view *partition.View, key string) (*partition.View, error)) error {
	return u.partitions.VisitHeads(ctx, keyrange.Set{{}}, func(ctx context.Context, view *partition.View, part keyrange.Set) (last *partition.View, err error) {
		err = u.runStep(ctx, func(ctx context.Context) (err error) {
			last, err = visit(ctx, view, part[0].Start)
			return err
		})
		if err == nil {
			u.position.HeadCount.Add(1)
		}
		return last, err
	})
}

// rewriteMergedHeads upgrades the heads that own no key. After rewriteHeads, no head
// of an earlier format can be created, so the listing has all of them.
func (u *upgrade) rewriteMergedHeads(ctx context.Context) error {
	includeAll := func(string) bool { return true }
	return sweep.NewSweeper(u.partitions, sweep.InstanceCheckCount).VisitStoredHeads(ctx, includeAll, func(ctx context.Context, stored *head.Head) error {
		if stored.HasFormat(u.target) {
			return nil
		}
		start := strings.Clone(stored.Keys.Start)
		return u.runStep(ctx, func(ctx context.Context) error {
			if _, err := u.partitions.Maintenance.RetireHead(ctx, start); err != nil {
				return err
			}
			return u.convertObject(ctx, u.partitions.GetHeadName(start), u.upgradeForwardingRecord)
		})
	})
}

func (u *upgrade) upgradeForwardingRecord(body []byte) ([]byte, error) {
	record, err := head.DecodeAnyHead(body)
	if err != nil || record.HasFormat(u.target) {
		return body, err
	}
	next := record.MakeNextRevision()
	next.FormatVersion = u.target
	return head.EncodeHead(next), nil
}

// resolveEarlierIntents resolves the intents whose status is final. After rewriteHeads, that holds for every attempt of an earlier format.
func (u *upgrade) resolveEarlierIntents(ctx context.Context) error {
	resolver := u.engine.GetResolver()
	return u.visitAllHeads(ctx, func(ctx context.Context, view *partition.View, key string) (*partition.View, error) {
		err := background.RunParallel(ctx, len(view.Intents), func(ctx context.Context, index int) error {
			status, err := resolver.GetStatus(ctx, view, &view.Intents[index].Owner)
			if err != nil || status.State == head.StatePending {
				return err
			}
			_, err = u.partitions.SubmitRequest(ctx, view, &head.Request{Kind: head.KindResolve, RoutingKey: key, Status: status})
			return err
		})
		if err != nil || len(view.Intents) == 0 {
			return view, err
		}
		return u.partitions.LoadHead(ctx, key, u.partitions.RequireFresh()) // A split may have moved a part of an intent.
	})
}
