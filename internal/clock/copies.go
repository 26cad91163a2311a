package clock

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
)

// WaitForEarlierTimestamps returns once the instance's time has passed every timestamp that any instance, of any database,
// had issued before the call. A copy of a database so follows the commits that it has lost, whose timestamps may be fencing tokens.
//
// It assumes that the stores of both report the correct time, and that the wall clock is not behind that by over clockTolerance.
// Another instance is then ahead by at most clockTolerance and the width of its own bounds. On a store without a time, it returns at once.
func (c *Clock) WaitForEarlierTimestamps(ctx context.Context) error {
	if _, hasStoreTime := c.sampleLocalClocks(); !hasStoreTime {
		return nil
	}
	reading := c.readClocks()
	maxLead := clockTolerance + reading.getLagAllowance()
	lag := min(reading.bounds.Latest.Sub(reading.getSelectedTime()), maxLead)
	return background.SleepFor(ctx, max(lag, 0)+maxLead+time.Millisecond)
}
