package ledgertest_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/ledgertest"
)

func TestSetClockOffsetShiftsCommitTimestamps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		instance := ledgertest.NewDatabase(t).OpenInstance()
		instance.SetClockOffset(time.Hour)
		commit, err := addCharge(t.Context(), instance.DB)
		if lead := time.Until(time.UnixMicro(int64(commit.Timestamp))); err != nil || lead.Round(time.Second) != time.Hour {
			t.Errorf("lead=%v err=%v, expected 1h", lead, err)
		}
	})
}
