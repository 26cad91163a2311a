package txn

import (
	"cmp"
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// statusSelector predicts which head is the best status object of a call's next attempt.
type statusSelector struct {
	*call
	// maxWallTime is the highest known wall time at the start of the attempt.
	maxWallTime uint64
}

func (a *attempt) getStatusSelector() statusSelector { return statusSelector{a.call, a.maxWallTime} }

// selectPrimary returns the part whose writes gain most from being in the Commit: the first with a contended key, then one with a contended add,
// then one with a busy key, then the first with a subtotal, then one that is slow to reach, then one with any add, then the one with most writes, then the busiest.
func (s statusSelector) selectPrimary(ctx context.Context, parts []*part) *part {
	if index := slices.IndexFunc(parts, s.hasContendedWrite); index >= 0 {
		return parts[index] // Conflicting attempts that chose different ones would block each other's Commits.
	}
	hasAdd := func(p *part) bool { return slices.ContainsFunc(p.writes, isAddOrMerge) }
	for _, isPreferred := range []func(*part) bool{
		func(p *part) bool { return len(p.writes) > 0 },
		func(p *part) bool {
			hasOtherAdd := slices.ContainsFunc(parts, func(other *part) bool { return other != p && hasAdd(other) })
			return s.hasContendedAdd(ctx, p, hasOtherAdd)
		},
		s.hasBusyWrite,
		// Attempts with the same stripe of two totals would deadlock, if each had one in its Commit and the other in an intent.
		func(p *part) bool { return slices.Index(parts, p) == slices.IndexFunc(parts, hasSubtotal) },
		func(p *part) bool { return countPrecedents(p, parts) >= policy.MinPrecedentCount },
		func(p *part) bool { return s.partitions.Planner.IsIndirect(p.view) },
		hasAdd,
	} {
		// A preference may ask an owner, so a second evaluation could differ.
		if preferred := slices.DeleteFunc(slices.Clone(parts), func(p *part) bool { return !isPreferred(p) }); len(preferred) > 0 {
			parts = preferred
		}
	}
	return slices.MaxFunc(parts, func(first, second *part) int {
		return cmp.Or(cmp.Compare(len(first.writes), len(second.writes)),
			cmp.Compare(countPrecedents(first, parts), countPrecedents(second, parts)), cmp.Compare(first.view.Load.GetRate(), second.view.Load.GetRate()))
	})
}

// countPrecedents returns by how much the intents in two heads favor p as the status object. Commits on one status
// object are ordered by its revisions, and those on two make readers take locks. An intent whose status is in a third
// head counts against p: the other head is then shared more widely, and gains more from being the status object.
func countPrecedents(p *part, parts []*part) int {
	if len(parts) != 2 {
		return 0
	}
	other := parts[1-slices.Index(parts, p)]
	if len(other.writes) > len(p.writes) {
		return 0
	}
	favoringCount := countIntentsWithStatusIn(other.view, p.view.Keys)
	opposingCount := len(other.view.Intents) - favoringCount + countIntentsWithStatusIn(p.view, other.view.Keys)
	return max(favoringCount-opposingCount, 0)
}

func countIntentsWithStatusIn(view *partition.View, keys keyrange.Range) (count int) {
	for index := range view.Intents {
		if keys.ContainsKey(view.Intents[index].PrimaryKey) {
			count++
		}
	}
	return count
}

// isSubtotal reports whether write adds to one of the stripes of a count or sum. Its blocker is a chance collision, which says nothing about the next one.
func isSubtotal(write head.Write) bool {
	return write.Operation == head.OperationAdd && write.Value != ""
}

func hasSubtotal(p *part) bool { return slices.ContainsFunc(p.writes, isSubtotal) }

func isAddOrMerge(write head.Write) bool {
	return write.Operation == head.OperationAdd || write.Operation == head.OperationMerge
}

// hasContendedAdd reports whether p adds to a key that others have recently written. Any
// count of Commits can do that in one PUT, whereas an intent keeps the key for two round trips. Only with mayCall does it send requests.
func (s statusSelector) hasContendedAdd(ctx context.Context, p *part, mayCall bool) bool {
	callCount := 0
	return slices.ContainsFunc(p.writes, func(write head.Write) bool {
		if !isAddOrMerge(write) || isSubtotal(write) {
			return false
		}
		callCount++
		writeTime := s.partitions.Planner.PreviewWriteTime(ctx, p.view, write.Key, mayCall && callCount <= policy.MaxSmallCount)
		return writeTime != 0 && writeTime+uint64(policy.ContendedKeyMemory.Microseconds()) > s.maxWallTime ||
			slices.ContainsFunc(p.view.Intents, func(in head.Intent) bool { return in.HasWriteIn(keyrange.ForKey(write.Key)) })
	})
}

// hasOverwrittenKey reports whether p writes a key that has just had two versions.
func (s statusSelector) hasOverwrittenKey(p *part) bool {
	minTimestamp := s.maxWallTime - uint64(s.store.GetDelay(policy.RecentCommitAge).Microseconds())
	return len(p.view.History) > 0 && slices.ContainsFunc(p.writes, func(write head.Write) bool {
		return !write.IsAbsenceCheck() && !isSubtotal(write) && slices.ContainsFunc(tree.SelectEntries(p.view.History, head.GetHistoryRange(keyrange.ForKey(write.Key))),
			func(superseded tree.Entry) bool {
				return superseded.Timestamp > minTimestamp && superseded.EndTimestamp != 0
			})
	})
}

// hasBusyWrite is hasOverwrittenKey that also reports a rewrite of a key that a closure has just rewritten.
func (s statusSelector) hasBusyWrite(p *part) bool {
	t := s.queue.lastRun
	return s.hasOverwrittenKey(p) || t != nil && slices.ContainsFunc(s.queue.listReadVersions(), func(entry tree.Entry) bool {
		return s.isRecentRewrite(&entry) && s.queue.isRewritten(entry.Key) && p.span.ContainsKey(entry.Key)
	})
}
