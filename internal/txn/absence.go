package txn

import (
	"context"
	"errors"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

var errAbsenceUnknown = errors.New("the key has a value, or belongs to another head")

// needsAbsenceSearch reports whether commit, which follows no Prewrite, waits for findAbsenceRevision. Without replicas that
// is a second call to the owner, which can search when it applies commit. One with reads may hold a turn, and would delay the next ones.
func (a *attempt) needsAbsenceSearch(commit *head.Request) bool {
	return a.partitions.MayLackNodes(a.statusView) && (len(commit.Reads) > 0 || a.partitions.HasReplicas(a.statusView))
}

// findAbsenceRevision returns a recent revision of view's head in which no key of checks has a value, or 0.
//
// An owner caches few leaves, so its own search would add a round trip to the request. This one overlaps the
// prewrites, and uses the caches of the replicas. What remains is a search of the nodes written since.
func (a *attempt) findAbsenceRevision(ctx context.Context, view *partition.View, checks []head.Write) uint64 {
	if !view.IsPartial() || len(checks) == 0 || len(view.LiveRoot) == 0 || a.partitions.Peers.Mesh.IsIsolated() {
		return 0
	}
	extent := head.NewExtent(keyrange.ForKey(checks[0].Key))
	if batch := checks[1:min(len(checks), policy.MaxPartialViewCount)]; len(batch) > 0 {
		keys := make([]string, len(batch))
		for index := range batch {
			keys[index] = batch[index].Key
		}
		extent.BatchKeys = head.EncodeKeys(keys)
	}
	recent, err := a.partitions.Peers.LoadPartialView(ctx, view.Keys.Start, partition.Freshness{}, &extent)
	if err != nil || !recent.IsActive() {
		return 0
	}
	err = background.RunParallel(ctx, len(checks), func(ctx context.Context, index int) error {
		if !recent.Keys.ContainsKey(checks[index].Key) {
			return errAbsenceUnknown
		}
		entry, found, err := recent.FindVersion(ctx, a.partitions.Objects, checks[index].Key)
		if found && !entry.IsTombstone() {
			return errAbsenceUnknown
		}
		return err
	})
	if err != nil {
		return 0
	}
	if state := a.call.idempotency; state != nil && slices.ContainsFunc(checks, func(check head.Write) bool { return check.Key == state.RecordKey }) {
		state.wasRecordAbsent.Store(true)
	}
	return recent.Revision
}

// startAbsenceSearch does beside a Prewrite what checkAbsence would otherwise do after it. The channel receives the result of findAbsenceRevision.
func (a *attempt) startAbsenceSearch(ctx context.Context, p *part, checks []head.Write) <-chan uint64 {
	revision, view := make(chan uint64, 1), p.view
	switch {
	case !view.IsPartial():
		for index := range checks {
			a.reader.PrefetchVersion(ctx, view, checks[index].Key)
		}
	case len(checks) > 0 && (!p.span.IsSingleKey() || a.partitions.HasReplicas(view)): // Otherwise the owner searches, and its reply has the result.
		a.Tasks.StartRequest(func() { revision <- a.findAbsenceRevision(ctx, view, checks) })
		return revision
	}
	close(revision)
	return revision
}

// isStillAbsent reports whether view has no entry of key that is later than absenceRevision, which may be 0.
func (a *attempt) isStillAbsent(ctx context.Context, view *partition.View, key string, absenceRevision uint64) bool {
	if absenceRevision == 0 {
		return false
	}
	if _, isBuffered := view.FindBufferedVersion(key); isBuffered {
		return false
	}
	isChanged, err := tree.FindChange(ctx, a.partitions.Objects, view.LiveRoot, keyrange.ForKey(key), absenceRevision, nil)
	return err == nil && !isChanged
}
