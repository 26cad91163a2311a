package removal

import (
	"context"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

// EraseIdempotencyRecord erases the record of key in either format. It keeps an ordinary value at key.LegacyKey.
func (r Remover) EraseIdempotencyRecord(ctx context.Context, key txn.IdempotencyKey) error {
	keys := []string{key.RecordKey}
	if strings.HasPrefix(key.RecordKey, keyrange.TableNamespace) {
		return r.eraseRecordOfParent(ctx, key.RecordKey)
	}
	if key.LegacyKey == "" {
		return r.EraseKeys(ctx, keys...)
	}
	keys = append(keys, read.GetDeletedLegacyKey(key.LegacyKey))
	deletion, err := r.BeginDeletion(ctx, newKeySet(append([]string{key.LegacyKey}, keys...)))
	if err != nil {
		return err
	}
	err = r.runStep(ctx, func(ctx context.Context) error {
		newest, isRecord, err := r.engine.GetReader().FindLegacyRecord(ctx, key.LegacyKey, r.partitions.RequireFresh())
		// After an interrupted erasure, the version is a stub and replaced nodes still hold its value.
		if err == nil && (isRecord || newest.Flags == head.FlagErased) {
			keys = append(keys, key.LegacyKey)
		}
		return err
	})
	if err != nil {
		return err
	}
	return deletion.eraseKeys(ctx, keys)
}

// eraseRecordOfParent erases a record that a tenant restore writes again if it finds that deleted and not yet purged.
func (r Remover) eraseRecordOfParent(ctx context.Context, key string) error {
	deletion, err := r.BeginDeletion(ctx, keyrange.Set{keyrange.ForKey(key)})
	if err == nil {
		err = deletion.eraseKeys(ctx, []string{key})
	}
	if err == nil {
		err = r.FenceRestores(ctx)
	}
	if err != nil {
		return err
	}
	return r.RequireNoCopy(ctx, keyrange.ForKey(key), deletion.GetTimestamp(), read.HasValue)
}
