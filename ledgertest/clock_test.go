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

func TestStoreTimeCorrectsWrongWallClock(t *testing.T) {
	for offset, expectedLead := range map[time.Duration]time.Duration{50000 * time.Hour: 0, time.Minute: 0, -time.Minute: 0, time.Second: time.Second} {
		synctest.Test(t, func(t *testing.T) {
			database := ledgertest.NewDatabase(t)
			database.EnableStoreTime()
			instance := database.OpenInstance()
			instance.SetClockOffset(offset)
			commit, err := addCharge(t.Context(), instance.DB)
			if lead := time.Until(commit.Timestamp.GetTime()); err != nil || lead.Round(time.Second) != expectedLead {
				t.Errorf("offset=%v: lead=%v err=%v, expected %v", offset, lead, err, expectedLead)
			}
		})
	}
}
