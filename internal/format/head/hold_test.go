package head

import (
	"testing"
	"time"
)

func TestHoldIsDroppedByAgeOrIfInTheFutureByRevisions(t *testing.T) {
	const wallTime = 24 * time.Hour
	for _, test := range []struct {
		age           time.Duration
		revisionCount uint64
		expectedKept  bool
	}{
		{time.Minute, 2 * futureHoldRevisionCount, true},
		{-time.Minute, 2 * futureHoldRevisionCount, true},
		{time.Hour, 20, false},
		{-time.Hour, 20, true},
		{-time.Hour, futureHoldRevisionCount, false},
	} {
		hold := Status{Attempt: Attempt{BaseRevision: 1}, Timestamp: uint64((wallTime - test.age).Microseconds())}
		h := Head{Contents: Contents{Revision: 1 + test.revisionCount, LowWatermark: 2, Statuses: []Status{hold}}}
		if h.pruneRecords(uint64(wallTime.Microseconds())); len(h.Statuses) == 1 != test.expectedKept {
			t.Errorf("age=%v revisionCount=%d: statusCount=%d, expectedKept=%t", test.age, test.revisionCount, len(h.Statuses), test.expectedKept)
		}
	}
}
