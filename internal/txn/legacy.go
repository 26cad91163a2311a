package txn

import (
	"context"
	"crypto/sha256"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// loadLegacyRecord returns the call's record of format 1, even if that has been deleted as an ordinary key.
func (c *call) loadLegacyRecord(ctx context.Context) (entry tree.Entry, isRecord bool, err error) {
	entry, isRecord, err = c.reader.FindLegacyRecord(ctx, c.idempotency.LegacyKey, c.freshness)
	if entry.Flags&tree.FlagLegacyPut != 0 {
		c.idempotency.ordinaryDigest = sha256.Sum256([]byte(entry.Value))
	}
	return entry, isRecord, err
}

// checkLegacyHistory fails t as head.OperationCheckLegacy would, which sees only the current version.
func (c *call) checkLegacyHistory(ctx context.Context, t *Transaction) error {
	if !c.partitions.Directory.Format.MayHaveLegacyValues() {
		return nil
	}
	_, isRecord, err := c.loadLegacyRecord(ctx)
	if isRecord {
		t.err = &ConditionError{Key: c.idempotency.LegacyKey + keyrange.RecordMarker}
	}
	return err
}
