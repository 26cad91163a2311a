package removal

import (
	"context"
	"encoding/binary"
	"fmt"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// ErasureKey is read by each transaction of a tenant restore, which so cannot commit a value that it has read before the end of its erasure.
const ErasureKey = keyrange.TableNamespace + "e"

var errValueCopied = fmt.Errorf("a restore or another writer may have stored an erased value again during the call: %w", failure.ErrConcurrentWrite)

// FenceRestores must follow the purges of any keys that a tenant restore can write.
func (r Remover) FenceRestores(ctx context.Context) error { return r.writeTombstones(ctx, ErasureKey) }

// FenceRestoresOfPrefix is FenceRestores that leaves a marker for FindFirstFence. It
// must follow the purge of all values under prefix that had ended at purgedTimestamp.
func (r Remover) FenceRestoresOfPrefix(ctx context.Context, prefix string, purgedTimestamp uint64) error {
	return r.writeTombstones(ctx, ErasureKey, getFenceMarkerKey(prefix, purgedTimestamp))
}

// FindFirstFence returns the commit timestamp of the first FenceRestoresOfPrefix with at least purgedTimestamp, or
// head.MaxTimestamp. No restore commits above it a value under prefix that had ended at purgedTimestamp.
func (r Remover) FindFirstFence(ctx context.Context, prefix string, purgedTimestamp uint64) (uint64, error) {
	markers := keyrange.Range{Start: getFenceMarkerKey(prefix, purgedTimestamp), End: getFenceMarkerKey(prefix, head.MaxTimestamp)}
	timestamp := uint64(head.MaxTimestamp)
	_, err := r.HasVersionAfter(ctx, markers, 0, func(marker *tree.Entry) bool {
		timestamp = min(timestamp, marker.Timestamp)
		return false
	})
	return timestamp, err
}

// getFenceMarkerKey has a digest of prefix for the same reason as the erasure log.
func getFenceMarkerKey(prefix string, purgedTimestamp uint64) string {
	digest := ComputeKeyDigest(prefix)
	return ErasureKey + string(binary.BigEndian.AppendUint64(digest[:], purgedTimestamp))
}

func (r Remover) writeTombstones(ctx context.Context, keys ...string) error {
	return r.RunTransaction(ctx, func(run *engine.Run) error {
		for _, key := range keys {
			run.Transaction.AddWrite(head.Write{Operation: head.OperationDelete, Key: key})
		}
		return nil
	})
}

// RequireNoCopy checks the versions of keys above timestamp. It must follow FenceRestores, until which a restore can copy an erased value.
func (r Remover) RequireNoCopy(ctx context.Context, keys keyrange.Range, timestamp uint64, isCopy func(*tree.Entry) bool) error {
	hasCopy, err := r.HasVersionAfter(ctx, keys, timestamp, isCopy)
	if err == nil && hasCopy {
		return errValueCopied
	}
	return err
}

// HasVersionAfter reports whether keys have a version above timestamp for which isSelected is true.
func (r Remover) HasVersionAfter(ctx context.Context, keys keyrange.Range, timestamp uint64, isSelected func(*tree.Entry) bool) (found bool, err error) {
	found, _, err = r.FindVersionAfter(ctx, keys, timestamp, isSelected)
	return found, err
}

// FindVersionAfter is HasVersionAfter that also returns the gaps of read.Reader.ScanVersionsAfter, up to the version found.
func (r Remover) FindVersionAfter(ctx context.Context, keys keyrange.Range, timestamp uint64, isSelected func(*tree.Entry) bool) (found bool, gaps []head.HistoryFloor, err error) {
	currentTimestamp, err := r.GetTimestamp(ctx, keys)
	if err != nil || currentTimestamp <= timestamp {
		return false, nil, err
	}
	_, gaps, err = r.engine.GetReader().ScanVersionsAfter(ctx, keys, timestamp, currentTimestamp, func(version tree.Entry) bool {
		found = version.Timestamp > timestamp && isSelected(&version)
		return !found
	})
	return found, gaps, err
}
