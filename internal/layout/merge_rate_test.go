package layout

import (
	"fmt"
	"testing"
	"time"
)

func TestHarmfulBoundaryIsJudgedByCurrentRateAfterBurst(t *testing.T) {
	runInBothModes(t, func(d *database) {
		d.splitHead("kb")
		getKeys := func() []string {
			return []string{fmt.Sprintf("ka%016x", d.WallTime), fmt.Sprintf("kb%016x", d.WallTime)}
		}
		d.commitAtRate(5*int(d.Settings.TargetDemand), time.Second, getKeys)
		d.requireHeadCount(2, 2)
		d.requireMergeReason(NoMerge) // One head could not apply that rate.
		d.commitAtRate(70, time.Second, getKeys)
		for range 20 {
			d.commitAtRate(70, 100*time.Millisecond, getKeys)
			d.requireMergeReason(MergeForLatency)
		}
	})
}
