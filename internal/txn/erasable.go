package txn

import (
	"context"

	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
)

// MarkErasable is for a transaction that derives keys from its reads, and runs beside their erasure. No intent
// of it then names such a key after that erasure:
//
//   - The reads are valid after the base revision of each Prewrite was loaded. That revision so precedes the
//     erasure's deletion, and the erasure makes the head of the key refuse it.
//   - The intents in other heads name no index value.
func (t *Transaction) MarkErasable() { t.isErasable = true }

func (a *attempt) isErasable() bool {
	return a.call.queue.lastRun != nil && a.call.queue.lastRun.isErasable
}

// confirmErasableReads follows the choice of a base revision, and precedes the Prewrite.
func (a *attempt) confirmErasableReads(ctx context.Context) error {
	if !a.isErasable() || a.call.queue.lastRun.isSpeculative {
		return nil
	}
	isCurrent, err := a.call.queue.lastRun.session.AreReadsCurrent(ctx, a.partitions.RequireFresh())
	if err == nil && !isCurrent {
		return &retryError{cause: telemetry.RetryStaleRead}
	}
	return err
}
