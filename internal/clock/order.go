package clock

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
)

// Two rules give a commit a higher timestamp than every commit that another instance acknowledged before it began:
//
//   - A timestamp is at or above a reading of its instance's time that follows PrepareCommitClock.
//   - No commit is acknowledged before the time of every instance has passed its timestamp (WaitUntilPassed).
//
// The second rule assumes that the instances' times differ by at most the maximum offset, or by the duration of the PUT that committed.

const (
	// MaxLead is the longest time that a read waits for a timestamp to pass, and a commit for a wall clock that is ahead.
	MaxLead = 2 * time.Second
	// maxCommitLead is the longest wait for a timestamp that is ahead of all wall clocks. An import can leave one further ahead.
	maxCommitLead = 10 * time.Second
	// MaxOffsetLimit is the highest maximum offset that a database can store.
	MaxOffsetLimit = 10 * time.Second
	// offsetBitCount is the count of bits that MaxOffsetLimit has in microseconds.
	offsetBitCount = 24
)

// MaxOffsetVersion is a stored maximum offset below a sequence number, so that a later setting has a higher version. 0 is the default.
type MaxOffsetVersion uint64

// GetOffset returns the maximum offset between the clocks of two instances.
func (v MaxOffsetVersion) GetOffset() time.Duration {
	return toDuration(int64(v % (1 << offsetBitCount)))
}

// NewSuccessor returns the version that replaces v with maxOffset, which is between 0 and MaxOffsetLimit. It rounds up to a microsecond.
func (v MaxOffsetVersion) NewSuccessor(maxOffset time.Duration) MaxOffsetVersion {
	return (v>>offsetBitCount+1)<<offsetBitCount | MaxOffsetVersion((maxOffset + time.Microsecond - 1).Microseconds())
}

// ObserveMaxOffsetVersion records the MaxOffsetVersion of a head.
func (c *Clock) ObserveMaxOffsetVersion(version uint64) { c.maxOffsetVersion.RaiseValue(version) }

// waitForFleet returns once the instance's time is not behind the time that any other member had at the call.
func (c *Clock) waitForFleet(ctx context.Context) error {
	if c.fleet.estimate.Load() == nil {
		return nil
	}
	if err := c.fleet.waitForSelection(ctx); err != nil {
		return err
	}
	lead, _ := c.fleet.getMargins()
	return sleepIfPositive(ctx, lead)
}

// WaitUntilPassed is the commit wait. It returns once the time of every instance has passed timestamp.
//
// maxWallMicros is the highest known reading of any instance's time. The wait counts from that reading, so a wall clock that is
// ahead delays no commit. If the reading precedes the PUT that committed, the duration of the PUT remains as a margin.
func (c *Clock) WaitUntilPassed(ctx context.Context, timestamp, maxWallMicros uint64) error {
	_, lag := c.fleet.getMargins()
	margin := MaxOffsetVersion(c.maxOffsetVersion.GetValue()).GetOffset() + lag
	getLead := func(micros uint64) time.Duration {
		return time.UnixMicro(int64(timestamp)).Sub(time.UnixMicro(int64(micros)))
	}
	ownLead, lead := getLead(c.environment.Settings.GetWallMicros()), max(getLead(maxWallMicros), 0)
	if wallLead := ownLead - lead; wallLead > MaxLead+margin || lead > maxCommitLead {
		return nil // The database is ahead of the real time. It stays writable.
	}
	if lead == 0 && ownLead != 0 && min(ownLead+margin, margin) <= 0 {
		return nil
	}
	return background.SleepFor(ctx, max(lead, min(ownLead, lead)+margin)+time.Microsecond)
}

// sleepIfPositive ignores the end of ctx if there is nothing to wait for.
func sleepIfPositive(ctx context.Context, duration time.Duration) error {
	if duration <= 0 {
		return nil
	}
	return background.SleepFor(ctx, duration)
}
