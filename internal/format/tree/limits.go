package tree

import "github.com/nuvola-fleet/ledger/internal/base/config"

// Limits shape a tree. A reader needs none of them, and each edit may use others.
type Limits struct {
	// LeafSize is the byte count of a full leaf. A leaf splits at twice that.
	LeafSize int
	// BufferSize is the byte count above which an inner node moves entries down.
	// Zero gives a plain B+tree.
	BufferSize int
	// MaxFanout and MaxRootFanout bound the pointers of a node and of a Root.
	MaxFanout, MaxRootFanout int
	// UpperBufferSize and UpperFanout, if set, replace BufferSize and MaxFanout above the parents of the leaves.
	UpperBufferSize, UpperFanout int
	// MaxRunSize, if set, is the byte count from which the entries for one child leave a buffer that has room.
	// Otherwise buffers stay full, and the newest entries and leaves stay next to the root.
	MaxRunSize int
	// MaxRewriteSize, if set, is the byte count of the children that one Editor rewrites to empty buffers. After
	// that, a buffer may grow to maxBufferRatio times its size, which leaves the rest of a backlog to later edits.
	MaxRewriteSize int
	// HasInnerFilters keeps the filter of a leaf when its pointer is in an inner node.
	HasInnerFilters bool
}

const maxBufferRatio = 2

// GetLimits returns the Limits in settings.
func GetLimits(settings *config.Config) Limits {
	return Limits{LeafSize: settings.LeafSize, BufferSize: settings.NodeBufferSize, MaxFanout: settings.MaxFanout, MaxRootFanout: settings.MaxRootFanout}
}

// normalizeLimits raises the limits to the lowest values that keep the depth
// logarithmic: both halves of a split node need two children.
func (l Limits) normalizeLimits() Limits {
	if l.UpperFanout == 0 {
		l.UpperBufferSize, l.UpperFanout = l.BufferSize, l.MaxFanout
	}
	l.LeafSize, l.BufferSize, l.UpperBufferSize = max(l.LeafSize, 1), max(l.BufferSize, 0), max(l.UpperBufferSize, 0)
	l.MaxFanout, l.UpperFanout, l.MaxRootFanout = max(l.MaxFanout, 3), max(l.UpperFanout, 3), max(l.MaxRootFanout, 1)
	return l
}

func (l Limits) retainsTails() bool { return l.MaxRunSize == 0 }

func (l Limits) getFanout(height int) int {
	if height > 1 {
		return l.UpperFanout
	}
	return l.MaxFanout
}

func (l Limits) getBufferSize(height int) int {
	if height > 1 {
		return l.UpperBufferSize
	}
	return l.BufferSize
}
