package partition

import (
	"context"
	"errors"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// An owner caches few leaves, so its own search for an inserted key would add a round trip to the request. The search in
// this file overlaps the prewrites, and uses the caches of the replicas. What remains is a search of the nodes written since.

var errAbsenceUnknown = errors.New("the key has a value, or belongs to another head")

func (p Planner) canSearchAbsence(view *View, keys []string) bool {
	return view.IsPartial() && len(keys) > 0 && len(view.LiveRoot) > 0 && !p.manager.Peers.Mesh.IsIsolated()
}

// ShouldSearchAhead reports whether a Commit to view's head that follows no Prewrite waits for FindAbsenceRevision. Without replicas that
// is a second call to the owner, which can search when it applies the Commit. One with reads may hold a turn, and would delay the next ones.
func (p Planner) ShouldSearchAhead(view *View, hasReads bool) bool {
	return p.hasReplicas(view) || hasReads && p.manager.Peers != nil && view.GetTreeSize() >= uint64(p.manager.Settings.CacheSize)
}

// FindAbsenceRevision returns a recent revision of view's head such that each of keys has had no value in it or in a later one, or 0.
func (p Planner) FindAbsenceRevision(ctx context.Context, view *View, keys []string) uint64 {
	switch {
	case p.canSearchAbsence(view, keys):
		return p.searchAbsence(ctx, view, keys)
	case view.IsPartial() && len(keys) > 0 && p.manager.Peers.SharesSearchWithOwner(view):
		// The mailbox has admitted the transaction, and a refusal would leave the search to the owner.
		return p.findAbsenceInSlice(overload.WithPriority(ctx, max(overload.GetPriority(ctx), overload.PriorityRunningCommit)), view, keys)
	}
	return 0
}

// SearchAbsenceAtReplicas is the search of an owner for a caller that reaches no replica. Loading the leaves itself would delay its flushes.
func (h routeHost) SearchAbsenceAtReplicas(ctx context.Context, view *View, keys []string) uint64 {
	if !h.Planner.hasReplicas(view) {
		return 0
	}
	return h.Planner.searchAbsence(ctx, view, keys)
}

func (routeHost) SearchAbsenceInView(ctx context.Context, view *View, nodes tree.Source, keys []string) uint64 {
	return findAbsenceInView(ctx, view, nodes, keys)
}

func (p Planner) searchAbsence(ctx context.Context, view *View, keys []string) uint64 {
	// The head looks for changes since the result, so the lowest revision serves all keys. Each slice
	// uses the one that its replica has: the owner of a large head retains too few to give it another's.
	groups := p.groupKeysBySlice(view, keys)
	revisions := make([]uint64, len(groups))
	_ = background.RunParallel(ctx, len(groups), func(ctx context.Context, index int) error {
		if revisions[index] = p.findAbsenceInSlice(ctx, view, groups[index]); revisions[index] == 0 {
			return errAbsenceUnknown
		}
		return nil
	})
	return slices.Min(revisions)
}

// groupKeysBySlice divides keys into the runs that one replica of view's head answers.
func (p Planner) groupKeysBySlice(view *View, keys []string) (groups [][]string) {
	known, start := p.manager.Peers.SliceMaps.GetSliceMap(view.Keys.Start), 0
	for index := 1; index < len(keys) && len(known.Slices) > 1; index++ {
		if known.FindSlice(tree.SectionLive, keyrange.ForKey(keys[index]), false) != known.FindSlice(tree.SectionLive, keyrange.ForKey(keys[start]), false) {
			groups, start = append(groups, keys[start:index]), index
		}
	}
	return append(groups, keys[start:])
}

func (p Planner) findAbsenceInSlice(ctx context.Context, view *View, keys []string) uint64 {
	extent := head.NewExtent(keyrange.ForKey(keys[0]))
	if batch := keys[1:min(len(keys), policy.MaxPartialViewCount)]; len(batch) > 0 {
		extent.BatchKeys = head.EncodeKeys(batch)
	}
	recent, err := p.manager.Peers.LoadPartialView(ctx, view.Keys.Start, Freshness{}, &extent)
	if err != nil {
		return 0
	}
	return findAbsenceInView(ctx, recent, p.manager.Objects, keys)
}

// findAbsenceInView returns the revision of recent if none of keys has a value in it, or 0.
func findAbsenceInView(ctx context.Context, recent *View, nodes tree.Source, keys []string) uint64 {
	if !recent.IsActive() {
		return 0
	}
	checkKey := func(ctx context.Context, index int) error {
		if !recent.Keys.ContainsKey(keys[index]) {
			return errAbsenceUnknown
		}
		entry, found, err := recent.FindVersion(ctx, nodes, keys[index])
		if found && !entry.IsTombstone() {
			return errAbsenceUnknown
		}
		return err
	}
	// The reply has the first key, and usually the others.
	if last := len(keys) - 1; checkKey(ctx, 0) != nil || background.RunParallel(ctx, last, func(ctx context.Context, index int) error { return checkKey(ctx, index+1) }) != nil {
		return 0
	}
	return recent.Revision
}

// StartAbsenceSearch prepares, beside a Prewrite to span, the search for its inserted keys. The channel receives
// the result of FindAbsenceRevision, or 0 if the result of the Prewrite will need no further node.
func (p Planner) StartAbsenceSearch(ctx context.Context, view *View, span keyrange.Range, keys []string) <-chan uint64 {
	revision := make(chan uint64, 1)
	// For a single key in a head without replicas the owner searches, and its reply has the result.
	if p.canSearchAbsence(view, keys) && (!span.IsSingleKey() || p.hasReplicas(view)) {
		p.manager.Tasks.StartRequest(func() { revision <- p.FindAbsenceRevision(ctx, view, keys) })
		return revision
	}
	for _, key := range keys {
		p.manager.Prefetcher.PrefetchVersion(ctx, view, key)
	}
	close(revision)
	return revision
}
