package ledger

import (
	"context"
	"fmt"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
)

// EraseKey deletes key and destroys all its values. It cannot be undone. When it returns nil, no stored
// object holds one of them, and no read returns one. The key stays, and its history shows each
// version with RemovalErased. A read of such a version gives ErrHistoryUnavailable. A paused instance may
// still upload a copy that no read returns. Scheduled sweeps and a full admin.CollectGarbage remove that.
//
// It is a job, so it requires WithJobID. It deletes key at the start of that job, and keeps all later values.
//
// No read or commit waits for it. It stops the unfinished imports and restores of key, and ends the feeds that have yet to
// deliver a version of key. It takes at least a few seconds, and can take minutes: it rewrites the history of key, and
// waits for a backup or export that erasures keep overtaking, or for a minute after such a process was killed.
// ErrVersionedBucket means that it is complete, except
// for the old object versions that the store keeps. After any other error, or a crash, repeat it with the same job ID.
func (db *DB) EraseKey(ctx context.Context, key string, options ...JobOption) error {
	return db.eraseKey(ctx, key, jobs.KindEraseKeys, options)
}

// EraseHistory is EraseKey that keeps the value that is current at the start of the job, as after the rotation of a leaked secret.
func (db *DB) EraseHistory(ctx context.Context, key string, options ...JobOption) error {
	return db.eraseKey(ctx, key, jobs.KindEraseKeyHistory, options)
}

func (db *DB) eraseKey(ctx context.Context, key string, kind jobs.Kind, options []JobOption) error {
	internalKey, err := importKey(key)
	if err != nil {
		return err
	}
	return db.runErasure(ctx, keyrange.ForKey(internalKey), kind, options)
}

func (db *DB) runErasure(ctx context.Context, keys keyrange.Range, kind jobs.Kind, options []JobOption) error {
	jobID, err := jobs.GetID(options)
	if err != nil || keys.IsEmpty() {
		return err
	}
	return exportError(removal.RunRemoval(ctx, db.getEngine(), jobs.Request{ID: jobID, Kind: kind, Scope: keyrange.Set{keys}}))
}

// EraseRange is EraseKey for all of keys and the idempotency records among them. It destroys the keys too,
// so their histories start with RemovalGap, and every read of the range at an earlier timestamp gives
// ErrHistoryUnavailable. The deletion is atomic up to 64 partitions: see ErrConcurrentWrite for more. It reads the head of every partition of the database.
// The bounds of keys stay. So does a hash of the start key of a partition that version 0.4 or a bulk load of version 0.5 created.
func (db *DB) EraseRange(ctx context.Context, keys KeyRange, options ...JobOption) error {
	internalKeys, err := keys.importRange()
	if err != nil {
		return err
	}
	return db.runErasure(ctx, internalKeys, jobs.KindEraseRange, options)
}

// EraseIdempotencyRecord is EraseKey for the record, with its result, of the transaction that had options.
// A later call with that idempotency key commits again.
func (db *DB) EraseIdempotencyRecord(ctx context.Context, options ...TransactionOption) error {
	var jobID string
	takeJobID := func(combined *transactionOptions) { jobID, combined.JobID = combined.JobID, "" }
	key, err := getIdempotencyKey(append(slices.Clip(options), takeJobID))
	if err == nil && key.RecordKey == "" {
		err = fmt.Errorf("%w: options have no WithIdempotencyKey", ErrInvalidArgument)
	}
	if err != nil {
		return err
	}
	return exportError(removal.EraseIdempotencyRecord(ctx, db.getEngine(), jobID, key))
}
