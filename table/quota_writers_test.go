package table_test

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/table"
)

// Each call is the quota recipe of docs/counts.md. As many rewrites of one record all commit.
func TestWritersOfOneQuotaAllCommit(t *testing.T) {
	const instanceCount, writerCount = 3, 300
	sizes := table.NewTable[int, struct{ Size int64 }]("sizes")
	total := table.DeclareSum[struct{}](sizes, "total", "Size")
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		bug := knownbug.ExpectFailure(t, "quota-writers-collapse")
		var instances []*ledger.DB
		for range instanceCount {
			instances = append(instances, d.openDatabase())
		}
		var writers sync.WaitGroup
		var failureCount atomic.Int64
		for index := range writerCount {
			writers.Go(func() {
				_, err := instances[index%instanceCount].RunTransaction(t.Context(), func(tx *ledger.Tx) error {
					_, err := total.GetTotal(tx, struct{}{})
					sizes.InsertRecord(tx, index, struct{ Size int64 }{1})
					return err
				})
				if errors.Is(err, ledger.ErrRetryable) || errors.Is(err, ledger.ErrUnknownOutcome) {
					failureCount.Add(1)
				} else if err != nil {
					t.Error(err)
				}
			})
		}
		if writers.Wait(); failureCount.Load() > 0 {
			bug.Errorf("%d of %d calls have failed, expected none", failureCount.Load(), writerCount)
		}
	})
}
