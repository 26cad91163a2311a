package ledger

import (
	"context"
	"fmt"

	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/engine/removal"
)

// EraseKey deletes key and destroys all its values. It cannot be undone. When it returns nil, no stored
// object holds one of them, and no read returns one. The key stays, and its history shows each
// version with RemovalErased. A read of such a version gives ErrHistoryUnavailable. A paused instance may
// still upload a copy that no read returns. Scheduled sweeps and a full admin.CollectGarbage remove that.
//
// It deletes key once. If another call deletes key first, such as its repetition, the values that follow that deletion stay.
// It returns ErrConcurrentWrite if it cannot tell whether a value is one of those.
//
// It blocks no other call. It takes at least a few seconds, and can take minutes: it rewrites the history of key, and
// waits for a backup or export that erasures keep overtaking, or for a minute after such a process was killed.
// ErrVersionedBucket means that it is complete, except
// for the old object versions that the store keeps. After any other error, or a crash, call it again on any instance.
func (db *DB) EraseKey(ctx context.Context, key string) error {
	return db.eraseKey(ctx, key, removal.Remover.EraseKeys)
}

// EraseHistory is EraseKey that keeps the current value, as after the rotation of a leaked secret.
func (db *DB) EraseHistory(ctx context.Context, key string) error {
	return db.eraseKey(ctx, key, removal.Remover.EraseHistories)
}

func (db *DB) eraseKey(ctx context.Context, key string, erase func(removal.Remover, context.Context, ...string) error) error {
	internalKey, err := importKey(key)
	if err != nil {
		return err
	}
	return db.runErasure(ctx, func(ctx context.Context) error {
		return erase(removal.NewRemover(db.getEngine()), ctx, internalKey)
	})
}

func (db *DB) runErasure(ctx context.Context, erase func(context.Context) error) error {
	return exportError(db.getEngine().RunUnboundedOperation(ctx, engine.OperationErase, erase))
}

// EraseRange is EraseKey for all of keys and the idempotency records among them. It destroys the keys too,
// so their histories start with RemovalGap, and every read of the range at an earlier timestamp gives
// ErrHistoryUnavailable. The deletion is atomic up to 64 partitions. It reads the head of every partition of the database.
// The bounds of keys stay, and so does the prefix of a key at which a partition was split, because that names an object.
func (db *DB) EraseRange(ctx context.Context, keys KeyRange) error {
	internalKeys, err := keys.importRange()
	if err != nil {
		return err
	}
	return db.runErasure(ctx, func(ctx context.Context) error {
		return removal.NewRemover(db.getEngine()).EraseRange(ctx, internalKeys)
	})
}

// EraseIdempotencyRecord is EraseKey for the record, with its result, of the transaction that had options.
// A later call with that idempotency key commits again.
func (db *DB) EraseIdempotencyRecord(ctx context.Context, options ...TransactionOption) error {
	key, err := getIdempotencyKey(options)
	if err == nil && key.RecordKey == "" {
		err = fmt.Errorf("%w: options have no WithIdempotencyKey", ErrInvalidArgument)
	}
	if err != nil {
		return err
	}
	return db.runErasure(ctx, func(ctx context.Context) error {
		return removal.NewRemover(db.getEngine()).EraseIdempotencyRecord(ctx, key)
	})
}
