package transfer_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"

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
