package admin

import (
	"context"
	"strings"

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

// checkAppendsHaveExpired reports whether an append in keys, which were those of one partition, may have expired.
func checkAppendsHaveExpired(ctx context.Context, partitions *partition.Manager, keys keyrange.Range) (bool, error) {
	view, err := partitions.LoadHead(ctx, keys.Start, partitions.RequireFresh())
	return err == nil && (view.MaxExpiredTimestamp != 0 || !view.Keys.ContainsRange(keys)), err
}
