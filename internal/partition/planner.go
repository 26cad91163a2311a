package partition

import (
	"context"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// Planner has what a transaction needs to choose its requests: recent views, and the costs of reaching their heads.
type Planner struct{ manager *Manager }

// RelaxForCommit returns freshness for reads that a commit is going to validate. An owner has written the
// last revision of its head, unless an instance has bypassed it, so a store request would seldom change them.
func (p Planner) RelaxForCommit(freshness Freshness) Freshness {
	if p.manager.Peers != nil {
		freshness.OwnerMaxAge = min(policy.MaxOwnerViewAge, p.manager.Settings.ReclaimDelay) // An erasure waits that long for cached versions to age.
	}
	return freshness
}

// IsWorthRepairing reports whether an attempt with readCount reads in partCount heads, one of which has view,
// keeps its intents after a stale read. Owners merge partitions, so their count says little about the size of a transaction.
func (p Planner) IsWorthRepairing(view *View, partCount, readCount int) bool {
	return partCount >= p.manager.Settings.RepairPartitionCount || partCount > 1 && view.IsPartial() && readCount > policy.MaxSmallCount
}

// IsWorthReplanning reports whether an attempt that an intent in view has blocked on a contended key should start over with another status
// object. wasBlocked means that it has waited before. Its plan has not seen the intents that a partial view omits. With dedicated
// status, a new plan turns no other write into an intent.
func (p Planner) IsWorthReplanning(view *View, wasBlocked bool) bool {
	return wasBlocked || view.IsPartial() || p.manager.Settings.DedicatedStatus
}

// GetContendedResolveDelay returns how long a Resolve to view's head waits for the next attempt on its keys, which
// prewrites and commits, and would lose races against its PUT. An owner adds a Resolve to that attempt's PUT, so it needs none.
func (p Planner) GetContendedResolveDelay(view *View) time.Duration {
	if view.IsPartial() {
		return 0
	}
	return p.manager.Store.GetDelay(2 * policy.PrewriteDuration)
}

// NeedsCleanup reports whether the reader of an old intent in view has to resolve it. An owner resolves a final one with its next PUT.
func (Planner) NeedsCleanup(view *View, isPending bool) bool { return isPending || !view.IsPartial() }

// AnnounceReads returns the context for a transaction's read of keyCount keys. It duplicates
// the GETs of many keys, since the first heads go stale while the slowest GET is outstanding.
func (p Planner) AnnounceReads(ctx context.Context, keyCount int) context.Context {
	if keyCount >= head.WideParticipantCount {
		return storeio.WithDuplicateGets(ctx)
	}
	return ctx
}

// AnnounceCommit is PrepareWrite for a Commit that follows prewrites to other heads.
func (p Planner) AnnounceCommit(status *View) {
	p.PrepareWrite(status, status.Load.GetRate() >= policy.StatusReloadRate)
}

// PrepareWrite announces a request to view's head that follows in about one round
// trip. With reload, it reloads the head, so that the PUT is less likely to lose a race.
func (p Planner) PrepareWrite(view *View, reload bool) {
	switch {
	case view.IsPartial():
	case p.IsIndirect(view):
		p.manager.Writers.Outboxes.PrepareOutbox(view.Load.Group)
	case reload:
		p.manager.StartReload(view.Keys.Start)
	}
}

// IsIndirect reports whether requests to view's head travel through the store to another instance.
func (p Planner) IsIndirect(view *View) bool {
	return !view.IsPartial() && view.Load.Group != 0 && p.manager.Settings.CombineRate != 0
}

// EstimatePostingDelay returns how long a write to view's head will probably wait for a combiner.
func (p Planner) EstimatePostingDelay(view *View) time.Duration {
	if !p.IsIndirect(view) {
		return 0
	}
	return p.manager.Writers.Outboxes.EstimateDelay(view.Load.Group)
}

// AdmitTransaction returns overload.ErrShed if the routes to the heads of views have no capacity for a transaction that has sent nothing.
// The last takes its Commit.
func (p Planner) AdmitTransaction(ctx context.Context, views []*View) error {
	var starts []string
	for _, view := range views {
		if view.IsPartial() {
			starts = append(starts, view.Keys.Start)
		}
	}
	if len(starts) == 0 {
		return nil
	}
	return p.manager.Peers.AdmitTransaction(ctx, starts)
}

// FindIndirectHead returns the head of key if that is probably indirect, or nil. It reads no head.
func (p Planner) FindIndirectHead(ctx context.Context, key string) delivery.IndirectHead {
	start, err := p.manager.Directory.FindStart(ctx, directory.Position{Key: key})
	if combined, found := p.manager.Writers.Outboxes.FindCombinedHead(start); err == nil && found && combined.GetKeys().ContainsKey(key) {
		return combined
	}
	return nil
}

// hasReplicas reports whether this instance knows of replicas of view's head.
func (p Planner) hasReplicas(view *View) bool {
	return p.manager.Peers != nil && len(p.manager.Peers.SliceMaps.GetSliceMap(view.Keys.Start).Slices) > 0
}

// HasRevisionAges reports whether LoadRevisionAge is probably exact for key. A head with replicas is busy and has a lasting owner.
func (p Planner) HasRevisionAges(key string) bool {
	return p.manager.Peers != nil && len(p.manager.Peers.SliceMaps.GetSliceMap(p.manager.Directory.FindKnownStart(key)).Slices) > 0
}

// LoadRevisionAge returns a lower bound of the time since the head of key reached revision. It needs peer mode.
func (p Planner) LoadRevisionAge(ctx context.Context, key string, revision uint64) (time.Duration, error) {
	return p.manager.Peers.LoadRevisionAge(ctx, p.manager.Directory.FindKnownStart(key), key, revision)
}

// SelectKeysInHead returns those of keys that, by the directory, share a head with key.
func (p Planner) SelectKeysInHead(ctx context.Context, key string, keys []string) (selected []string, err error) {
	start, err := p.manager.Directory.FindStart(ctx, directory.Position{Key: key})
	for index := 0; index < len(keys) && err == nil; index++ {
		var otherStart string
		if otherStart, err = p.manager.Directory.FindStart(ctx, directory.Position{Key: keys[index]}); otherStart == start || keys[index] == key {
			selected = append(selected, keys[index])
		}
	}
	return selected, err
}

// GroupReadKeys divides keys into the groups that are cheaper to read with one extent. Each extent is a call to an
// owner, so a group is the keys of one head, by the directory. Reads from the store share their GETs anyway.
func (p Planner) GroupReadKeys(ctx context.Context, keys []string) (groups [][]string, _ error) {
	if p.manager.Peers == nil {
		return slices.Collect(slices.Chunk(keys, 1)), nil
	}
	indexes := map[string]int{}
	for _, key := range keys {
		start, err := p.manager.Directory.FindStart(ctx, directory.Position{Key: key})
		if err != nil {
			return nil, err
		}
		index, found := indexes[start]
		if !found {
			index, indexes[start], groups = len(groups), len(groups), append(groups, nil)
		}
		groups[index] = append(groups[index], key)
	}
	return groups, nil
}
