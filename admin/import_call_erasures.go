package admin

import (
	"context"
	"crypto/sha256"
	"maps"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

// The expiry of an idempotency record concerns only its own database, and so does the record of another call with the same key.
// An import therefore passes on only erasures, and only to a copy: an import has put the erased value, whereas a call inserts its record.

// erasedCalls has the erased values of each idempotency record.
type erasedCalls map[string][]erasedResult

type erasedResult struct {
	digest      head.Digest
	transaction tree.TransactionID
}

// isCopy reports whether an import has written record, or a load has stored it, from one of calls.
func (calls erasedCalls) isCopy(record *tree.Entry) bool {
	return read.HasValue(record) && slices.ContainsFunc(calls[record.Key], func(erased erasedResult) bool {
		return erased.digest == sha256.Sum256([]byte(record.Value)) && (record.Flags&tree.FlagUpdated != 0 || record.Transaction == erased.transaction)
	})
}

// findErasedCalls returns the idempotency records that one export of c has, and that a later one reports as erased.
func (c *exportChain) findErasedCalls() (erasedCalls, error) {
	var floors head.HistoryFloors
	sections := []section{c.base}
	for _, next := range c.increments {
		sections = append(sections, next.section)
		floors = floors.AddFloors(slices.DeleteFunc(slices.Clone(next.bounds.floors), func(floor head.HistoryFloor) bool { return floor.Removal != head.RemovalErased })...)
	}
	joined, trimmed := c.listReplacedFloors()
	if len(c.erasedKeys)+len(floors)+len(joined) == 0 {
		return nil, nil
	}
	if len(joined) == 0 {
		sections = sections[:len(c.increments)]
	}
	// A joined floor also covers intact records, but its increment repeats those. absent has the records that no later export lists.
	calls, absent := erasedCalls{}, erasedCalls{}
	for index, input := range sections {
		_, err := input.readRecords(c.wallTime, index > 0, func(record tree.Entry) error {
			if !txn.IsRecordKey(record.Key) {
				return nil
			}
			if delete(absent, record.Key); record.IsTombstone() || index == len(c.increments) {
				return nil
			}
			key, result := strings.Clone(record.Key), erasedResult{sha256.Sum256([]byte(record.Value)), record.Transaction}
			if record.Timestamp < max(c.erasedKeys[removal.ComputeKeyDigest(key)], floors.GetErasureTimestamp(key)) {
				calls[key] = append(calls[key], result)
			} else if record.Timestamp < joined[index].GetErasureTimestamp(key) && trimmed[index].GetRemovalTimestamp(key, head.RemovalNone) < record.Timestamp {
				absent[key] = []erasedResult{result}
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	for key, results := range absent {
		calls[key] = append(calls[key], results...)
	}
	return calls, nil
}

// listReplacedFloors returns the floors under which the increments from each index on replace all keys: the joined ones of erasures, and
// those of retention policies. joined has only the indexes with such a floor.
func (c *exportChain) listReplacedFloors() (joined, trimmed map[int]head.HistoryFloors) {
	joined, trimmed = map[int]head.HistoryFloors{}, map[int]head.HistoryFloors{}
	for index, next := range slices.Backward(c.increments) {
		selectFloors := func(removal head.Removal) head.HistoryFloors {
			return slices.DeleteFunc(slices.Clone(next.bounds.replaced), func(floor head.HistoryFloor) bool { return floor.Removal != removal })
		}
		if floors := joined[index+1].AddFloors(selectFloors(head.RemovalJoined)...); len(floors) > 0 {
			joined[index] = floors
		}
		trimmed[index] = trimmed[index+1].AddFloors(selectFloors(head.RemovalTrimmed)...)
	}
	return joined, trimmed
}

// eraseCalls erases those of calls that the database had at the start of job. It may be repeated.
func (calls erasedCalls) eraseCalls(ctx context.Context, job *jobs.Job) error {
	const maxBatchCount = 256
	keys := slices.Sorted(maps.Keys(calls))
	if len(keys) == 0 {
		return nil
	}
	for batchKeys := range slices.Chunk(keys, maxBatchCount) {
		_, err := job.RunBatch(ctx, func(batch *jobs.Batch) error {
			stored, err := batch.Transaction.GetEntries(batch.Context, batchKeys...)
			for _, record := range stored {
				if record.Timestamp <= job.Cutoff && calls.isCopy(&record) {
					batch.Transaction.AddWrite(head.Write{Operation: head.OperationDelete, Key: record.Key})
				}
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	remover, ranges := removal.NewRemover(job.Engine), keyrange.NewKeySet(keys...)
	endTimestamp, err := remover.GetTimestamp(ctx, ranges.GetSpan())
	if err != nil {
		return err
	}
	if err := remover.EraseVersions(ctx, []head.Purge{{Ranges: ranges, MaxTimestamp: job.Cutoff, MaxEndTimestamp: endTimestamp}}); err != nil {
		return err
	}
	return remover.FinishImplicitErasure(ctx)
}
