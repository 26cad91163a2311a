package scenario_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// storeBehindByHour is a store whose clock is an hour behind.
type storeBehindByHour struct{ objectstore.Store }

func (storeBehindByHour) GetTimeBounds() (objectstore.TimeBounds, bool) {
	now := time.Now().Add(-time.Hour)
	return objectstore.TimeBounds{Earliest: now, Latest: now}, true
}

func TestFirstTimestampFollowsCommitsBesideWrongStoreClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		database := ledgertest.NewDatabase(t)
		commit, err := database.OpenInstance().RunTransaction(t.Context(), putValues("a=1"))
		requireNoError(t, err)
		time.Sleep(time.Second)
		db, err := ledger.OpenDatabase(t.Context(), storeBehindByHour{database.GetStore()})
		requireNoError(t, err)
		if timestamp := db.GetTimestamp(); timestamp < commit.Timestamp {
			t.Errorf("timestamp=%d, expected at least %d, that of an acknowledged commit", timestamp, commit.Timestamp)
		}
		requireNoError(t, db.Close(t.Context()))
	})
}
