package txn

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// Format 1 stored the idempotency record of a call with a prefix as the ordinary key prefix + key. Nothing in its bytes tells
// it from any other value, so a call that finds such a value is replayed only if an operator has declared its prefix, and otherwise refused.

// GetLegacyDeclarationKey returns the key whose presence declares that the values of format 1 are records
// for the calls whose idempotency prefix starts with prefix. It has only a digest, because it outlasts erasures.
func GetLegacyDeclarationKey(prefix string) string {
	digest := sha256.Sum256([]byte(prefix))
	return keyrange.IdempotencyNamespace + "legacy/" + hex.EncodeToString(digest[:])
}

// requireLegacyDeclaration returns ErrIdempotencyKeyReused unless the value at the call's LegacyKey is declared to be its record.
func (c *call) requireLegacyDeclaration(ctx context.Context) error {
	prefix := c.idempotency.Prefix
	keys := make([]string, len(prefix))
	for index := range keys {
		keys[index] = GetLegacyDeclarationKey(prefix[:index+1])
	}
	entries, err := c.reader.NewSession(c.freshness, tree.TransactionID{}).GetEntries(ctx, keys...)
	if err != nil || slices.ContainsFunc(entries, func(entry tree.Entry) bool { return !entry.IsTombstone() }) {
		return classifyError(err)
	}
	return fmt.Errorf(`%w: version 0.1 stored the key %q, as an ordinary value or as the record of this call; if it stored only records there, run "ledger upgrade --idempotency-prefix" with %q`,
		failure.ErrIdempotencyKeyReused, c.idempotency.LegacyKey[len(keyrange.UserNamespace):], prefix)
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
	if !c.assumed.hasLegacyValues {
		t.RequireFence(head.Fence{Subject: LegacyFence.Subject})
		return nil
	}
	_, isRecord, err := c.loadLegacyRecord(ctx)
	if isRecord {
		t.err = &ConditionError{Key: c.idempotency.LegacyKey + keyrange.RecordMarker}
	}
	return err
}
