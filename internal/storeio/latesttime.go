package storeio

import (
	"time"

	"github.com/nuvola-fleet/ledger/objectstore"
)

// GetLatestTime returns a time that neither the wall clock nor the store's clock can lower alone.
func (c *Client) GetLatestTime() time.Time {
	wallTime := c.Settings.GetWallTime()
	if bounds, isKnown := objectstore.GetTimeBounds(c.store); isKnown && bounds.Latest.After(wallTime) {
		return bounds.Latest
	}
	return wallTime
}
