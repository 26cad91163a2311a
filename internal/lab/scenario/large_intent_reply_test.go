package scenario_test

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
)

func TestBlockedRangeDeletionDoesNotReceiveLargeIntent(t *testing.T) {
	const maxSize = 300_000
	runWithLargeIntent(t, func(l *largeIntent) {
		bug := knownbug.ExpectFailure(l.t, "blocked-write-receives-large-intent")
		_, initialSize := l.network.GetTraffic()
		blocked := l.caller.startTransaction(func(tx *ledger.Tx) error {
			tx.DeleteRange(ledger.KeyRange{Start: "a/", End: "a0"})
			return nil
		})
		time.Sleep(2 * time.Second)
		if _, size := l.network.GetTraffic(); size-initialSize > maxSize {
			bug.Errorf("the peers have sent %d bytes, expected at most %d", size-initialSize, maxSize)
		}
		l.paused.resumeFlip().requireCommit()
		blocked.requireCommit()
	})
}
