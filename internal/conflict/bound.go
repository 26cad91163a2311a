package conflict

import (
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/atomicmax"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
)

// BoundAppends returns a timestamp at or above those of the appends to the prefix of write that had committed when
// freshness was required. view is any view of its head, and own is the caller's attempt.
func (r *Resolver) BoundAppends(ctx context.Context, view *partition.View, write *head.Write, own tree.TransactionID, freshness partition.Freshness) (uint64, error) {
	if bound, isShared, err := r.Partitions.Appends.RequestBound(ctx, view, write.Key); isShared || err != nil {
		return bound, err
	}
	view, err := r.loadAppenders(ctx, write.Key, freshness)
	if err != nil {
		return 0, err
	}
	var clocks statusClocks
	return r.boundAppendsIn(ctx, view, view.GetRemoteAppenders(write.Key, own), &clocks, freshness)
}

// computeSharedBound is BoundAppends at the owner. The intents of a busy log nearly always have the
// same status objects as those of an earlier revision, so it reads their clocks beside the head.
func (r *Resolver) computeSharedBound(ctx context.Context, prefix string, freshness partition.Freshness) (uint64, error) {
	var view *partition.View
	var clocks statusClocks
	err := background.RunParallel(ctx, 2, func(ctx context.Context, index int) (err error) {
		if index == 0 {
			view, err = r.loadAppenders(ctx, prefix, freshness)
			return err
		}
		earlier, err := r.loadAppenders(ctx, prefix, partition.Freshness{})
		if err != nil {
			return err
		}
		return r.readClocks(ctx, earlier.GetRemoteAppenders(prefix, tree.TransactionID{}), &clocks, freshness)
	})
	if err != nil {
		return 0, err
	}
	return r.boundAppendsIn(ctx, view, view.GetRemoteAppenders(prefix, tree.TransactionID{}), &clocks, freshness)
}

func (r *Resolver) loadAppenders(ctx context.Context, prefix string, freshness partition.Freshness) (*partition.View, error) {
	write := head.Write{Operation: head.OperationAppend, Key: prefix}
	return r.Partitions.LoadExtent(ctx, head.Extent{Keys: keyrange.ForPrefix(write.GetRoutingKey())}, freshness)
}

// boundAppendsIn takes the owners of the intents in view. That can be later than the caller's prewrite, and have resolved others since.
func (r *Resolver) boundAppendsIn(ctx context.Context, view *partition.View, owners []head.Owner, clocks *statusClocks, freshness partition.Freshness) (uint64, error) {
	err := r.readClocks(ctx, owners, clocks, freshness)
	return max(view.MaxCommitTimestamp, clocks.bound.GetValue()), err
}

// statusClocks has the highest clock of the status objects that own keys. No commit there is above it.
type statusClocks struct {
	bound atomicmax.Uint64
	keys  keyrange.Set
}

// readClocks adds the status objects of owners to clocks. It reads each once, however many attempts share it.
func (r *Resolver) readClocks(ctx context.Context, owners []head.Owner, clocks *statusClocks, freshness partition.Freshness) error {
	bound := &clocks.bound
	var starts []string
	keysByStart := map[string][]string{}
	for index := range owners {
		owner := &owners[index]
		if clocks.keys.ContainsKey(owner.PrimaryKey) {
			continue
		}
		if status, found := r.finalStatuses.Peek(owner.Attempt); found {
			bound.RaiseValue(status.Timestamp)
			continue
		}
		start, err := r.Partitions.Directory.FindStart(ctx, directory.Position{Key: owner.PrimaryKey})
		if err != nil {
			return err
		}
		if keysByStart[start] == nil {
			starts = append(starts, start)
		}
		keysByStart[start] = append(keysByStart[start], owner.PrimaryKey)
	}
	readKeys := make([][]keyrange.Range, len(starts))
	err := background.RunParallel(ctx, len(starts), func(ctx context.Context, index int) error {
		for keys := keysByStart[starts[index]]; len(keys) > 0; { // The directory may lack a split.
			r.Telemetry.CountEvent(telemetry.IntentLookedUp)
			view, err := r.Partitions.LoadExtent(ctx, head.Extent{Keys: keyrange.ForKey(keys[0])}, freshness)
			if err != nil {
				return err
			}
			bound.RaiseValue(view.Clock)
			keys, readKeys[index] = slices.DeleteFunc(keys, view.Keys.ContainsKey), append(readKeys[index], view.Keys)
		}
		return nil
	})
	clocks.keys = keyrange.NewSet(append(slices.Concat(readKeys...), clocks.keys...)...)
	return err
}
