package bench

import (
	"context"
	"errors"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/dataset"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

const (
	// churnStateCount is the number of values of the indexed field.
	churnStateCount = 8
	// The sizes of a key and of an index entry, as two and four 64-bit integers.
	churnKeySize, churnEntrySize = 16, 32
)

var errRecordAbsent = errors.New("the record to change does not exist")

// runKey is a number within the run that started at Epoch.
type runKey struct {
	Epoch  uint64
	Number int
}

// The value of a churn record is the event of the write that made this version.
// The indexed state is a function of that event.
var (
	churnRecords = table.NewTableWithCodec[runKey]("churn", table.BytesCodec[[]byte]{})
	churnByState = table.NewIndex(churnRecords, "state", func(key runKey, event []byte) runKey {
		return runKey{key.Epoch, getChurnState(event)}
	})
)

// getChurnState uses the last random digit of event.
func getChurnState(event []byte) int { return int(event[len(event)-len(`0"}`)]) % churnStateCount }

// churnChange is a kind of write to churnRecords.
type churnChange int

const (
	changeInsert churnChange = iota
	changeUpdate
	changeDelete
)

// churnOperation changes one record, and with it the index.
type churnOperation struct {
	Change churnChange
	Key    runKey
	ID     dataset.ID
}

func (o churnOperation) executeOperation(ctx context.Context, s *server, response *Response) error {
	return s.commitTransaction(ctx, response, func(tx *ledger.Tx) (err error) {
		response.VersionSize, err = o.writeRecord(tx, s.data)
		return err
	})
}

// writeRecord returns the size of the keys and values of the versions it writes,
// index entries and deletions included.
func (o churnOperation) writeRecord(tx *ledger.Tx, data *dataset.Dataset) (versionSize int, _ error) {
	event := data.GenerateEvent(o.ID, 0)
	versionSize = churnKeySize + len(event) + churnEntrySize
	if o.Change == changeInsert {
		churnRecords.InsertRecord(tx, o.Key, event)
		return versionSize, nil
	}
	old, err := churnRecords.GetRecord(tx, o.Key)
	if errors.Is(err, ledger.ErrNotFound) {
		return 0, errRecordAbsent
	} else if err != nil {
		return 0, err
	}
	if o.Change == changeDelete {
		churnRecords.DeleteRecord(tx, o.Key)
		return churnKeySize + churnEntrySize, nil
	}
	churnRecords.PutRecord(tx, o.Key, event)
	if getChurnState(old.Value) != getChurnState(event) {
		versionSize += churnEntrySize
	}
	return versionSize, nil
}

// allStates selects the records of every state in a churnPageOperation.
const allStates = -1

// churnPageOperation lists the oldest records, which follow all deleted ones:
// from the table for allStates, and otherwise from the index.
type churnPageOperation struct {
	Epoch uint64
	State int
}

func (o churnPageOperation) executeOperation(ctx context.Context, s *server, response *Response) error {
	loadRange, query := churnRecords.LoadRange, table.Query{Prefix: tuple.Tuple{o.Epoch}, Limit: listingPageSize}
	if o.State != allStates {
		loadRange, query.Prefix = churnByState.LoadRange, tuple.Tuple{o.Epoch, o.State}
	}
	records, err := loadRange(ctx, s.db, query)
	for index, record := range records {
		number := record.Key.Number
		if _, err := s.data.ParseEvent(record.Value, number); err != nil {
			return newWrongAnswerError("record %d: %w", number, err)
		}
		if state := getChurnState(record.Value); o.State != allStates && state != o.State {
			return newWrongAnswerError("record %d has state %d, but is indexed under %d", number, state, o.State)
		}
		if index > 0 && number <= records[index-1].Key.Number {
			return newWrongAnswerError("record %d is listed after %d", number, records[index-1].Key.Number)
		}
		response.RecordNumbers = append(response.RecordNumbers, number)
	}
	return err
}
