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

func (c *call) isErasable() bool {
	return c.queue.lastRun != nil && c.queue.lastRun.isErasable
}

// confirmErasableReads follows the choice of a base revision, and precedes the Prewrite.
func (c *call) confirmErasableReads(ctx context.Context) error {
	if !c.isErasable() || c.queue.lastRun.isSpeculative {
		return nil
	}
	isCurrent, err := c.queue.lastRun.session.AreReadsCurrent(ctx, c.partitions.RequireFresh())
	if err == nil && !isCurrent {
		return &retryError{cause: telemetry.RetryStaleRead}
	}
	return err
}
