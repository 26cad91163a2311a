package txn

import (
	"cmp"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/lab/partitiontest"
)

func TestLeadOfTimestampIsNoQueueTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := openRunners(t, partitiontest.CreateStore(t), 1)[0].newCall(nil)
		time.Sleep(time.Second)
		wallMicros := c.partitions.GetMaxWallMicros()
		version := tree.Entry{Timestamp: wallMicros + 600_000}
		c.setTicket(&version.Transaction)
		if queueTime := getWinnerQueueTime(&version, wallMicros); queueTime != time.Second {
			t.Errorf("queueTime=%v, expected 1s", queueTime)
		}
	})
}

func TestRandomIDDoesNotDelayNextRewrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var fixedRandom atomic.Uint64
		runner := openRunners(t, partitiontest.CreateStore(t), 1, func(settings *config.Config) {
			settings.GetRandom = func() uint64 { return cmp.Or(fixedRandom.Load(), rand.Uint64()) }
		})[0]
		commitRewrite := func() (attemptIDs []tree.TransactionID) {
			if err := commitWithin(t, runner, 1000, func(ctx context.Context, transaction *Transaction) error {
				fixedRandom.Store(0)
				attemptIDs = append(attemptIDs, transaction.GetAttemptID())
				return rewriteKeys([]string{"key"})(ctx, transaction)
			}); err != nil {
				t.Fatal(err)
			}
			return attemptIDs
		}
		commitRewrite()

		// The random bytes of the next ID equal the ticket of a call that has waited for 30 s.
		var ticketID tree.TransactionID
		queuedCall := runner.newCall(nil)
		time.Sleep(30 * time.Second)
		queuedCall.setTicket(&ticketID)
		fixedRandom.Store(binary.LittleEndian.Uint64(ticketID[:]))
		if id := commitRewrite()[0]; [3]byte(id[1:]) != [3]byte(ticketID[1:]) {
			t.Fatalf("id=%x, expected bytes 1 to 3 of %x", id, ticketID)
		}

		startedAt := time.Now()
		if runCount, duration := len(commitRewrite()), time.Since(startedAt); runCount != 1 || duration > 2*roundTrip {
			t.Errorf("runCount=%d, duration=%v, expected 1 run in at most %v", runCount, duration, 2*roundTrip)
		}
	})
}
