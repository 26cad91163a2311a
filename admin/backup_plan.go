package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

const (
	// targetPartCount gives hundreds of processes several parts each, and keeps the listing of their claims short.
	targetPartCount = 4096
	// The work for minPartLeafCount leaves outweighs the round trips that every part takes.
	minPartLeafCount = 256
)

// backupPlan is fixed by the first pass of a backup.
type backupPlan struct {
	Version    int          `json:"version"`
	DatabaseID string       `json:"database_id"`
	History    bool         `json:"history"`
	Parts      []backupPart `json:"parts"`
}

// backupPart is the keys from Start to the next part.
type backupPart struct {
	Start []byte `json:"start_base64"`
	// StartsPartition and IsCoarse record the layout. A restore uses that of the plan if its last pass has no backupLayout.
	StartsPartition bool `json:"starts_partition,omitempty"`
	IsCoarse        bool `json:"is_coarse,omitempty"`
}

func (p backupPlan) checkPlan() error {
	switch {
	case p.Version > backupVersion:
		return fmt.Errorf("%w: backup version %d, this release reads up to %d", ledger.ErrNewerFormat, p.Version, backupVersion)
	case len(p.Parts) == 0 || !p.Parts[0].StartsPartition || string(p.Parts[0].Start) != allExportedKeys.Start:
		return fmt.Errorf("%w: the plan of the backup does not start at the first key", ledger.ErrCorrupt)
	}
	return nil
}

// getKeys returns those of the parts in [startIndex, endIndex).
func (p backupPlan) getKeys(startIndex, endIndex int) keyrange.Range {
	keys := keyrange.Range{Start: string(p.Parts[startIndex].Start)}
	if endIndex < len(p.Parts) {
		keys.End = string(p.Parts[endIndex].Start)
	}
	return keys
}

// listErasedParts returns the indexes of the parts that start a partition at a key that is derived from erased keys.
func (p backupPlan) listErasedParts(ctx context.Context, remover removal.Remover) (indexes []int, _ error) {
	var starts []string
	partIndexes := map[string]int{}
	for index, part := range p.Parts {
		if start := string(part.Start); part.StartsPartition && index > 0 {
			starts, partIndexes[start] = append(starts, start), index
		}
	}
	erased, err := remover.SelectErasedStarts(ctx, starts)
	for _, start := range erased {
		indexes = append(indexes, partIndexes[start])
	}
	return indexes, err
}

// removeErasedStarts joins the partition that starts with each of erasedParts to its predecessor. No node stores the start of any other part.
func (p backupPlan) removeErasedStarts(erasedParts []int) error {
	for _, index := range erasedParts {
		if index <= 0 || index >= len(p.Parts) {
			return fmt.Errorf("%w: a pass of the backup lists the erased part %d, expected 1 to %d", ledger.ErrCorrupt, index, len(p.Parts)-1)
		}
		p.Parts[index].StartsPartition = false
	}
	return nil
}

// planParts divides each partition into parts of about equal size.
func planParts(ctx context.Context, partitions *partition.Manager, hasHistory bool) (parts []backupPart, err error) {
	var totalSize atomic.Uint64
	planner := partPlanner{nodes: partitions.Objects, hasHistory: hasHistory}
	err = partitions.VisitHeads(ctx, keyrange.Set{allExportedKeys}, func(_ context.Context, view *partition.View, _ keyrange.Set) (*partition.View, error) {
		for _, root := range planner.selectRoots(view) {
			totalSize.Add(root.GetSummary().ByteCount)
		}
		return view, nil
	})
	if err != nil {
		return nil, err
	}
	planner.partSize = max(totalSize.Load()/targetPartCount, uint64(minPartLeafCount*partitions.Settings.LeafSize))
	var mutex sync.Mutex
	err = partitions.VisitHeads(ctx, keyrange.Set{allExportedKeys}, func(ctx context.Context, view *partition.View, keys keyrange.Set) (*partition.View, error) {
		var cuts []backupPart
		err := partitions.ReadTrees(ctx, view, keys[0].Start, func(current *partition.View) (err error) {
			cuts, err = planner.cutPartition(ctx, current, keys[0])
			return err
		})
		mutex.Lock()
		defer mutex.Unlock()
		parts = append(append(parts, backupPart{[]byte(keys[0].Start), true, view.Load.IsCoarse}), cuts...)
		return view, err
	})
	sortParts(parts)
	return parts, err
}

// partPlanner finds the starts of parts from the sizes in the upper nodes of the trees.
type partPlanner struct {
	nodes      tree.Source
	hasHistory bool
	partSize   uint64
}

// selectRoots returns the exported trees, indexed by tree.Section.
func (p partPlanner) selectRoots(view *partition.View) []tree.Root {
	if p.hasHistory {
		return []tree.Root{tree.SectionLive: view.LiveRoot, tree.SectionHistory: view.HistoryRoot}
	}
	return []tree.Root{tree.SectionLive: view.LiveRoot}
}

// cutPartition returns the parts of keys that follow the first.
func (p partPlanner) cutPartition(ctx context.Context, view *partition.View, keys keyrange.Range) (parts []backupPart, err error) {
	var subtrees []tree.Pointer
	for section, root := range p.selectRoots(view) {
		pointers, err := p.listSmallSubtrees(ctx, root)
		if err != nil {
			return nil, err
		}
		for _, pointer := range pointers {
			if tree.Section(section) == tree.SectionHistory {
				pointer.Keys.Start = head.GetKeyOfBound(pointer.Keys.Start)
			}
			subtrees = append(subtrees, pointer)
		}
	}
	slices.SortFunc(subtrees, func(first, second tree.Pointer) int { return strings.Compare(first.Keys.Start, second.Keys.Start) })
	size := uint64(0)
	for _, subtree := range subtrees {
		if start := subtree.Keys.Start; size >= p.partSize && start > keys.Start && keys.EndsAfter(start) {
			parts, keys.Start, size = append(parts, backupPart{Start: []byte(start)}), start, 0
		}
		size += subtree.ByteCount
	}
	return parts, nil
}

// listSmallSubtrees replaces each of pointers that is a large share of a part with its children.
func (p partPlanner) listSmallSubtrees(ctx context.Context, pointers []tree.Pointer) ([]tree.Pointer, error) {
	subtrees, err := background.MapParallel(ctx, len(pointers), func(ctx context.Context, index int) ([]tree.Pointer, error) {
		if pointers[index].Height == 0 || pointers[index].ByteCount <= p.partSize/2 {
			return pointers[index : index+1], nil
		}
		node, err := p.nodes.GetNode(ctx, pointers[index].ID)
		if err != nil {
			return nil, err
		}
		return p.listSmallSubtrees(ctx, node.Children)
	})
	return slices.Concat(subtrees...), err
}
