package scenario_test

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// In a large fleet, a caller reads at each replica only every few seconds. A call for its clock would add a half to all calls.
func TestLeasedReadsNeedNoCallsForClockReadings(t *testing.T) {
	runWithReadLeases(t, func(f *leasedFleet) {
		const readCount = 100
		callCount, usedCount := f.caller.getCounter("peer.calls:succeeded"), f.lower.getCounter("read_lease:used")
		for range readCount {
			f.caller.requireValues("a1=old")
			time.Sleep(4 * scenario.RoundTrip)
		}
		requireEqual(f.t, "reads under the lease", f.lower.getCounter("read_lease:used")-usedCount, readCount)
		requireEqual(f.t, "calls", f.caller.getCounter("peer.calls:succeeded")-callCount, readCount)
	})
}
