package txn

import (
	"testing"
	"testing/synctest"
	"time"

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
