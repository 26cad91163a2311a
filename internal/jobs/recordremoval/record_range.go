package recordremoval

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/read"
)

const (
	// MaxBatchReadSize bounds the bytes that a batch reads. Its index entries take up to
	// MaxHeadSize/HeadSizeRatio bytes, so that BatchWidth of them leave room for a head's other writers.
	MaxBatchReadSize = 8 << 20
	HeadSizeRatio    = 8
	BatchWidth       = 3
)

// RecordRange removes whole records, of any collections, with their index entries. It uses only stored data.
type RecordRange struct {
	removal.Remover
	Engine *engine.Engine
	Keys   keyrange.Range
	// Parent is set if keys are those of a parent.
	Parent *ParentScope
	// ScanOptions selects the state of the scanned indexes.
	ScanOptions read.Options

	// scanned has the last scan of each index that had to be scanned. scanLock guards it.
	scanned  map[uint64]*EntryScan
	scanLock *semaphore.Weighted
}

func NewRecordRange(e *engine.Engine, keys keyrange.Range) *RecordRange {
	return &RecordRange{Remover: removal.NewRemover(e), Engine: e, Keys: keys, scanned: map[uint64]*EntryScan{}, scanLock: semaphore.NewWeighted(1)}
}

// NewParentRange returns the range of all keys of parent.
func NewParentRange(e *engine.Engine, parent *ParentScope) *RecordRange {
	r := NewRecordRange(e, keyrange.ForPrefix(parent.Prefix))
	r.Parent = parent
	return r
}

// RunScanningOperation calls run, which opens its own snapshots, and again if a removal has overtaken one of them.
func RunScanningOperation(ctx context.Context, e *engine.Engine, name string, run func(context.Context) error) error {
	return e.RunUnboundedOperation(ctx, name, func(ctx context.Context) error {
		return removal.RepeatScan(func() error { return run(ctx) })
	})
}
