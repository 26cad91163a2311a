package removal

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"strconv"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// A stub keeps the timestamp of its version and raises no floor, so a reader of changes cannot find it.
// The erasure log has a version for each key that has received stubs. It holds a digest
// instead of the key, because a later erasure of a range must leave none of its keys.

// KeyDigest identifies a key in the erasure log.
type KeyDigest [12]byte

// ComputeKeyDigest returns the KeyDigest of an internal key.
func ComputeKeyDigest(key string) KeyDigest {
	digest := sha256.Sum256([]byte(key))
	return KeyDigest(digest[:])
}

// ErasedKey says that the values of a key that had ended at Timestamp are erased.
type ErasedKey struct {
	Digest    KeyDigest
	Timestamp uint64
}

// logErasedKeys follows the completion of purges. An export that has read one of
// their values has read the log before, so the next increment has these versions.
func (r Remover) logErasedKeys(ctx context.Context, purges []head.Purge) error {
	for _, purge := range purges {
		if purge.Removal != head.RemovalNone || purge.IsScrub() || r.partitions.Directory.Standby != nil { // A standby copies the log.
			continue
		}
		for batch := range slices.Chunk(purge.Ranges, maxExpiredCount) {
			err := r.RunTransaction(ctx, func(run *engine.Run) error {
				for _, key := range batch {
					digest := ComputeKeyDigest(key.Start)
					run.Transaction.AddWrite(head.Write{Operation: head.OperationPut, Key: keyrange.ErasureNamespace + string(digest[:]), Value: strconv.FormatUint(purge.MaxEndTimestamp, 10)})
				}
				return nil
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// ListErasedKeys returns the entries that the erasure log has received in (after, timestamp].
func (r Remover) ListErasedKeys(ctx context.Context, after, timestamp uint64) (erased []ErasedKey, err error) {
	var parseErr error
	_, _, err = r.engine.GetReader().ScanVersionsAfter(ctx, keyrange.ForPrefix(keyrange.ErasureNamespace), after, timestamp, func(version tree.Entry) bool {
		var next ErasedKey
		copy(next.Digest[:], version.Key[len(keyrange.ErasureNamespace):])
		next.Timestamp, parseErr = strconv.ParseUint(version.Value, 10, 64)
		erased = append(erased, next)
		return parseErr == nil
	})
	if parseErr != nil {
		return nil, errors.Join(failure.ErrCorrupt, parseErr)
	}
	return erased, err
}
