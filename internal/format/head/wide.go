package head

import (
	"cmp"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// widePieceCount is the count of pieces of a split for wide attempts, and the
// count of recent transactions that it needs.
const widePieceCount = 8

// planWideSplit returns separators between the keys that recent transactions read
// and rewrote, if a wide attempt has locks in h and writers have raced for it.
//
// Such an attempt holds all its keys until its slowest prewrite ends, so it gains
// from fewer races per head. It spans many partitions anyway, so its keys may be separated.
func (h *Head) planWideSplit(settings *config.Config) (separators []string) {
	if h.Load.ConflictScore == 0 || !h.HasWideLocks() || h.LiveRoot.GetEntryCount()+uint64(len(h.Live)) < settings.SplitEntryCount {
		return nil
	}
	var rewritten []*tree.Entry
	transactions := map[tree.TransactionID]bool{}
	for index := range h.Live {
		entry := &h.Live[index]
		age := float64(h.MaxCommitTimestamp-entry.Timestamp) / microsPerSecond
		if entry.Flags&FlagReadModifyWrite != 0 && age*settings.SplitRate < widePieceCount {
			rewritten, transactions[entry.Transaction] = append(rewritten, entry), true
		}
	}
	if len(transactions) < widePieceCount || areWrittenInKeyOrder(rewritten) {
		return nil
	}
	for piece := 1; piece < widePieceCount; piece++ {
		index := piece * len(rewritten) / widePieceCount
		if separator, isAllowed := FindStartKey(rewritten[index-1].Key, rewritten[index].Key); isAllowed {
			separators = append(separators, separator)
		}
	}
	return separators
}

// areWrittenInKeyOrder reports whether one half of the sorted entries is mostly older than the
// other. The load then moves through the key space, and would leave one head per transaction behind.
func areWrittenInKeyOrder(entries []*tree.Entry) bool {
	lower, upper := entries[:len(entries)/2], entries[len(entries)/2:]
	balance := 0
	for index, first := range lower {
		// Comparing all pairs would take quadratic time in a head with many rewritten keys.
		for offset := range min(len(upper), widePieceCount) {
			balance += cmp.Compare(first.Timestamp, upper[(index+offset)%len(upper)].Timestamp)
		}
	}
	return 4*max(balance, -balance) > 3*len(lower)*min(len(upper), widePieceCount)
}
