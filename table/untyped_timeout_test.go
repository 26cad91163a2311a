package table_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
)

func TestOpenCollectionTimesOutInStoreOutage(t *testing.T) {
	const timeout = 5 * time.Second
	for _, hasDeadline := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			operator := ledgertest.NewDatabase(t).OpenInstance(ledger.WithOperationTimeout(timeout))
			operator.DisconnectStore()
			ctx, cancel := context.WithCancel(t.Context())
			defer time.AfterFunc(3*timeout, cancel).Stop()
			expected, startedAt := timeout, time.Now()
			if hasDeadline {
				expected = 2 * timeout
				ctx, cancel = context.WithTimeout(ctx, expected)
				defer cancel()
			}
			_, err := table.OpenCollection(ctx, operator.DB, "orgs", "")
			if elapsed := time.Since(startedAt); !errors.Is(err, context.DeadlineExceeded) || !errors.Is(err, ledger.ErrRetryable) || elapsed != expected {
				t.Errorf("hasDeadline=%t: err=%v after %v, expected a retryable timeout after %v", hasDeadline, err, elapsed, expected)
			}
		})
	}
}
