package storeio

import "github.com/nuvola-fleet/ledger/internal/policy"

// CountCall records the start of an application's call.
func (c *Client) CountCall() {
	if c.callCount.Load() <= policy.MaxShortCallCount {
		c.callCount.Add(1)
	}
}

// IsLongLived reports whether the process will probably keep running after its current calls.
func (c *Client) IsLongLived() bool {
	return c.callCount.Load() > policy.MaxShortCallCount || c.GetUptime() >= c.GetDelay(policy.MaxShortLifetime)
}
