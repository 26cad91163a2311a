package table_test

import (
	"errors"
	"strconv"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
)

func countResults[T any](results []T, err error) (int, error) { return len(results), err }

func TestRangeWithoutLimitIsCompleteOrTooLarge(t *testing.T) {
	runDeployment(t, 0, func(t *testing.T, d deployment) {
		db, numbers := d.openDatabase(), table.NewTable[int, int]("numbers")
		byValue := table.NewIndex(numbers, "value", func(_, value int) int { return value })
		counters := map[string]func(ledger.Reader) (int, error){
			"keys":  func(reader ledger.Reader) (int, error) { return countResults(reader.GetRange(ledger.Query{})) },
			"table": func(reader ledger.Reader) (int, error) { return countResults(numbers.GetRange(reader, table.Query{})) },
			"index": func(reader ledger.Reader) (int, error) { return countResults(byValue.GetRange(reader, table.Query{})) },
		}
		insertNumbers := func(start, end int) {
			requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
				for number := start; number < end; number++ {
					numbers.InsertRecord(tx, number, number)
					tx.PutValue(strconv.Itoa(number), nil)
				}
			}))(t)
		}
		requireCounts := func(expectedCount int, expectedErr error) {
			checkCounts := func(reader ledger.Reader) error {
				for name, countRange := range counters {
					if count, err := countRange(reader); count != expectedCount || !errors.Is(err, expectedErr) {
						t.Errorf("%s in %T: count=%d err=%v, expected %d and %v", name, reader, count, err, expectedCount, expectedErr)
					}
				}
				return nil
			}
			requireSuccess(t, db.RunReadTransaction(t.Context(), func(tx *ledger.ReadTx) error { return checkCounts(tx) }))
			requireResult(db.RunTransaction(t.Context(), func(tx *ledger.Tx) error { return checkCounts(tx) }))(t)
		}
		for start := 0; start < ledger.MaxPageSize; start += 1000 {
			insertNumbers(start, start+1000)
		}
		requireCounts(ledger.MaxPageSize, nil)
		insertNumbers(ledger.MaxPageSize, ledger.MaxPageSize+1)
		requireCounts(0, ledger.ErrTooLarge)
	})
}
