package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/jobs/recordremoval"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

// keyCheck has what decides whether an import writes the records of one batch.
type keyCheck struct {
	overwrites bool
	// states has that of each record. holders is the result of jobs.ReadHolders.
	states  []jobs.KeyState
	holders map[string][]string
	// predecessors has the holders whose keys the import has taken over.
	predecessors []string
	// pendingKeys is the result of jobs.Batch.ReadPendingKeys.
	pendingKeys keyrange.Set
}

// selectWrites returns the records to write. keptCount counts those that it omits in favor of a later commit.
// It also omits a record whose value another writer has stored, so that the value stays that writer's, unless
// another job could still revert or replace that value.
func (c keyCheck) selectWrites(records []tree.Entry) (writes []tree.Entry, keptCount int64, _ error) {
	for index, record := range records {
		state, holders := &c.states[index], c.holders[record.Key]
		namespace, key := splitKey(record.Key)
		conflict := &ledger.ConditionError{Key: key, Err: ledger.ErrKeyExists}
		if position := slices.IndexFunc(holders, func(id string) bool { return !slices.Contains(c.predecessors, id) }); position >= 0 {
			return nil, 0, fmt.Errorf("the unfinished job %q has written a key of the import in namespace %s; complete or cancel that job first: %w", holders[position], namespace, conflict)
		}
		stored, hasValue := &state.Stored, !state.Stored.IsTombstone()
		isEqual, isOwn := recordremoval.HasSameValue(&record, stored), state.HasOwnVersion && !state.HasLaterCommit
		switch {
		case isOwn:
		case hasValue && txn.IsRecordKey(record.Key) && (txn.IsFailureValue(record.Value) || txn.OutranksRecord(&record, stored)): // omitOutrankedFailures decides about a final refusal.
		case hasValue && !isEqual && !c.overwrites:
			return nil, 0, fmt.Errorf("the import would change a value in namespace %s: %w", namespace, conflict)
		case isEqual && (!state.IsWritable() || hasValue && !c.overwrites && len(holders) == 0 && !c.pendingKeys.ContainsKey(record.Key)):
			continue
		case state.HasLaterCommit:
			keptCount++
			continue
		case state.MayBeTrimmed:
			return nil, 0, fmt.Errorf("%w: versions of key %q in namespace %s since the start of the job may be missing; cancel the job, or start a new one", ledger.ErrHistoryUnavailable, key, namespace)
		}
		writes = append(writes, record)
	}
	return writes, keptCount, nil
}

// omitOutrankedFailures returns records without the final refusals whose keys have another outcome in source.
func omitOutrankedFailures(ctx context.Context, source engine.Source, records []tree.Entry) ([]tree.Entry, error) {
	var keys []string
	indexes := map[string]int{}
	for _, record := range records {
		if txn.IsRecordKey(record.Key) && txn.IsFailureValue(record.Value) {
			indexes[record.Key], keys = len(keys), append(keys, record.Key)
		}
	}
	if len(keys) == 0 {
		return records, nil
	}
	stored, err := source.GetEntries(ctx, keys...)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Clone(records), func(record tree.Entry) bool {
		index, isFailure := indexes[record.Key]
		return isFailure && !txn.OutranksRecord(&record, &stored[index])
	}), nil
}
