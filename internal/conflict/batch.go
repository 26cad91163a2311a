package conflict

import (
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// The Resolve of an insert into a quiet head, such as one of a unique index, costs a PUT of its own.
// So the intent stays after its commit, until a writer finds policy.GetResolveBatchSize of them in the
// head, or a call needs its key. To everyone else it is the intent of a writer that died after its commit.

// ResolveInBatch takes over the intent that a committed insert has in view, and reports whether it did.
func (r *Resolver) ResolveInBatch(view *partition.View, status head.Status) bool {
	own := view.FindIntent(status.ID)
	if own == nil || !isBatchable(view.Contents, own) || !policy.ShouldBatch(r.Settings, r.batchableCount.Add(1)) {
		return false
	}
	batch := slices.DeleteFunc(slices.Clone(view.Intents), func(in head.Intent) bool { return !isBatchable(view.Contents, &in) })
	if len(batch) >= policy.GetResolveBatchSize(r.Settings) {
		r.Tasks.StartTask(policy.CleanupTimeout, func(ctx context.Context) {
			r.Telemetry.ReportFailure(ctx, "resolve intents", r.resolveBatch(ctx, view, batch)) // The next writer repeats it.
		})
	}
	return true
}

// isBatchable reports whether an intent in h may wait for a batch after its commit. It must add one
// small key to a head without a combiner: few calls then meet it, and its Resolve would have a PUT to itself.
func isBatchable(h *head.Contents, in *head.Intent) bool {
	if h.Load.Group != 0 || len(in.Writes) != 1 || len(in.Locks) > 1 || in.IsWide() || h.Keys.ContainsKey(in.PrimaryKey) {
		return false
	}
	write := &in.Writes[0]
	if len(in.Locks) == 1 && (in.Locks[0].Keys.Start != write.Key || !in.Locks[0].Keys.IsSingleKey()) {
		return false
	}
	return !write.IsAppend && write.Flags&(tree.FlagUpdated|tree.FlagTombstone) == 0 && len(write.Value) <= policy.MaxBatchedValueSize
}

// mayAwaitBatch reports whether the age of an intent in view is no sign that it was abandoned.
func (r *Resolver) mayAwaitBatch(view *partition.View, in *head.Intent) bool {
	return in != nil && isBatchable(view.Contents, in)
}

func (r *Resolver) resolveBatch(ctx context.Context, view *partition.View, batch []head.Intent) error {
	requests := make([]*head.Request, len(batch))
	err := background.RunParallel(ctx, len(batch), func(ctx context.Context, index int) error {
		in := &batch[index]
		// A status object that was read in the second half of the intent's life almost always has the outcome.
		status, _, err := r.loadStatus(ctx, in.Attempt, partition.Freshness{MaxAge: max(r.getAge(in.CreatedAt)/2, 1)})
		if err != nil {
			return err
		}
		if status.State == head.StatePending {
			r.noticeExpiredIntent(view, in.Owner, false)
			return nil
		}
		status.Rejection = head.Rejection{}
		requests[index] = &head.Request{Kind: head.KindResolve, RoutingKey: in.Writes[0].Key, Status: status}
		return nil
	})
	if err != nil {
		return err
	}
	return r.Partitions.SubmitResolves(ctx, view, slices.DeleteFunc(requests, func(request *head.Request) bool { return request == nil }))
}
