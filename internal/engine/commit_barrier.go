package engine

import (
	"context"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

// CommitBarrier returns once the instance may commit writes of keys, and of any keys in ranges.
type CommitBarrier func(ctx context.Context, keys []string, ranges []keyrange.Range) error

// SetCommitBarrier makes every transaction call barrier after its closure. nil removes the barrier.
func (e *Engine) SetCommitBarrier(barrier CommitBarrier) { e.commitBarrier.Store(&barrier) }

func (e *Engine) waitForCommitBarrier(ctx context.Context, t *txn.Transaction, idempotency *txn.Idempotency) error {
	barrier := e.commitBarrier.Load()
	if barrier == nil || *barrier == nil {
		return nil
	}
	keys := t.ListWrittenKeys()
	if idempotency != nil {
		keys = append(keys, idempotency.RecordKey)
	}
	return (*barrier)(ctx, keys, t.ListWrittenRanges())
}
