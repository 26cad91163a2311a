package table_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
)

// The writer has no store latency, and runs between the prewrites and the flip of the deletion.
func TestDeletionOfParentBlocksNoOtherParent(t *testing.T) {
	writeDuringDeletion := func(recordCount int) (writeErr error) {
		runDeployment(t, 2, func(t *testing.T, d deployment) {
			s, writer := newSchema("name", "placement"), d.openInstance(faultstore.Profile{})
			putAgents := func(ctx context.Context, org string, first, count int) error {
				_, err := writer.RunTransaction(ctx, func(tx *ledger.Tx) error {
					for number := first; number < first+count; number++ {
						s.agents.PutRecord(tx, agentKey{org, number}, agent{Name: fmt.Sprint(number, org)})
					}
					return nil
				})
				return err
			}
			const batchSize = 1000
			for first := 0; first < recordCount; first += batchSize {
				requireSuccess(t, putAgents(t.Context(), getOrg(0), first, min(batchSize, recordCount-first)))
			}
			time.Sleep(time.Minute)
			writeErr = errors.New("the deletion has not reached its flip")
			requireSuccess(t, Orgs.DeleteParent(t.Context(), d.openDatabase(withBeforeFlip(sync.OnceFunc(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
				defer cancel()
				writeErr = putAgents(ctx, getOrg(1), 0, 1)
			}))), getOrg(0), jobtest.WithNewID()))
		})
		return writeErr
	}
	requireSuccess(t, writeDuringDeletion(10))
	requireSuccess(t, writeDuringDeletion(5000))
}
