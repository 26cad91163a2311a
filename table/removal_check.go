package table

import (
	"context"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
)

const maxDigestCount = 1 << 18

var (
	errValueCopied   = fmt.Errorf("a restore or another writer has stored an erased value again; repeat the call to erase it: %w", ledger.ErrConcurrentWrite)
	errRecordsRemain = fmt.Errorf("the parent has records that were written during the call; repeat it to delete them: %w", ledger.ErrConcurrentWrite)
)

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

// requireNoCopy checks the versions of r.keys above timestamp. It must follow finishErasure, until which a restore can copy an erased value.
func (r *recordRange) requireNoCopy(ctx context.Context, timestamp uint64, isCopy func(*tree.Entry) bool) error {
	hasCopy, err := r.hasVersionAfter(ctx, r.keys, timestamp, isCopy)
	if err == nil && hasCopy {
		return errValueCopied
	}
	return err
}

// requireNoSupersededValue returns errRecordsRemain if keys have a value from between startTimestamp and the
// revocation of the claim. The superseded import or restore may have written it, and does not undo it.
func (r *recordRange) requireNoSupersededValue(ctx context.Context, keys keyrange.Set, startTimestamp uint64) error {
	ctx, reader, endTimestamp := read.WithoutValues(ctx), r.engine.GetReader(), r.revocationTimestamp.Load()
	if endTimestamp <= startTimestamp+1 {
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
