package txn

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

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
	if err != nil || isRecord || !c.partitions.Directory.Format.MayHaveLegacyValues() {
		return entry, isRecord, err
	}
	entry, isRecord, err = c.reader.FindLegacyRecord(ctx, read.GetDeletedLegacyKey(c.idempotency.LegacyKey), c.freshness)
	entry.Key = c.idempotency.LegacyKey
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

// requireEqualLegacyCall returns ErrIdempotencyKeyReused unless the transaction that stored legacy made
// all writes of t, and had its result if t has one. Nothing else tells a record of format 1 from an ordinary value. t may be nil.
func (c *call) requireEqualLegacyCall(ctx context.Context, t *Transaction, legacy tree.Entry) error {
	refusal := fmt.Errorf("%w: the first release stored the key %q, which is an ordinary value, or the idempotency record of a call that cannot be matched with this one; see WithLegacyReplay",
		failure.ErrIdempotencyKeyReused, legacy.Key[len(keyrange.UserNamespace):])
	recordKey := c.idempotency.RecordKey
	if hasSucceeded := t != nil && len(t.writes[recordKey]) > 0 && !c.idempotency.isRefusing; !hasSucceeded || t.result != "" && legacy.Value != t.result || len(t.deletedRanges) > 0 {
		return refusal
	}
	var groups [][]head.Write
	for rest := t.getWrites(); len(rest) > 0; {
		count := head.CountWritesToKey(rest)
		if rest[0].Key != recordKey && rest[0].Operation != head.OperationCheckLegacy && !slices.Contains(t.auxiliaryKeys, rest[0].Key) { // Format 1 had no auxiliary keys.
			groups = append(groups, rest[:count])
		}
		rest = rest[count:]
	}
	if len(groups) == 0 || slices.ContainsFunc(groups, func(writes []head.Write) bool { return writes[0].Key == legacy.Key }) {
		return refusal // The value is no evidence for itself.
	}
	err := background.RunParallel(ctx, len(groups), func(ctx context.Context, index int) error {
		if hasVersion, err := c.hasLegacyVersion(ctx, legacy, groups[index]); hasVersion || err != nil && !errors.Is(err, failure.ErrHistoryUnavailable) {
			return err
		}
		return refusal
	})
	if err == nil || errors.Is(err, refusal) {
		return err
	}
	return classifyError(err)
}

// hasLegacyVersion reports whether the transaction of legacy created the version that writes, which have one key, would have created in its position.
func (c *call) hasLegacyVersion(ctx context.Context, legacy tree.Entry, writes []head.Write) (bool, error) {
	scan := read.HistoryScan{Key: writes[0].Key, Reverse: true, After: legacy.Timestamp + 1, Limit: 2}
	if writes[0].Operation == head.OperationAppend {
		scan.Key = head.GetAppendKey(scan.Key, legacy.Timestamp, legacy.Transaction, writes[0].Sequence)
	}
	var versions []tree.Entry
	err := c.reader.ScanHistory(ctx, scan, read.Options{Freshness: c.freshness}, func(version tree.Entry) bool {
		versions = append(versions, version)
		return true
	})
	if err != nil || len(versions) == 0 || versions[0].Transaction != legacy.Transaction {
		return false, err
	}
	value := head.AbsentValue
	if len(versions) > 1 {
		value = head.Value{Bytes: versions[1].Value, Flags: versions[1].Flags}
	}
	for index := range writes {
		var rejection head.Rejection
		if value, rejection = head.EvaluateWrite(&writes[index], value, c.Settings.MergeFunctions); rejection.Reason != head.ReasonNone {
			return false, nil
		}
	}
	return value.Bytes == versions[0].Value && (value.Flags&tree.FlagTombstone == 0) == read.HasValue(&versions[0]), nil
}
