package read

import (
	"cmp"
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

// region is a subtree or, if pointer is nil, a partition.
type region struct {
	start       string
	pointer     *tree.Pointer
	isDivisible bool
}

// CutRange cuts up to count pieces off scan.Keys, in scan order and at the starts of partitions and leaves, so that they
// can be read in parallel. It keeps the keys that start with getPrefix(key) together, unless that is empty.
func (r Reader) CutRange(ctx context.Context, scan Scan, count int, getPrefix func(key string) string) (pieces []keyrange.Range, rest keyrange.Range) {
	first, _ := r.Partitions.Directory.FindStart(ctx, partition.GetFirstPosition(scan.getExtent())) // The read of a piece reports errors.
	regions := []region{{start: first, isDivisible: true}}
	starts, _ := r.Partitions.Directory.LoadNextStarts(ctx, scan.Keys, scan.Reverse, 2*count)
	for _, start := range starts {
		regions = append(regions, region{start: start, isDivisible: true})
	}
	rest = scan.Keys
	for width := 1; len(pieces) < count; {
		switch {
		case len(regions) == 0 && len(starts) == 2*count && len(pieces) > 0:
			return pieces, rest // It has more partitions.
		case len(regions) == 0:
			return append(pieces, rest), keyrange.Range{Start: rest.End, End: rest.End}
		case regions[0].isDivisible:
			width = min(width, len(regions), count-len(pieces))
			regions, width = append(r.divideRegions(ctx, scan, regions[:width], getPrefix), regions[width:]...), 32*width
		default:
			piece, boundary := rest, cmp.Or(getPrefix(regions[0].start), regions[0].start)
			if regions = regions[1:]; boundary <= rest.Start || boundary >= rest.End {
				continue
			}
			if scan.Reverse {
				piece.Start, rest.End = boundary, boundary
			} else {
				piece.End, rest.Start = boundary, boundary
			}
			pieces = append(pieces, piece)
		}
	}
	return pieces, rest
}

// divideRegions replaces the divisible ones of regions by their children in scan.
func (r Reader) divideRegions(ctx context.Context, scan Scan, regions []region, getPrefix func(key string) string) []region {
	parts := make([][]region, len(regions))
	_ = background.RunParallel(ctx, len(regions), func(ctx context.Context, index int) error {
		var children []region
		pointers := r.loadPointers(ctx, regions[index])
		for position := range pointers {
			if pointer := &pointers[position]; pointer.Keys.OverlapsRange(scan.Keys) {
				prefix := getPrefix(pointer.Keys.Start)
				children = append(children, region{pointer.Keys.Start, pointer, pointer.Height > 0 && (prefix == "" || !keyrange.ForPrefix(prefix).ContainsRange(pointer.Keys))})
			}
		}
		if len(children) == 0 {
			children = []region{{}}
		}
		if children[0].start = regions[index].start; scan.Reverse {
			slices.Reverse(children)
		}
		parts[index] = children
		return nil
	})
	return slices.Concat(parts...)
}

// loadPointers returns the children of a divisible region, or nil if they cannot be read.
func (r Reader) loadPointers(ctx context.Context, parent region) []tree.Pointer {
	switch {
	case !parent.isDivisible:
	case parent.pointer == nil:
		if view, err := r.Partitions.LoadHead(ctx, parent.start, partition.Freshness{MaxAge: r.Settings.ReclaimDelay}); err == nil {
			return view.LiveRoot
		}
	default:
		if node, err := r.Partitions.Objects.GetNode(ctx, parent.pointer.ID); err == nil {
			return node.Children
		}
	}
	return nil
}
