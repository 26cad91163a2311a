package storeio

import (
	"sync/atomic"
	"time"
)

// maxHintLead is how far the hint clock follows others ahead of the wall clock. S3
// refuses requests whose clock is 15 minutes off, so working clocks differ by less.
const maxHintLead = uint64(30 * time.Minute / time.Microsecond)

// hintClock is the latest time that the instance has seen in a head, plus the time since.
// A stored time is never ahead of its writer's clock, so all instances converge on
// the fastest wall clock among them, and never pass it.
type hintClock struct {
	// origin is that time minus the uptime, in microseconds.
	origin atomic.Int64
}

// GetHintMicros returns the time, in microseconds since the Unix epoch, for the hints
// that instances compare with each other's: request rates, claims and ages. It is at or
// ahead of the wall clock. No commit timestamp and no promise may depend on it.
func (c *Client) GetHintMicros() uint64 {
	wallTime := c.Settings.GetWallMicros()
	if observed := uint64(max(c.hintClock.origin.Load()+c.GetUptime().Microseconds(), 0)); observed > wallTime && observed-wallTime <= maxHintLead {
		return observed
	}
	return wallTime
}

// ObserveHintMicros advances the hint clock to another instance's GetHintMicros,
// unless that is more than maxHintLead ahead of the wall clock.
func (c *Client) ObserveHintMicros(stored uint64) {
	if stored > c.GetHintMicros() && stored <= c.Settings.GetWallMicros()+maxHintLead {
		c.hintClock.origin.Store(int64(stored) - c.GetUptime().Microseconds()) // If a concurrent call loses, the next head corrects that.
	}
}
