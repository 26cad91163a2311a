package removal

import (
	"context"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// ErasureKey is read by each transaction of a tenant restore, which so cannot commit a value that it has read before the end of its erasure.
const ErasureKey = keyrange.TableNamespace + "e"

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
