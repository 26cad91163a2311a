package bench

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/dataset"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

// A generated value starts with the ID of its write and the timestamp of the version
// that this write read, in hexadecimal. These and the key determine the other bytes.
const valueIDSize, valueHeaderSize = 32, 48

type generatedRecord = table.Record[uint64, []byte]

// generatedSchema is an application with the declarations of its tables.
type generatedSchema struct {
	*application
	declared []*generatedTable
}

type generatedTable struct {
	tableShape
	data     *dataset.Dataset
	records  *table.Table[uint64, []byte]
	counters *table.Counter[uint64]
	// rangeReaders is indexed by stepShape.indexNumber.
	rangeReaders []func(ledger.Reader, table.Query) ([]generatedRecord, error)
	hasDeletes   bool
}

func declareSchema(data *dataset.Dataset) *generatedSchema {
	schema := &generatedSchema{application: drawApplication(data.Seed)}
	for tableIndex, shape := range schema.tables {
		t := &generatedTable{
			tableShape: shape, data: data, hasDeletes: schema.hasDeletes(tableIndex),
			records:  table.NewTableWithCodec[uint64](fmt.Sprint("t", tableIndex), table.BytesCodec[[]byte]{}),
			counters: table.NewCounter[uint64](fmt.Sprint("c", tableIndex)),
		}
		t.rangeReaders = append(t.rangeReaders, t.records.GetRange)
		for position, index := range shape.indexes {
			name := fmt.Sprint("i", position+1)
			getValue := func(key uint64, value []byte) uint64 { return t.getSortValue(position+1, key, value) }
			if index.cardinality == 0 {
				t.rangeReaders = append(t.rangeReaders, table.NewUniqueIndex(t.records, name, getValue).GetRange)
			} else {
				t.rangeReaders = append(t.rangeReaders, table.NewIndex(t.records, name, getValue).GetRange)
			}
		}
		schema.declared = append(schema.declared, t)
	}
	return schema
}

// getSortValue returns a record's value in an index, or its key if indexNumber is 0.
func (t *generatedTable) getSortValue(indexNumber int, key uint64, value []byte) uint64 {
	if indexNumber == 0 {
		return key
	}
	index, version := t.indexes[indexNumber-1], uint64(0)
	if !index.isStable {
		version = xxhash.Sum64(value[:min(len(value), valueIDSize)])
	}
	hash := dataset.HashNumbers(uint64(indexNumber), key, version)
	if index.cardinality > 0 {
		hash %= uint64(index.cardinality)
	}
	return hash
}

func (t *generatedTable) encodeValue(key uint64, id dataset.ID, readTimestamp ledger.Timestamp) []byte {
	header := fmt.Appendf(nil, "%s%016x", id, uint64(readTimestamp))
	return append(header, t.data.GenerateValue(t.records.GetName()+string(header)+strconv.FormatUint(key, 16), t.valueSize-valueHeaderSize)...)
}

// parseValue reverses encodeValue, and checks every byte.
func (t *generatedTable) parseValue(record generatedRecord) (id dataset.ID, readTimestamp ledger.Timestamp, _ error) {
	if len(record.Value) == t.valueSize {
		// A malformed header fails the comparison.
		id, _ = dataset.ParseID(record.Value[:valueIDSize])
		timestamp, _ := strconv.ParseUint(string(record.Value[valueIDSize:valueHeaderSize]), 16, 64)
		if readTimestamp = ledger.Timestamp(timestamp); bytes.Equal(record.Value, t.encodeValue(record.Key, id, readTimestamp)) {
			return id, readTimestamp, nil
		}
	}
	return id, 0, newWrongAnswerError("record %d of %s has the wrong value %.60q", record.Key, t.records.GetName(), record.Value)
}

// generatedOperation is one transaction of a kind.
type generatedOperation struct {
	ID        dataset.ID
	KindIndex int
	// Keys has the keys of each step. For actionRange that is the lowest sort value.
	Keys [][]uint64
}

func (o generatedOperation) executeOperation(ctx context.Context, s *server, response *Response) error {
	schema, db := s.getGeneratedSchema(), s.db
	if schema.lifetime > 0 {
		handle, err := s.shortLived.acquireHandle(ctx, s, schema.lifetime, schema.skipsClose)
		if err != nil {
			return err
		}
		defer handle.users.Done()
		db = handle.db
	}
	kind := schema.kinds[o.KindIndex]
	readRanges := func(reader ledger.Reader) error {
		for index, step := range kind.steps {
			if step.action != actionRange {
				continue
			}
			if err := schema.declared[step.tableIndex].checkRange(reader, step, o.Keys[index][0]); err != nil {
				return err
			}
		}
		return nil
	}
	if kind.isReadOnly() {
		return db.RunReadTransaction(ctx, func(tx *ledger.ReadTx) error { return readRanges(tx) })
	}
	commit, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		err := readRanges(tx)
		for index := 0; index < len(kind.steps) && err == nil; index++ {
			step := kind.steps[index]
			err = schema.declared[step.tableIndex].writeKeys(tx, step.action, o.Keys[index], o.ID)
		}
		return err
	})
	response.CommitTimestamp = uint64(commit.Timestamp)
	return err
}

func (t *generatedTable) writeKeys(tx *ledger.Tx, action action, keys []uint64, id dataset.ID) error {
	switch action {
	case actionInsert:
		for _, key := range keys {
			t.records.InsertRecord(tx, key, t.encodeValue(key, id, 0))
		}
	case actionAdd:
		for _, key := range keys {
			t.counters.AddValue(tx, key, 1)
		}
	case actionUpdate, actionDelete:
		records, err := t.records.GetRecords(tx, keys...)
		for index, record := range records {
			if key := keys[index]; action == actionDelete && record.Exists {
				t.records.DeleteRecord(tx, key)
			} else {
				t.records.PutRecord(tx, key, t.encodeValue(key, id, record.Timestamp))
			}
		}
		return err
	case actionRange:
	}
	return nil
}

// checkRange reads a page from the sort value start, and checks its values and its
// order. A page of a table without deletes must also omit no initial record.
func (t *generatedTable) checkRange(reader ledger.Reader, step stepShape, start uint64) error {
	records, err := t.rangeReaders[step.indexNumber](reader, table.Query{Start: tuple.Tuple{start}, Limit: step.keyCount})
	if err != nil {
		return err
	}
	previous := []uint64{start}
	for _, record := range records {
		position := []uint64{t.getSortValue(step.indexNumber, record.Key, record.Value), record.Key}
		if _, _, err := t.parseValue(record); err != nil || slices.Compare(position, previous) <= 0 {
			return cmp.Or(err, newWrongAnswerError("%s, index %d: %v is listed after %v", t.records.GetName(), step.indexNumber, position, previous))
		}
		previous = position
	}
	if step.indexNumber == 0 && !t.hasDeletes {
		if count := min(step.keyCount, t.recordCount-int(start)); len(records) < count || records[count-1].Key != start+uint64(count-1) {
			return newWrongAnswerError("%s: a page omits some of the %d records from key %d", t.records.GetName(), count, start)
		}
	}
	return nil
}
