package admin

import (
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

// expiryFilter selects the expiries that a copy without history keeps. A listing there assumes that no append
// after a stored one has expired, unless it finds the tombstone. An overwritten append outlives later ones.
type expiryFilter struct {
	// lastValueKey is the key of the last value. Initially it is the start of the keys, which a value may precede.
	lastValueKey string
}

// addVersion takes versions in key order, and reports whether version expires an append that follows a value of its prefix.
func (f *expiryFilter) addVersion(version tree.Entry) (isKept bool) {
	if !version.IsTombstone() {
		f.lastValueKey = version.Key
	}
	if version.Flags&head.FlagExpired == 0 {
		return false
	}
	prefix, _, isAppend := head.ParseAppendKey(version.Key)
	return isAppend && strings.HasPrefix(f.lastValueKey, version.Key[:len(prefix)+1])
}

// checkAppendsHaveExpired reports whether an append in keys, which were those of one partition, may have expired by timestamp.
func checkAppendsHaveExpired(ctx context.Context, partitions *partition.Manager, keys keyrange.Range, timestamp uint64) (bool, error) {
	view, err := partitions.LoadHead(ctx, keys.Start, partitions.RequireFresh())
	if err == nil {
		view, err = partitions.AdvanceClock(ctx, view, keys.Start, timestamp)
	}
	if err != nil {
		return false, err
	}
	return view.MaxExpiredTimestamp != 0 || !view.Keys.ContainsRange(keys) || slices.ContainsFunc(view.Intents, func(intent head.Intent) bool {
		return slices.ContainsFunc(intent.Writes, func(write head.TentativeWrite) bool { return write.Flags&head.FlagExpired != 0 })
	}), nil
}

// encodeExpiredAppend returns a line that earlier releases ignore in a full export. They would import a record as a deletion.
func encodeExpiredAppend(expiry tree.Entry) *exportLine {
	return &exportLine{
		Replaced: encodeFloor(head.HistoryFloor{Keys: keyrange.ForKey(expiry.Key)}),
		Removal:  ledger.RemovalExpired, Timestamp: expiry.Timestamp, TransactionID: hex.EncodeToString(expiry.Transaction[:]),
	}
}

// decodeExpiredAppend returns the record for which a line of encodeExpiredAppend stands.
func decodeExpiredAppend(line *exportLine) (*exportLine, error) {
	if _, _, isAppend := head.ParseAppendKey(string(line.Replaced.Start)); !isAppend {
		return nil, fmt.Errorf("%w: the expired key %.40q is not that of an append", ledger.ErrInvalidArgument, line.Replaced.Start)
	}
	namespace, key := splitKey(string(line.Replaced.Start))
	return &exportLine{Namespace: namespace, KeyBase64: []byte(key), Deleted: true, Removal: line.Removal, Timestamp: line.Timestamp, TransactionID: line.TransactionID}, nil
}
