package removal

import (
	"context"
	"slices"
	"strings"
	"sync"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/conflict"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/partition/sweep"
)

// settleCommits makes every commit that purges can select a version: it keeps later commits
// above their timestamps, and resolves the intents of earlier ones. If they remove commit
// records, it resolves the intents that depend on those, or hold a key of theirs, in all other heads too.
// If they erase keys, any head drops its rejections of those, which it may have inherited in a split, and its copies of other heads.
func (r Remover) settleCommits(ctx context.Context, purges []head.Purge) error {
	keys, timestamp := getAllRanges(purges), uint64(0)
	searched, erasesKeys := keys, slices.ContainsFunc(purges, erasesKeys)
	var scopes keyrange.Set
	for _, purge := range purges {
		if purge.Removal.ErasesKeys() {
			scopes = keyrange.NewSet(append(scopes, purge.Scope)...)
		}
		if timestamp = max(timestamp, purge.MaxEndTimestamp); purge.MaxStatusTimestamp != 0 {
			searched = keyrange.Set{{}}
		}
	}
	err := jobs.AdvanceClocks(ctx, r.engine, keys, timestamp)
	if err != nil {
		return err
	}
	var unaffectedNames, abortedKeys sync.Map
	err = r.partitions.VisitHeads(ctx, searched, func(ctx context.Context, view *partition.View, part keyrange.Set) (*partition.View, error) {
		isUncommitted, err := r.findUncommittedAttempts(ctx, view, scopes)
		if err != nil {
			return nil, err
		}
		intents := slices.DeleteFunc(slices.Clone(view.Intents), func(in head.Intent) bool {
			return !isUncommitted[in.ID] && !keys.OverlapsRange(view.Keys) && !keys.ContainsKey(in.PrimaryKey) && !slices.ContainsFunc(in.Participants, keys.ContainsKey) &&
				!slices.ContainsFunc(in.UnlockedReads, func(read head.Read) bool { return keys.OverlapsRange(read.Keys) })
		})
		for _, in := range intents {
			if isUncommitted[in.ID] && scopes.ContainsKey(in.PrimaryKey) {
				abortedKeys.Store(keyrange.ForKey(strings.Clone(in.PrimaryKey)), true)
			}
		}
		hasRejection := erasesKeys && conflict.HasRejectionOf(view, keys) || conflict.HasAbortedStatusIn(view, scopes) ||
			slices.ContainsFunc(view.Load.LegacySamples, scopes.OverlapsRange)
		if len(intents) == 0 && !hasRejection {
			unaffectedNames.Store(r.partitions.GetHeadName(view.Keys.Start), true)
		}
		view, err = r.resolveIntents(ctx, view, part[0].Start, intents)
		if err == nil && hasRejection {
			view, err = r.resolver.ForgetRequests(ctx, view, part.IntersectRange(view.Keys))
		}
		// The purge of an interrupted erasure may list keys that its repetition can no longer derive.
		if err == nil && slices.ContainsFunc(view.Head.Purges, func(purge head.Purge) bool {
			return purge.Removal.ErasesKeys() && scopes.OverlapsRange(purge.Scope)
		}) {
			view, err = r.FinishCompaction(ctx, view)
		}
		if err == nil && erasesKeys && len(view.GetUncreatedLinks()) > 0 {
			err = r.partitions.Maintenance.FinishSplit(ctx, view)
		}
		return view, err
	})
	if err != nil || !erasesKeys {
		return err
	}
	// The walk may have stored an aborted status in a head that it had passed.
	var primaryKeys []keyrange.Range
	for key := range abortedKeys.Range {
		primaryKeys = append(primaryKeys, key.(keyrange.Range))
	}
	if err := r.partitions.VisitHeads(ctx, keyrange.NewSet(primaryKeys...), r.resolver.ForgetRequests); err != nil {
		return err
	}
	return r.retireFrozenHeads(ctx, &unaffectedNames)
}

// retireFrozenHeads drops the last states of merged heads, whose intents and rejections may hold keys of any partition.
func (r Remover) retireFrozenHeads(ctx context.Context, skippedNames *sync.Map) error {
	return sweep.NewSweeper(r.partitions, maxSweptObjectCount).VisitStoredHeads(ctx, func(name string) bool {
		_, isSkipped := skippedNames.Load(name)
		return !isSkipped
	}, func(ctx context.Context, stored *head.Head) (err error) {
		if stored.Phase == head.PhaseFrozen {
			_, err = r.partitions.Maintenance.RetireHead(ctx, strings.Clone(stored.Keys.Start))
		}
		return err
	})
}

// findUncommittedAttempts returns the attempts that have not committed, and whose intents in view name a key in scopes.
// Such a key may be an index value that has never had a version, so no purge lists it.
func (r Remover) findUncommittedAttempts(ctx context.Context, view *partition.View, scopes keyrange.Set) (map[tree.TransactionID]bool, error) {
	var mutex sync.Mutex
	isUncommitted := map[tree.TransactionID]bool{}
	return isUncommitted, background.RunParallel(ctx, len(view.Intents), func(ctx context.Context, index int) error {
		in := &view.Intents[index]
		if !scopes.ContainsKey(in.PrimaryKey) && !slices.ContainsFunc(in.Participants, scopes.ContainsKey) && !slices.ContainsFunc(scopes, in.HasWriteIn) {
			return nil
		}
		status, err := r.resolver.GetStatus(ctx, view, &in.Owner)
		mutex.Lock()
		defer mutex.Unlock()
		isUncommitted[in.ID] = status.State != head.StateCommitted
		return err
	})
}

func erasesKeys(purge head.Purge) bool { return purge.Removal.ErasesKeys() }

// resolveIntents waits for the attempts of intents, as the youngest transaction would, and resolves them in key's head.
func (r Remover) resolveIntents(ctx context.Context, view *partition.View, key string, intents []head.Intent) (*partition.View, error) {
	views := make([]*partition.View, len(intents))
	err := background.RunParallel(ctx, len(intents), func(ctx context.Context, index int) error {
		blockers := conflict.AddBlockers(nil, view, intents[index].Owner)
		if err := r.resolver.WaitForBlockers(ctx, &head.Owner{Priority: head.MaxTimestamp}, blockers); err != nil {
			return err
		}
		resolution := r.resolver.NewResolution(key, blockers[0].Status)
		resolution.SendRequest(view)
		result, err := resolution.WaitForOutcome(ctx)
		views[index] = result.View
		return err
	})
	if err != nil {
		return nil, err
	}
	return selectLowestEnd(view, views...), nil
}
