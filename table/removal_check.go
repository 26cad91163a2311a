package table

import (
	"context"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/tuple"
)

const maxDigestCount = 1 << 18

var errRecordsRemain = fmt.Errorf("the parent has records that were written during the call; repeat it to delete them: %w", ledger.ErrConcurrentWrite)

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

// requireNoErasedValue is RequireNoCopy for the values of eraseVersions. A restore may have read a value before an
// interrupted erasure purged it. Any value therefore counts as a copy in a parent that has had a claim, unless this call revokes that.
func (r *recordRange) requireNoErasedValue(ctx context.Context) error {
	isCopy := r.erasedValues.containsValue
	if claimKey, isGrouped := findClaimKey(r.keys.Start); isGrouped && r.parent == nil && r.hasPurgedValues {
		wasClaimed, err := r.HasVersionAfter(ctx, keyrange.ForKey(claimKey), 0, func(*tree.Entry) bool { return true })
		if err != nil {
			return err
		}
		if wasClaimed {
			isCopy = read.HasValue
		}
	}
	return r.RequireNoCopy(ctx, r.keys, r.deletion.GetTimestamp(), isCopy)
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
		return r.erasedValues.containsValue(version) && !hasSameValue(version, &retained[0])
	})
}

// findClaimKey returns the claim key of the parent of an internal key.
func findClaimKey(key string) (claimKey string, isGrouped bool) {
	header, groupPrefix, isGrouped := cutGroup(key)
	parent, _, _ := tuple.CutElements(key[len(groupPrefix):], header.ParentLength)
	return groupPrefix + parent + claimTag, isGrouped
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
