package layout

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// The sample of a head's work is the versions in its buffers. Those are committed, so they include no
// retry, refusal or status lookup, and the head needs no copy of a key that an erasure would have to find.
const (
	maxSampleCount     = 256
	maxLongSampleCount = 4 * maxSampleCount
	maxLongSampleAge   = 2 * time.Second
	maxSampledKeyCount = 8
	// minLargeDemand is that of a request of 96 KiB.
	minLargeDemand = 32
	// A key is contended if a version lasts for less than maxContendedLifetime, which covers one divided transaction.
	maxContendedLifetime = 4 * policy.ReferenceRoundTrip
)

// transaction is the Operation of a committed transaction in one head.
type transaction struct {
	Operation
	id                  tree.TransactionID
	timestamp, revision uint64
}

// sampleTransactions returns the latest transactions whose versions in h are all still in its buffers, newest first. Their rates are 0.
func sampleTransactions(h *head.Head) []*transaction {
	minRevision, flushedTimestamp := h.LiveRoot.GetSummary().MaxRevision, h.HistoryRoot.GetSummary().MaxTimestamp
	byID, minTimestamp := map[tree.TransactionID]*transaction{}, uint64(math.MaxUint64)
	addVersion := func(key string, version *tree.Entry) {
		sampled := byID[version.Transaction]
		if sampled == nil {
			sampled = &transaction{id: version.Transaction, timestamp: version.Timestamp, revision: version.Revision}
			byID[sampled.id] = sampled
		}
		sampled.Keys, sampled.Sizes = append(sampled.Keys, key), append(sampled.Sizes, len(key)+len(version.Value))
		if version.Flags&head.FlagReadModifyWrite != 0 {
			sampled.MayConflict = true
			sampled.IsContended = sampled.IsContended || version.EndTimestamp != 0 && version.EndTimestamp < version.Timestamp+uint64(maxContendedLifetime.Microseconds())
		}
	}
	for index := range h.Live {
		if version := &h.Live[index]; version.Revision > minRevision && version.Timestamp >= flushedTimestamp {
			addVersion(version.Key, version)
			minTimestamp = min(minTimestamp, version.Timestamp)
		}
	}
	for index := range h.History { // A superseded version has no revision.
		if version := &h.History[index]; version.Timestamp >= minTimestamp {
			if key, isVersion := head.ParseHistoryKey(version.Key); isVersion {
				addVersion(key, version)
			}
		}
	}
	for index := range h.Statuses {
		if status := &h.Statuses[index]; storesStatuses(h) && status.State == head.StateCommitted {
			addVersion(status.PrimaryKey, &tree.Entry{Transaction: status.ID, Timestamp: status.Timestamp, Revision: status.BaseRevision + 1})
		}
	}
	transactions := selectNewest(slices.Collect(maps.Values(byID)))
	revision := h.Revision
	for _, sampled := range transactions {
		revision = cmp.Or(sampled.revision, revision) // One whose versions are all superseded is close to the next.
		sampled.revision = revision
		sampled.sampleKeys()
	}
	return transactions
}

// isLarge reports whether a coarse head gives the transaction only the space of a fine one.
func (t *transaction) isLarge() bool { return t.getDemand() >= minLargeDemand }

// selectNewest returns up to maxSampleCount distinct transactions, newest first. A full head takes its large
// transactions together, once per flush, so a sample with any is longer, and covers several flushes.
func selectNewest(transactions []*transaction) []*transaction {
	slices.SortStableFunc(transactions, func(first, second *transaction) int {
		return cmp.Or(cmp.Compare(second.timestamp, first.timestamp), bytes.Compare(first.id[:], second.id[:]))
	})
	transactions = slices.CompactFunc(transactions, func(first, second *transaction) bool { return first.id == second.id })
	count := min(len(transactions), maxSampleCount)
	longCount := count
	for longCount < min(len(transactions), maxLongSampleCount) && transactions[0].timestamp-transactions[longCount].timestamp < uint64(maxLongSampleAge.Microseconds()) {
		longCount++
	}
	if slices.ContainsFunc(transactions[:longCount], (*transaction).isLarge) {
		count = longCount
	}
	return transactions[:count]
}

// sampleKeys sorts the keys, and keeps at most maxSampledKeyCount at even distances, with the first and the last.
// The size of each other key is added to that of the nearest one.
func (t *transaction) sampleKeys() {
	order := make([]int, len(t.Keys))
	for index := range order {
		order[index] = index
	}
	slices.SortFunc(order, func(first, second int) int { return strings.Compare(t.Keys[first], t.Keys[second]) })
	count, lastRank := min(len(order), maxSampledKeyCount), max(len(order)-1, 1)
	keys, sizes := make([]string, count), make([]int, count)
	for position := range keys {
		keys[position] = t.Keys[order[position*lastRank/max(count-1, 1)]]
	}
	for rank, index := range order {
		sizes[(rank*(count-1)+lastRank/2)/lastRank] += t.Sizes[index]
	}
	t.Keys, t.Sizes = keys, sizes
}

// getMeanDemand returns the count that one of transactions adds to the window of h.
func getMeanDemand(h *head.Head, transactions []*transaction) float64 {
	if h.Load.OwnerScore == 0 || len(transactions) == 0 {
		return 1
	}
	demand := 0.0
	for _, sampled := range transactions {
		demand += sampled.getDemand()
	}
	return demand / float64(len(transactions))
}

// listOperations divides rate evenly among transactions.
func listOperations(transactions []*transaction, rate float64) []Operation {
	operations := make([]Operation, len(transactions))
	for index, sampled := range transactions {
		operations[index] = sampled.Operation
		operations[index].Rate = rate / float64(len(transactions))
	}
	return operations
}

// addReadKeys gives operations the share of reads that window has counted. Reads leave
// no version, so each is assumed to be at the start of the prefix that it shares with the writes.
func addReadKeys(operations []Operation, window *head.Window) {
	for index := range min(uint64(len(operations)), uint64(len(operations))*window.ReaderCount/max(window.RequestCount, 1)) {
		key := operations[index].Keys[0]
		operations[index].ReadKey = key[:min(max(window.ReadPrefixSize, 1), uint64(len(key)))]
	}
}

func storesStatuses(h *head.Head) bool {
	return strings.HasPrefix(h.Keys.Start, keyrange.StatusNamespace)
}

// estimateEntryCounts returns the keys that each piece of h holds or, in a dedicated status object, its commit records.
func estimateEntryCounts(h *head.Head, separators []string) []float64 {
	counts := make([]float64, len(separators)+1)
	spreadCount := func(counts []float64, count uint64) {
		for index := range counts {
			counts[index] += float64(count) / float64(len(counts))
		}
	}
	if storesStatuses(h) {
		spreadCount(counts, h.HistoryRoot.GetEntryCount()+uint64(len(h.History)))
	}
	for index := range h.Live {
		if !h.Live[index].IsTombstone() {
			counts[findPieceIndex(separators, h.Live[index].Key)]++
		}
	}
	for _, pointer := range h.LiveRoot {
		end := len(counts)
		if pointer.Keys.End != "" {
			end = findPieceIndex(separators, pointer.Keys.End) + 1
		}
		spreadCount(counts[findPieceIndex(separators, pointer.Keys.Start):end], pointer.EntryCount)
	}
	return counts
}
