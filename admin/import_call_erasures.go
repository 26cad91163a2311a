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
// An import therefore passes on only erasures, and only to a record that has the erased value.

// erasedCalls has the digests of the erased values of each idempotency record.
type erasedCalls map[string][]head.Digest

// findErasedCalls returns the idempotency records that one export of c has, and that a later one reports as erased.
func (c *exportChain) findErasedCalls() (erasedCalls, error) {
	var floors head.HistoryFloors
	sections := []section{c.base}
	for _, next := range c.increments {
		sections = append(sections, next.section)
		floors = floors.AddFloors(slices.DeleteFunc(slices.Clone(next.bounds.floors), func(floor head.HistoryFloor) bool { return floor.Removal != head.RemovalErased })...)
	}
	if len(c.erasedKeys)+len(floors) == 0 {
		return nil, nil
	}
	calls := erasedCalls{}
	for index, input := range sections[:len(c.increments)] {
		_, err := input.readRecords(c.wallTime, index > 0, func(record tree.Entry) error {
			if !record.IsTombstone() && txn.IsRecordKey(record.Key) &&
				record.Timestamp < max(c.erasedKeys[removal.ComputeKeyDigest(record.Key)], floors.GetErasureTimestamp(record.Key)) {
				calls[strings.Clone(record.Key)] = append(calls[record.Key], sha256.Sum256([]byte(record.Value)))
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return calls, nil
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
				if read.HasValue(&record) && record.Timestamp <= job.Cutoff && slices.Contains(calls[record.Key], sha256.Sum256([]byte(record.Value))) {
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
	return remover.EraseVersions(ctx, []head.Purge{{Ranges: ranges, MaxTimestamp: job.Cutoff, MaxEndTimestamp: endTimestamp}})
}
