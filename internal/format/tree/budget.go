package tree

import (
	"context"

	"golang.org/x/sync/semaphore"
)

const (
	// minWindowSize is the read-ahead that needs no budget, so that idle scans cannot reduce another to one GET at a time.
	minWindowSize = 1 << 20
	// assumedNodeSize stands for the size of an inner node, which no pointer has.
	assumedNodeSize = 256 << 10
)

// BudgetedSource is a Source whose Scanners share a budget for their read-ahead.
type BudgetedSource interface {
	Source
	// GetReadAheadBudget returns the budget, in bytes.
	GetReadAheadBudget() *semaphore.Weighted
}

func estimateNodeSize(pointer *Pointer) int64 { return int64(min(pointer.ByteCount, assumedNodeSize)) }

type sizeHintKey struct{}

func withSizeHint(ctx context.Context, pointer *Pointer) context.Context {
	return context.WithValue(ctx, sizeHintKey{}, pointer)
}

// GetSizeHint returns the estimated bytes of the node that Source.GetNode loads with ctx.
func GetSizeHint(ctx context.Context) int64 {
	if pointer, found := ctx.Value(sizeHintKey{}).(*Pointer); found {
		return estimateNodeSize(pointer)
	}
	return assumedNodeSize
}

// reserveBudget reports whether the scan may read unit ahead. It does not wait. The caller holds the mutex.
func (s *Scanner) reserveBudget(unit *segment) bool {
	if source, hasBudget := s.source.(BudgetedSource); hasBudget {
		size := estimateNodeSize(&unit.pointers[0])
		if !source.GetReadAheadBudget().TryAcquire(size) {
			return false
		}
		unit.reservedSize, s.reservedSize = unit.reservedSize+size, s.reservedSize+size
	}
	return true
}

func (s *Scanner) releaseBudget(size int64) {
	if size > 0 {
		s.source.(BudgetedSource).GetReadAheadBudget().Release(size)
		s.reservedSize -= size
	}
}
