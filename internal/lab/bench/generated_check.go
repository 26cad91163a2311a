package bench

import (
	"context"
	"fmt"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/dataset"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

func (w *generatedWorkload) verifyIndexes(ctx context.Context, db *ledger.DB) (merged table.VerifyReport, _ error) {
	for _, t := range w.schema.declared {
		result, err := t.records.VerifyIndexes(ctx, db)
		if err != nil {
			return merged, err
		}
		merged.Faults = append(merged.Faults, result.Faults...)
	}
	return merged, nil
}

// keyWriters maps the commit timestamps of the transactions that wrote one key to
// their IDs. Deletions and adds store no ID, so only the timestamp identifies them.
type keyWriters map[ledger.Timestamp]dataset.ID

// inspectGroup finds the writes of the application, whose group follows those of the orgs.
func (w *generatedWorkload) inspectGroup(ctx context.Context, d *driver, group int, attempts []*attempt, found *findings) error {
	if group < d.data.OrgCount {
		return w.fleetWorkload.inspectGroup(ctx, d, group, attempts, found)
	}
	for tableIndex, t := range w.schema.declared {
		for record, err := range t.records.ScanRecords(ctx, d.db, table.Query{Start: tuple.Tuple{uint64(firstInsertedKey)}}) {
			if err != nil {
				return err
			}
			if id, _, err := t.parseValue(record); found.addError(err) {
				found.addPart(id, writtenKey{tableIndex, false, record.Key}.String(), uint64(record.Timestamp))
			}
		}
	}
	for written, writers := range w.listWriters(attempts) {
		t := w.schema.declared[written.tableIndex]
		findVersions := t.findRecordVersions
		if written.isCounter {
			findVersions = t.findCounterVersions
		}
		if err := findVersions(ctx, d.db, written, writers, found); err != nil {
			return err
		}
	}
	return nil
}

func (k writtenKey) String() string {
	if k.isCounter {
		return fmt.Sprintf("c%d/%d", k.tableIndex, k.key)
	}
	return fmt.Sprintf("t%d/%d", k.tableIndex, k.key)
}

// listWriters returns the initial records and the counters that attempts tried to write.
func (w *generatedWorkload) listWriters(attempts []*attempt) map[writtenKey]keyWriters {
	writers := map[writtenKey]keyWriters{}
	for _, a := range attempts {
		o := w.operations[a.ID]
		for index, step := range w.schema.kinds[o.KindIndex].steps {
			if step.action == actionRange || step.action == actionInsert {
				continue
			}
			for _, key := range o.Keys[index] {
				written := writtenKey{step.tableIndex, step.action == actionAdd, key}
				if writers[written] == nil {
					writers[written] = keyWriters{}
				}
				writers[written][ledger.Timestamp(a.Timestamp)] = a.ID
			}
		}
	}
	return writers
}

// findRecordVersions adds the versions after the initial one. Each must follow the
// version that its writer read. One without a writer gets the zero ID, which no client has.
func (t *generatedTable) findRecordVersions(ctx context.Context, db *ledger.DB, written writtenKey, writers keyWriters, found *findings) error {
	// current is the timestamp that a read returns after the versions so far.
	var current ledger.Timestamp
	name, isInitial := written.String(), true
	for version, err := range t.records.ScanHistory(ctx, db, written.key, ledger.HistoryQuery{}) {
		if err != nil {
			return err
		}
		previous, writer := current, writers[version.Timestamp]
		if !isInitial {
			found.addPart(writer, name, uint64(version.Timestamp))
		}
		if current, isInitial = 0, false; !version.Exists {
			if previous == 0 {
				found.addViolation("%s: transaction %s deleted an absent record", name, writer)
			}
			continue
		}
		current = version.Timestamp
		if id, readTimestamp, err := t.parseValue(version); found.addError(err) && (id != writer || readTimestamp != previous) {
			found.addViolation("%s: the version at %d is from %s, which read the one at %d; expected %s and %d", name, current, id, readTimestamp, writer, previous)
		}
	}
	return nil
}

func (t *generatedTable) findCounterVersions(ctx context.Context, db *ledger.DB, written writtenKey, writers keyWriters, found *findings) error {
	name, previous := written.String(), int64(0)
	for version, err := range t.counters.ScanHistory(ctx, db, written.key, ledger.HistoryQuery{}) {
		if err != nil {
			return err
		}
		if version.Value != previous+1 {
			found.addViolation("%s: the sum %d follows %d", name, version.Value, previous)
		}
		found.addPart(writers[version.Timestamp], name, uint64(version.Timestamp))
		previous = version.Value
	}
	return nil
}
