package storeio

import (
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/objectstore"
)

// storeTimeTolerance is how far a wall clock may be outside the store's time bounds and
// stay uncorrected. Synchronized wall clocks agree better than estimates of the store's
// time do, and a server may round or cache the time that it reports.
const storeTimeTolerance = 2 * time.Second

// installClockCorrection makes Settings.GetWallTime return the store's time while the wall
// clock contradicts it. That is the lower bound, so that no timestamp is ahead of the store.
func (c *Client) installClockCorrection() {
	c.getLocalTime = c.Settings.GetWallTime
	var warning sync.Once
	c.Settings.GetWallTime = func() time.Time {
		localTime := c.getLocalTime()
		bounds, isKnown := objectstore.GetTimeBounds(c.store)
		if !isKnown || max(bounds.Earliest.Sub(localTime), localTime.Sub(bounds.Latest)) <= storeTimeTolerance {
			return localTime
		}
		warning.Do(func() {
			c.Settings.Logger.Warn("the wall clock differs from the store's time, which replaces it", "offset", localTime.Sub(bounds.Earliest))
		})
		return bounds.Earliest
	}
}

// GetConfirmedTime returns a time that neither the wall clock nor the store's clock can
// advance alone. isKnown is false if the store reports no time.
func (c *Client) GetConfirmedTime() (confirmedTime time.Time, isKnown bool) {
	bounds, isKnown := objectstore.GetTimeBounds(c.store)
	if localTime := c.getLocalTime(); localTime.Before(bounds.Earliest) {
		return localTime, isKnown
	}
	return bounds.Earliest, isKnown
}
