package table

import (
	"context"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/tuple"
)

const maxDigestCount = 1 << 18

var errRecordsRemain = fmt.Errorf("the parent or stream has records that were written during the call; repeat it to delete them: %w", ledger.ErrConcurrentWrite)

// valueDigests is a set of keys with their values. At maxDigestCount elements it contains every value.
type valueDigests map[uint64]bool

func getValueDigest(version *tree.Entry) uint64 {
	return xxhash.Sum64String(version.Key + version.Value)
}

func (d valueDigests) addValue(version *tree.Entry) {
	if len(d) < maxDigestCount {
		d[getValueDigest(version)] = true
	}
}

func (d valueDigests) containsValue(version *tree.Entry) bool {
	return read.HasValue(version) && (len(d) >= maxDigestCount || d[getValueDigest(version)])
}

// requireNoErasedValue is RequireNoCopy for the values of eraseVersions.
func (r *recordRange) requireNoErasedValue(ctx context.Context) error {
	return r.RequireNoCopy(ctx, r.keys, r.deletion.GetTimestamp(), r.mayBeCopy)
}

// mayBeCopy reports whether version may have a value that eraseVersions, or another erasure before it, has purged.
func (r *recordRange) mayBeCopy(version *tree.Entry) bool {
	return r.erasedValues.containsValue(version) || read.HasValue(version) && version.Timestamp <= r.maxUnknownCopyTimestamp
}

// fenceErasedKeys is FenceRestores for r.keys. Other erasures have purged values that had ended at purgedTimestamp, unless that is 0.
func (r *recordRange) fenceErasedKeys(ctx context.Context, purgedTimestamp uint64) (err error) {
	if _, _, isGrouped := cutGroup(r.keys.Start); !isGrouped {
		return r.FenceRestores(ctx)
	}
	timestamp := r.deletion.GetTimestamp()
	if err = r.FenceRestoresOfPrefix(ctx, r.keys.Start, timestamp); err == nil && purgedTimestamp != 0 {
		r.maxUnknownCopyTimestamp, err = r.FindFirstFence(ctx, r.keys.Start, min(purgedTimestamp, timestamp))
	}
	return err
}

// requireNoEarlierValue is RequireNoCopy for an erasure that retains the value of key. No restore writes a key outside groups.
func (r *recordRange) requireNoEarlierValue(ctx context.Context, key string) error {
	if _, _, isGrouped := cutGroup(key); !isGrouped {
		return nil
	}
	timestamp := r.deletion.GetTimestamp()
	retained, err := r.engine.GetReader().NewSnapshotSession(read.NewSnapshot(timestamp), nil).GetEntries(ctx, key)
	if errors.Is(err, ledger.ErrHistoryUnavailable) {
		retained = []tree.Entry{{Flags: tree.FlagTombstone}} // A later removal has taken that version too.
	} else if err != nil {
		return err
	}
	return r.RequireNoCopy(ctx, keyrange.ForKey(key), timestamp, func(version *tree.Entry) bool {
		return r.mayBeCopy(version) && !hasSameValue(version, &retained[0])
	})
}

// findParentPrefix returns parentScope.prefix for the parent of an internal key.
func findParentPrefix(key string) (prefix string, isGrouped bool) {
	header, groupPrefix, isGrouped := cutGroup(key)
	parent, _, _ := tuple.CutElements(key[len(groupPrefix):], header.ParentLength)
	return groupPrefix + parent, isGrouped
}

// requireNoValue keeps run from committing while deletedKeys have a value again. An import
// or restore of an earlier release may have written it, and relies on the keys that remain.
func requireNoValue(run *engine.Run, deletedKeys keyrange.Set) error {
	for _, keys := range deletedKeys {
		values, err := run.Transaction.GetRange(run.Context, read.Scan{Keys: keys, Limit: 1, OmitsValues: true})
		if err != nil {
			return err
		}
		if len(values) > 0 {
			return errRecordsRemain
		}
	}
	return nil
}

// requireNoSupersededValue returns errRecordsRemain if keys have a value from between startTimestamp and the last commit of
// the removal. A superseded import or restore may have written it and does not undo it, or one of an earlier release, which takes no claim.
func (r *recordRange) requireNoSupersededValue(ctx context.Context, keys keyrange.Set, startTimestamp uint64) error {
	ctx, reader, endTimestamp := read.WithoutValues(ctx), r.engine.GetReader(), max(r.revocationTimestamp.Load(), r.deletion.GetTimestamp())
	if r.parent == nil || endTimestamp <= startTimestamp+1 {
		return nil
	}
	for _, part := range keys {
		var wasWritten, isCurrent bool
		_, _, err := reader.ScanVersionsAfter(ctx, part, startTimestamp, endTimestamp-1, func(version tree.Entry) bool {
			wasWritten = !version.IsTombstone()
			return !wasWritten
		})
		if err == nil && wasWritten {
			err = reader.ScanEntries(ctx, read.Scan{Keys: part}, read.Options{}, func(value tree.Entry) bool {
				isCurrent = value.Timestamp < endTimestamp
				return !isCurrent
			})
		}
		if err != nil {
			return err
		}
		if isCurrent {
			return errRecordsRemain
		}
	}
	return nil
}
