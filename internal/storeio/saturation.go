package storeio

import (
	"errors"
	"math"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// refusalSampleCount is about how many operations a refusalShare weights.
const refusalSampleCount = 64

// refusalShare is the share of the answered operations that got HTTP 503 before their answer.
// It leaves out an object that is congested or never answers: fewer calls would not help
// that object, and would fail on the others.
type refusalShare struct{ bits atomic.Uint64 }

func (s *refusalShare) getShare() float64 { return math.Float64frombits(s.bits.Load()) }

// addSample may lose a concurrent sample.
func (s *refusalShare) addSample(wasRefused bool) {
	share := s.getShare() * (1 - 1.0/refusalSampleCount)
	if wasRefused {
		share += 1.0 / refusalSampleCount
	}
	s.bits.Store(math.Float64bits(share))
}

// GetSaturation is 1 or more if the store as a whole seems overloaded, because it queues or refuses requests.
func (c *Client) GetSaturation() float64 {
	return policy.GetSaturation(c.refusals.getShare(), time.Duration(c.getLatency.median.Load()), time.Duration(c.getLatency.minMedian.Load()))
}

// IsOverloaded reports whether the store is near its saturation, or has just refused a request.
func (c *Client) IsOverloaded() bool {
	last := c.lastFailure.Load()
	return c.GetSaturation() >= policy.MaxSpeculativeSaturation ||
		last != nil && time.Since(last.receivedAt) < policy.CongestionExpiry && errors.Is(last.err, objectstore.ErrThrottled)
}

// maySpeculate reports whether a request for name that only saves time is worth its load on the store.
func (c *Client) maySpeculate(name string) bool {
	return c.GetSaturation() < policy.MaxSpeculativeSaturation && !c.IsCongested(name)
}
