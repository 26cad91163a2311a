package removal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/read"
)

const (
	// A transaction expires up to maxExpiredCount keys, which have maxExternalCount external values at most.
	maxExpiredCount  = 1024
	maxExternalCount = 32
	// maxExpiryWidth bounds the heads in which one pass expires values at once.
	maxExpiryWidth = 16
)

// expiryPass is the state of one call of expireValues.
type expiryPass struct {
	Remover
	policy *Policy
	cutoff uint64

	mutex sync.Mutex
	// err is that of a head that the pass has skipped, or else of a record.
	err error
}

// errSkippedRecord marks the result of a pass that is complete, apart from the records that its repetition would skip too.
var errSkippedRecord = failure.NewLoggableError("a record cannot expire")

// expireValues deletes the values of policy that were written by cutoff. A key or a head that fails does not stop the others.
func (r Remover) expireValues(ctx context.Context, policy *Policy, cutoff uint64) error {
	pass, slots := &expiryPass{Remover: r, policy: policy, cutoff: cutoff}, semaphore.NewWeighted(maxExpiryWidth)
	err := r.partitions.VisitHeads(ctx, keyrange.Set{policy.Keys}, func(ctx context.Context, view *partition.View, part keyrange.Set) (*partition.View, error) {
		if err := slots.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer slots.Release(1)
		last, err := pass.expireHead(ctx, view, part[0])
		pass.recordError(err)
		return cmp.Or(last, view), nil
	})
	return cmp.Or(err, pass.err)
}

func (p *expiryPass) recordError(err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err != nil && (p.err == nil || errors.Is(p.err, errSkippedRecord)) {
		p.err = err
	}
}

// expireHead is a partition.HeadVisitor. It takes the keys in order, so the appends of a prefix expire oldest first.
func (p *expiryPass) expireHead(ctx context.Context, view *partition.View, part keyrange.Range) (*partition.View, error) {
	// In an idle head, a committed value can still be an intent.
	if intents := slices.DeleteFunc(slices.Clone(view.Intents), func(in head.Intent) bool { return in.MinTimestamp > p.cutoff || !in.HasWriteIn(part) }); len(intents) > 0 {
		_, err := p.resolveIntents(ctx, view, part.Start, intents)
		if err == nil {
			view, err = p.partitions.LoadHead(ctx, part.Start, p.partitions.RequireFresh())
		}
		if err != nil {
			return nil, err
		}
	}
	for rest, current := part, view; !rest.IsEmpty(); {
		var keys []string
		err := p.partitions.ReadTrees(ctx, current, rest.Start, func(owner *partition.View) (err error) {
			current = owner
			keys, err = p.findCandidates(ctx, owner, rest.IntersectRange(owner.Keys), p.policy, p.cutoff)
			return err
		})
		if err != nil || len(keys) == 0 {
			return current, err
		}
		if err := p.expireKeys(ctx, keys); err != nil {
			return nil, err
		}
		if rest = rest.GetRemainder(keys[len(keys)-1], false); !current.Keys.ContainsKey(rest.Start) {
			return current, nil
		}
	}
	return view, nil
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

// expireKeys deletes those of keys that have not been written since p.cutoff. It halves a transaction
// that is too large or has a record that cannot expire, and skips that record.
func (p *expiryPass) expireKeys(ctx context.Context, keys []string) error {
	policy := p.policy
	err := p.RunTransaction(ctx, func(run *engine.Run) error {
		readContext := run.Context
		if policy.ExpireKey == nil {
			readContext = read.WithoutValues(readContext)
		}
		entries, err := run.Transaction.GetEntries(readContext, keys...)
		for _, entry := range entries {
			switch {
			case entry.IsTombstone() || entry.Timestamp > p.cutoff:
			case policy.ExpireKey != nil:
				policy.ExpireKey(run, entry.Key)
			default:
				run.Transaction.AddWrite(head.Write{Operation: head.OperationExpire, Key: entry.Key})
			}
		}
		return err
	})
	isRecordError := errors.Is(err, failure.ErrTooLarge) || errors.Is(err, failure.ErrCorrupt) || policy.IsRecordError != nil && policy.IsRecordError(err)
	if !isRecordError {
		return err
	}
	if len(keys) == 1 {
		p.recordError(fmt.Errorf("%w: %w", errSkippedRecord, err))
		return nil
	}
	if err := p.expireKeys(ctx, keys[:len(keys)/2]); err != nil {
		return err
	}
	return p.expireKeys(ctx, keys[len(keys)/2:])
}
