package removal

import (
	"context"
	"errors"
	"slices"
	"strings"

	"golang.org/x/sync/semaphore"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

const (
	// A transaction expires up to maxExpiredCount keys, which have maxExternalCount external values at most.
	maxExpiredCount  = 1024
	maxExternalCount = 32
	// maxExpiryWidth bounds the heads in which one pass expires values at once.
	maxExpiryWidth = 16
)

// expireValues deletes the values of policy that were written by cutoff. It takes the keys of a head in
// order, so the appends of a prefix expire oldest first.
func (r Remover) expireValues(ctx context.Context, policy *Policy, cutoff uint64) error {
	slots := semaphore.NewWeighted(maxExpiryWidth)
	return r.partitions.VisitHeads(ctx, keyrange.Set{policy.Keys}, func(ctx context.Context, view *partition.View, part keyrange.Set) (*partition.View, error) {
		if err := slots.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer slots.Release(1)
		// In an idle head, a committed value can still be an intent.
		if intents := slices.DeleteFunc(slices.Clone(view.Intents), func(in head.Intent) bool { return in.MinTimestamp > cutoff || !in.HasWriteIn(part[0]) }); len(intents) > 0 {
			_, err := r.resolveIntents(ctx, view, part[0].Start, intents)
			if err == nil {
				view, err = r.partitions.LoadHead(ctx, part[0].Start, r.partitions.RequireFresh())
			}
			if err != nil {
				return nil, err
			}
		}
		for rest, current := part[0], view; !rest.IsEmpty(); {
			var keys []string
			err := r.partitions.ReadTrees(ctx, current, rest.Start, func(owner *partition.View) (err error) {
				current = owner
				keys, err = r.findCandidates(ctx, owner, rest.IntersectRange(owner.Keys), policy, cutoff)
				return err
			})
			if err != nil || len(keys) == 0 {
				return current, err
			}
			if err := r.expireKeys(ctx, policy, keys, cutoff); err != nil {
				return nil, err
			}
			if rest = rest.GetRemainder(keys[len(keys)-1], false); !current.Keys.ContainsKey(rest.Start) {
				return current, nil
			}
		}
		return view, nil
	})
}

// findCandidates returns the first of keys that have a stored value from cutoff or earlier.
func (r Remover) findCandidates(ctx context.Context, view *partition.View, keys keyrange.Range, policy *Policy, cutoff uint64) (candidates []string, err error) {
	externalCount := 0
	addEntry := func(entry tree.Entry) {
		if entry = view.RangeDeletions.ApplyDeletions(entry); entry.Timestamp <= cutoff && !entry.IsTombstone() && policy.Pattern.MatchesKey(entry.Key) &&
			(policy.IsAuxiliaryKey == nil || !policy.IsAuxiliaryKey(entry.Key)) {
			if candidates = append(candidates, strings.Clone(entry.Key)); entry.Flags&tree.FlagExternal != 0 {
				externalCount++
			}
		}
	}
	scanner := tree.NewScanner(ctx, r.partitions.Objects, view.LiveRoot, tree.ScanOptions{Keys: keys, Window: tree.Window{EndTimestamp: cutoff + 1}, ExpectedCount: maxExpiredCount})
	defer scanner.Close()
	for lastKey := ""; ; {
		entry, err := scanner.GetNextEntry()
		if err != nil {
			return nil, err
		}
		if entry == nil {
			break
		}
		if len(candidates) == maxExpiredCount || externalCount == maxExternalCount {
			keys.End = entry.Key
			break
		}
		if _, isBuffered := view.FindBufferedVersion(entry.Key); !isBuffered && entry.Key != lastKey {
			addEntry(*entry)
		}
		lastKey = entry.Key
	}
	for _, entry := range tree.SelectEntries(view.Live, keys) {
		addEntry(entry)
	}
	slices.Sort(candidates)
	return candidates, nil
}

// expireKeys deletes those of keys that have not been written since cutoff. It halves a transaction that is too large.
func (r Remover) expireKeys(ctx context.Context, policy *Policy, keys []string, cutoff uint64) error {
	err := r.RunTransaction(ctx, func(run *engine.Run) error {
		entries, err := run.Transaction.GetEntries(run.Context, keys...)
		for _, entry := range entries {
			switch {
			case entry.IsTombstone() || entry.Timestamp > cutoff:
			case policy.ExpireKey != nil:
				policy.ExpireKey(run, entry.Key)
			default:
				run.Transaction.AddWrite(head.Write{Operation: head.OperationExpire, Key: entry.Key})
			}
		}
		return err
	})
	if !errors.Is(err, failure.ErrTooLarge) || len(keys) == 1 {
		return err
	}
	if err := r.expireKeys(ctx, policy, keys[:len(keys)/2], cutoff); err != nil {
		return err
	}
	return r.expireKeys(ctx, policy, keys[len(keys)/2:], cutoff)
}
