package clock

import (
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/objectstore"
)

// timeBounds is an interval that contains an unknown time.
type timeBounds = objectstore.TimeBounds

func newExactBounds(instant time.Time) timeBounds {
	return timeBounds{Earliest: instant, Latest: instant}
}

func getLaterTime(times ...time.Time) time.Time   { return slices.MaxFunc(times, time.Time.Compare) }
func getEarlierTime(times ...time.Time) time.Time { return slices.MinFunc(times, time.Time.Compare) }

func getWidth(bounds timeBounds) time.Duration { return bounds.Latest.Sub(bounds.Earliest) }
func getMidpoint(bounds timeBounds) time.Time  { return bounds.Earliest.Add(getWidth(bounds) / 2) }

// getOffset returns how far instant is after bounds, or before them if negative.
func getOffset(instant time.Time, bounds timeBounds) time.Duration {
	return max(instant.Sub(bounds.Latest), 0) + min(instant.Sub(bounds.Earliest), 0)
}

// getDistance returns the least difference between a time in first and one in second.
func getDistance(first, second timeBounds) time.Duration {
	return max(first.Earliest.Sub(second.Latest), second.Earliest.Sub(first.Latest), 0)
}

func shiftBounds(bounds timeBounds, offset time.Duration) timeBounds {
	return timeBounds{Earliest: bounds.Earliest.Add(offset), Latest: bounds.Latest.Add(offset)}
}
