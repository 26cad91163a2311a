package standby

import (
	"context"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/layout"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// Copies arrive in key order, so package layout cannot sample them. A busy head of a standby instead takes the boundaries and
// the shapes that the primary has chosen for the same writes. Neither affects a result. See journal/bug-standby-never-splits.md.

// primaryLayout has the partitions that a capture has read, in ascending order.
type primaryLayout []primaryPartition

type primaryPartition struct {
	keys     keyrange.Range
	isCoarse bool
}

// findIndex returns that of the partition of key, or -1 if l is empty.
func (l primaryLayout) findIndex(key string) int {
	index, isStart := slices.BinarySearchFunc(l, key, func(p primaryPartition, key string) int { return strings.Compare(p.keys.Start, key) })
	if isStart {
		return index
	}
	return index - 1
}

// selectSeparators divides versions at boundaries of l, into pieces of at least minPieceSize bytes.
// Each separator is a prefix of a key of versions. The primary's own start key may be from a key that the standby has already erased.
func (l primaryLayout) selectSeparators(versions []tree.Entry, minPieceSize int) (separators []string) {
	remainingSize := head.GetEntriesSize(versions)
	minPieceSize = max(minPieceSize, remainingSize/layout.MaxPieceCount+1)
	for index, pieceSize := 1, 0; index < len(versions); index++ {
		previous, key := &versions[index-1], versions[index].Key
		if pieceSize, remainingSize = pieceSize+previous.GetSize(), remainingSize-previous.GetSize(); min(pieceSize, remainingSize) < minPieceSize {
			continue
		}
		partitionIndex := l.findIndex(key)
		if partitionIndex < 0 || l[partitionIndex].keys.Start <= previous.Key {
			continue
		}
		start := l[partitionIndex].keys.Start
		separator := head.RemoveSalt(start)
		isAllowed := head.IsAllowedStartKey(separator)
		if !strings.HasPrefix(key, separator) && start < key {
			separator, isAllowed = head.FindStartKey(start, key)
		}
		if isAllowed && strings.HasPrefix(key, separator) {
			separators, pieceSize = append(separators, strings.Clone(separator)), 0
		}
	}
	return separators
}

// followLayout precedes the copy of c into the head at start, if that is at least two flushes. A later copy repeats what fails.
func (r *Replica) followLayout(ctx context.Context, start string, c head.Copy) error {
	if len(r.primaryLayout) == 0 || head.GetEntriesSize(c.Versions) < 2*r.partitions.Settings.FlushSize {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, policy.MaintenanceTimeout)
	defer cancel()
	if err := r.splitHead(ctx, start, c); err != nil {
		return err
	}
	// The pieces of a split are fine, and a fine head would rewrite a leaf for every few versions of a coarse one.
	return r.partitions.VisitCachedHeads(ctx, keyrange.Set{getSpan(c.Versions)}, func(ctx context.Context, view *partition.View, part keyrange.Set) (_ *partition.View, err error) {
		if versions := tree.SelectEntries(c.Versions, part[0]); !view.Load.IsCoarse && len(versions) > 0 && r.primaryLayout.isCoarse(versions[len(versions)/2].Key) {
			_, err = r.partitions.SubmitRequest(ctx, view, &head.Request{Kind: head.KindSetCoarse, RoutingKey: view.Keys.Start, Edit: &head.Edit{}})
		}
		return view, err
	})
}

func (l primaryLayout) isCoarse(key string) bool {
	index := l.findIndex(key)
	return index >= 0 && l[index].isCoarse
}

// splitHead plans from a revision that lacks a version of c. Every erasure of those keys
// is then later: it either replaces the trees and so refuses the split, or finds its start keys.
func (r *Replica) splitHead(ctx context.Context, start string, c head.Copy) error {
	separators := r.primaryLayout.selectSeparators(c.Versions, r.partitions.Settings.FlushSize)
	if len(separators) == 0 {
		return nil
	}
	if err := r.partitions.Maintenance.WaitForMaintenance(ctx, start); err != nil {
		return err
	}
	view, err := r.partitions.LoadHead(ctx, c.Versions[0].Key, r.partitions.RequireFresh())
	if err != nil || !view.IsActive() || view.Head.FindOutcome(newCopyRequest(view, c)).Code != head.CodeNotApplied {
		return err
	}
	if err := r.partitions.Maintenance.SplitWithSalt(ctx, view, separators); err != nil {
		_, err = r.partitions.ReplaceStaleView(ctx, view, view.Keys.Start, err)
		return err
	}
	return r.partitions.Maintenance.WaitForMaintenance(ctx, view.Keys.Start) // That creates and lists the new heads.
}
