package head

import (
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// A partition has one of two shapes. See journal/coarse-trees.md.
//
// The fine shape suits a head that every instance reads from the store: a small buffer, and a wide
// root of shallow trees. Writes that are spread over many leaves cost about one node PUT each.
//
// The coarse shape suits a head that has an owner. Only the owner reads the head and the upper nodes,
// so these can have large buffers and few children, and each node PUT moves many entries.
const (
	// An owned partition becomes coarse at coarseRate write requests per second, and fine again below fineRate.
	coarseRate = 8
	fineRate   = 1
)

// Shape is the parameters of a partition's buffers and trees.
type Shape struct {
	// FlushSize is the size of the buffers at which a flush starts.
	FlushSize int
	// MaxHeadSize is the size at which the head refuses writes until it is flushed.
	MaxHeadSize int
	// Limits is indexed by tree.Section.
	Limits [2]tree.Limits
}

// GetShape returns the fine shape, which is that in settings, or the coarse one.
func GetShape(settings *config.Config, isCoarse bool) Shape {
	fine := tree.GetLimits(settings)
	if !isCoarse {
		return Shape{settings.FlushSize, settings.MaxHeadSize, [2]tree.Limits{fine, fine}}
	}
	live := tree.Limits{
		LeafSize: 2 * fine.LeafSize, BufferSize: 3 * fine.BufferSize, MaxFanout: fine.MaxFanout / 2, MaxRootFanout: 2,
		UpperBufferSize: 8 * fine.BufferSize, UpperFanout: fine.MaxFanout / 16, MaxRunSize: fine.LeafSize, HasInnerFilters: true,
		MaxRewriteSize: 96 * fine.BufferSize,
	}
	// Each key is its own log in the history tree, and few reads need its nodes.
	history := live
	history.BufferSize = 4 * fine.BufferSize
	return Shape{4 * settings.FlushSize, 4 * settings.MaxHeadSize, [2]tree.Limits{live, history}}
}

// NeedsCoarseShape reports whether an owned partition with trees of treeSize bytes
// and rate write requests per second should be coarse. isCoarse is its current state.
func NeedsCoarseShape(settings *config.Config, treeSize uint64, rate float64, isCoarse bool) bool {
	return treeSize >= settings.CoarseLeafCount*uint64(settings.LeafSize) || rate >= coarseRate || isCoarse && rate >= fineRate
}

// GetShape returns the shape that h's next flush uses.
func (h *Contents) GetShape(settings *config.Config) Shape {
	return GetShape(settings, h.Load.IsCoarse)
}

// GetTreeSize returns the bytes of the entries in both trees.
func (h *Contents) GetTreeSize() uint64 {
	return h.LiveRoot.GetSummary().ByteCount + h.HistoryRoot.GetSummary().ByteCount
}

// UpdateShape is called by the owner of h. Other writers keep the shape, so that they do not undo the owner's work.
func (h *Head) UpdateShape(settings *config.Config) {
	h.Load.IsCoarse = NeedsCoarseShape(settings, h.GetTreeSize(), h.Load.GetRate(), h.Load.IsCoarse)
}
