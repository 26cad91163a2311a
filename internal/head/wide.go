package head

import (
	"github.com/nuvola-fleet/ledger/internal/config"
	"github.com/nuvola-fleet/ledger/internal/keyrange"
	"github.com/nuvola-fleet/ledger/internal/tree"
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
	var keys []string
	transactions := map[tree.TransactionID]bool{}
	for index := range h.Live {
		entry := &h.Live[index]
		age := float64(h.MaxCommitTimestamp-entry.Timestamp) / microsPerSecond
		if entry.Flags&FlagReadModifyWrite != 0 && age*settings.SplitRate < widePieceCount {
			keys, transactions[entry.Transaction] = append(keys, entry.Key), true
		}
	}
	for piece := 1; piece < widePieceCount && len(transactions) >= widePieceCount; piece++ {
		index := piece * len(keys) / widePieceCount
		if separator := keyrange.FindSeparator(keys[index-1], keys[index]); IsValidSeparator(separator) {
			separators = append(separators, separator)
		}
	}
	return separators
}
