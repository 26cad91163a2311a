package clock

import (
	"sync/atomic"
	"time"
)

// maxConvergentLead is how far the convergent clock follows others ahead of the wall clock. S3
// refuses requests whose clock is 15 minutes off, so working clocks differ by less.
const maxConvergentLead = uint64(30 * time.Minute / time.Microsecond)

// convergentClock is the latest time that the instance has seen in a head, plus the time since.
// A stored time is never ahead of its writer's clock, so all instances converge on
// the fastest wall clock among them, and never pass it.
type convergentClock struct {
	// origin is that time minus the uptime, in microseconds.
	origin atomic.Int64
	// checkedMicros is the time of the clock at the uptime checkedAt. Most replies have an earlier time, and need no other clock.
	checkedMicros atomic.Uint64
	checkedAt     atomic.Int64
}

// maxCheckAge bounds how long a backward step of the wall clock keeps the convergent clock from following the others.
const maxCheckAge = 100 * time.Millisecond

// GetConvergentMicros returns the time, in microseconds since the Unix epoch, for the hints
// that instances compare with each other's: request rates, claims and ages. It is at or
// ahead of the wall clock. No commit timestamp and no promise may depend on it.
func (c *Clock) GetConvergentMicros() uint64 {
	wallTime := c.environment.Settings.GetWallMicros()
	if observed := uint64(max(c.convergentClock.origin.Load()+c.environment.GetUptime().Microseconds(), 0)); observed > wallTime && observed-wallTime <= maxConvergentLead {
		return observed
	}
	return wallTime
}

// ObserveConvergentMicros advances the convergent clock to another instance's GetConvergentMicros,
// unless that is more than maxConvergentLead ahead of the wall clock.
func (c *Clock) ObserveConvergentMicros(stored uint64) {
	uptime := c.environment.GetUptime()
	if stored <= c.convergentClock.checkedMicros.Load() && uptime-time.Duration(c.convergentClock.checkedAt.Load()) < maxCheckAge {
		return
	}
	current := c.GetConvergentMicros()
	c.convergentClock.checkedMicros.Store(current)
	if c.convergentClock.checkedAt.Store(int64(uptime)); stored > current && stored <= c.environment.Settings.GetWallMicros()+maxConvergentLead {
		c.convergentClock.origin.Store(int64(stored) - c.environment.GetUptime().Microseconds()) // If a concurrent call loses, the next head corrects that.
	}
}
