package txn

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// LegacyFence refuses the calls that expect no value of format 1. An import raises it after
// directory.Format.RecordLegacyValues, and before it writes such a value.
var LegacyFence = head.Fence{Subject: "legacy-values", Version: 1}

// retryAfterLegacyFence returns a retryError if LegacyFence may have caused outcome, and otherwise outcome.
func (c *call) retryAfterLegacyFence(ctx context.Context, outcome error) error {
	if c.idempotency == nil || !c.idempotency.hasLegacyFence || !errors.Is(outcome, failure.ErrFenced) || errors.Is(outcome, failure.ErrUnknownOutcome) {
		return outcome
	}
	c.idempotency.hasLegacyFence = false
	format := c.partitions.Directory.Format
	if err := format.ReloadMarker(ctx); err != nil {
		return classifyError(err)
	}
	if format.MayHaveLegacyValues() {
		return &retryError{cause: telemetry.RetryStaleRead}
	}
	return outcome
}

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
	if c.idempotency.hasLegacyFence = !c.partitions.Directory.Format.MayHaveLegacyValues(); c.idempotency.hasLegacyFence {
		t.RequireFence(head.Fence{Subject: LegacyFence.Subject})
		return nil
	}
	_, isRecord, err := c.loadLegacyRecord(ctx)
	if isRecord {
		t.err = &ConditionError{Key: c.idempotency.LegacyKey + keyrange.RecordMarker}
	}
	return err
}

// requireEqualLegacyCall returns ErrIdempotencyKeyReused unless the transaction that stored legacy had
// the result and all writes of t. Nothing else tells a record of format 1 from an ordinary value.
func (c *call) requireEqualLegacyCall(ctx context.Context, t *Transaction, legacy tree.Entry) error {
	refusal := fmt.Errorf("%w: the first release stored the key %q, which is an ordinary value, or the idempotency record of a call that cannot be matched with this one; see WithLegacyReplay",
		failure.ErrIdempotencyKeyReused, legacy.Key[len(keyrange.UserNamespace):])
	recordKey := c.idempotency.RecordKey
	if hasSucceeded := len(t.writes[recordKey]) > 0 && !c.idempotency.isRefusing; !hasSucceeded || !read.HasValue(&legacy) || legacy.Value != t.result || len(t.deletedRanges) > 0 {
		return refusal
	}
	writes := t.getWrites()
	err := background.RunParallel(ctx, len(writes), func(ctx context.Context, index int) error {
		write := writes[index]
		isOverwritten := write.Operation != head.OperationAppend && index+1 < len(writes) && writes[index+1].Key == write.Key && writes[index+1].Operation != head.OperationCheckLegacy
		if isOverwritten || write.Key == recordKey || write.Operation == head.OperationCheckLegacy {
			return nil
		}
		if hasWrite, err := c.hasLegacyWrite(ctx, legacy, write); hasWrite || err != nil && !errors.Is(err, failure.ErrHistoryUnavailable) {
			return err
		}
		return refusal
	})
	if err == nil || errors.Is(err, refusal) {
		return err
	}
	return classifyError(err)
}

// hasLegacyWrite reports whether the transaction of legacy has a version that write can have created.
func (c *call) hasLegacyWrite(ctx context.Context, legacy tree.Entry, write head.Write) (hasWrite bool, err error) {
	scan := read.HistoryScan{Key: write.Key, Reverse: true, After: legacy.Timestamp + 1, Limit: 1}
	if write.Operation == head.OperationAppend {
		scan.Key = head.GetAppendKey(write.Key, legacy.Timestamp, legacy.Transaction, write.Sequence)
	}
	isComputed := write.Operation == head.OperationAdd || write.Operation == head.OperationMerge
	err = c.reader.ScanHistory(ctx, scan, read.Options{Freshness: c.freshness}, func(version tree.Entry) bool {
		hasWrite = version.Transaction == legacy.Transaction && version.IsTombstone() == (write.Operation == head.OperationDelete) && (isComputed || version.Value == write.Value)
		return false
	})
	return hasWrite, err
}
