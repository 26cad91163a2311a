package conflict

import (
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// RemoveFailedAttempts removes from all heads what a late request can leave of erased data: intents, rejections and aborted statuses.
func (r *Resolver) RemoveFailedAttempts(ctx context.Context) error {
	if err := r.ClearAbandonedIntents(ctx); err != nil {
		return err
	}
	return r.Partitions.VisitHeads(ctx, keyrange.Set{{}}, func(ctx context.Context, view *partition.View, _ keyrange.Set) (*partition.View, error) {
		return r.ForgetFailedAttempts(ctx, view)
	})
}

// ClearAbandonedIntents resolves the abandoned intents of all heads. That may store an aborted status in any head.
func (r *Resolver) ClearAbandonedIntents(ctx context.Context) error {
	return r.Partitions.VisitHeads(ctx, keyrange.Set{{}}, func(ctx context.Context, view *partition.View, part keyrange.Set) (*partition.View, error) {
		expired := slices.DeleteFunc(slices.Clone(view.Intents), func(in head.Intent) bool { return r.hasLease(&in.Owner, head.Status{}) })
		err := background.RunParallel(ctx, len(expired), func(ctx context.Context, index int) error {
			return r.cleanUpIntent(ctx, part[0].Start, &expired[index].Owner)
		})
		if err != nil || len(expired) == 0 {
			return view, err
		}
		return r.Partitions.LoadHead(ctx, part[0].Start, r.Partitions.RequireFresh()) // A split may have moved a part of an intent.
	})
}

// ForgetRequests makes view's head drop its present statuses and results, which hold keys, and refuse the requests that are older. A
// committed status becomes a commit record, which a purge can remove. Running requests get their usual time to finish.
func (r *Resolver) ForgetRequests(ctx context.Context, view *partition.View, part keyrange.Set) (*partition.View, error) {
	if err := background.SleepFor(ctx, r.Store.GetDelay(policy.Timeout(r.Settings.ResultRetention))); err != nil {
		return nil, err
	}
	request := &head.Request{Kind: head.KindForget, BaseRevision: view.Revision, RoutingKey: part[0].Start, Edit: &head.Edit{}}
	for _, status := range view.Statuses {
		if !part.ContainsKey(status.PrimaryKey) {
			continue
		}
		if request.BaseRevision = max(request.BaseRevision, status.BaseRevision); status.State == head.StatePending {
			if _, _, err := r.AbortAttempt(ctx, status.Attempt); err != nil {
				return nil, err
			}
		}
	}
	result, err := r.Partitions.SubmitRequest(ctx, view, request)
	return result.View, err
}

// ForgetFailedAttempts makes view's head drop its rejections and aborted statuses, if one of them names an index entry
// or a key of an erased range. A paused writer can leave those after the erasure, and an idle head would keep them.
func (r *Resolver) ForgetFailedAttempts(ctx context.Context, view *partition.View) (*partition.View, error) {
	ranges := []keyrange.Range{keyrange.ForPrefix(head.IndexEntryPrefix)}
	for _, floor := range view.HistoryFloors {
		if floor.Removal.ErasesKeys() {
			ranges = append(ranges, floor.Keys)
		}
	}
	if keys := keyrange.NewSet(ranges...); !HasRejectionOf(view, keys) && !HasAbortedStatusIn(view, keys) {
		return view, nil
	}
	return r.ForgetRequests(ctx, view, keyrange.Set{keyrange.ForKey(view.Keys.Start)})
}

// HasAbortedStatusIn reports whether view has an aborted status whose primary key is in keys.
func HasAbortedStatusIn(view *partition.View, keys keyrange.Set) bool {
	return slices.ContainsFunc(view.Statuses, func(status head.Status) bool {
		return status.State == head.StateAborted && keys.ContainsKey(status.PrimaryKey)
	})
}

// HasRejectionOf reports whether view has a rejection that names one of keys.
func HasRejectionOf(view *partition.View, keys keyrange.Set) bool {
	return slices.ContainsFunc(view.Head.Results, func(result head.Result) bool { return keys.ContainsKey(result.Rejection.Key) }) ||
		slices.ContainsFunc(view.Statuses, func(status head.Status) bool { return keys.ContainsKey(status.Rejection.Key) })
}
