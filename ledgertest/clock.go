package ledgertest

import (
	"time"

	"github.com/nuvola-fleet/ledger/objectstore"
)

// SetClockOffset steps the instance's wall clock to the real time plus offset.
// Timeouts are not affected. After Database.EnableStoreTime, the instance corrects
// a large offset as it does on Amazon S3.
func (i *Instance) SetClockOffset(offset time.Duration) { i.clockOffset.Store(int64(offset)) }

func (i *Instance) getWallTime() time.Time {
	return time.Now().Add(time.Duration(i.clockOffset.Load()))
}

// EnableStoreTime makes the store report the real time to the instances that are
// opened later. By default it reports none, so that clock offsets reach the commit timestamps.
func (d *Database) EnableStoreTime() { d.store = timeReportingStore{d.store} }

type timeReportingStore struct{ objectstore.Store }

func (timeReportingStore) GetTimeBounds() (bounds objectstore.TimeBounds, isKnown bool) {
	now := time.Now().Round(0)
	return objectstore.TimeBounds{Earliest: now, Latest: now}, true
}
