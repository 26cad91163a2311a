package transfer_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/transfer"
)

// collectBatches returns the visited batches of records that are their own sizes. Each visit returns visitErr.
func collectBatches(t *testing.T, visitErr error, sizes ...int) (batches [][]int) {
	synctest.Test(t, func(t *testing.T) {
		batcher := transfer.Batcher[int]{MaxCount: 3, MaxSize: 100, MaxInlineSize: 20, Parallelism: 1, GetSizes: func(size *int) (int, int) { return *size, min(*size, 10) }}
		err := batcher.VisitBatches(t.Context(), func(_ context.Context, visit func(int) error) (err error) {
			for index := 0; index < len(sizes) && err == nil; index++ {
				err = visit(sizes[index])
			}
			return err
		}, func(_ context.Context, batch []int) error {
			synctest.Wait() // The next batch is ready.
			batches = append(batches, batch)
			return visitErr
		})
		if !errors.Is(err, visitErr) {
			t.Errorf("err=%v, expected %v", err, visitErr)
		}
	})
	return batches
}

func TestBatchEndsAtFirstLimit(t *testing.T) {
	if batches, expected := collectBatches(t, nil, 1, 2, 3, 100, 1, 99, 10, 50, 4), "[[1 2 3] [100] [1 99] [10 50] [4]]"; fmt.Sprint(batches) != expected {
		t.Errorf("batches=%v, expected %s", batches, expected)
	}
}

// The stored progress of an import would otherwise pass records that were never committed.
func TestNoBatchStartsAfterFailedBatch(t *testing.T) {
	if batches := collectBatches(t, errors.New("the commit failed"), 100, 101, 102); len(batches) != 1 {
		t.Errorf("batches=%v, expected only the first", batches)
	}
}

// Each record is a batch, and a later one takes less time. Records 1 and 2 require order.
func TestOrderedBatchStartsOnlyAfterPreviousBatchSucceeds(t *testing.T) {
	for failingRecord, expected := range []string{"[3 0]", "[3 0 1]", "[3 0 1 2]"} {
		synctest.Test(t, func(t *testing.T) {
			const recordCount = 4
			batcher := transfer.Batcher[int]{
				MaxCount: 1, Parallelism: recordCount, GetSizes: func(*int) (int, int) { return 1, 1 },
				RequiresOrder: func(record *int) bool { return *record == 1 || *record == 2 },
			}
			var finished []int
			var mutex sync.Mutex
			visitErr := errors.New("the commit failed")
			err := batcher.VisitBatches(t.Context(), func(_ context.Context, visit func(int) error) error {
				return errors.Join(visit(0), visit(1), visit(2), visit(3))
			}, func(_ context.Context, batch []int) error {
				time.Sleep(time.Duration(recordCount-batch[0]) * time.Second)
				mutex.Lock()
				defer mutex.Unlock()
				if finished = append(finished, batch[0]); batch[0] == failingRecord {
					return visitErr
				}
				return nil
			})
			if !errors.Is(err, visitErr) || fmt.Sprint(finished) != expected {
				t.Errorf("failingRecord=%d finished=%v err=%v, expected %s and %v", failingRecord, finished, err, expected, visitErr)
			}
		})
	}
}
