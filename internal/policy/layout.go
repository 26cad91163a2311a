package policy

import "time"

// The layout of owned partitions. See journal/layout-by-cost.md.
//
// The demand for a head is what its operations would cost if none shared a store request, in PUTs per
// second. Its real cost stops growing at one PUT and OwnerFetchCount GETs per round trip. So neighbors
// merge up to a target demand, and a head splits well above that, where it would strain its owner.
const (
	// ReadDemand is the price of a GET divided by that of a PUT.
	ReadDemand = 0.4 / 5
	// OwnerFetchCount is an owner's GETs of one head per round trip. A read waits half of that interval on average.
	OwnerFetchCount = 5
	// splitRatio exceeds 2, so that no two pieces of an even split merge again.
	splitRatio = 2.5
	// LayoutInterval is between an owner's checks of its heads, and the least time over which it measures a demand.
	LayoutInterval = 250 * time.Millisecond
	// MergePauseTimeout bounds each wait of an owner that holds back requests for a merge.
	MergePauseTimeout = Timeout(400 * time.Millisecond)
	// OwnerLossTimeout is how long an instance in peer mode has no owner before it splits heads for racing writers.
	OwnerLossTimeout = 10 * time.Second
)

// PaysToMerge reports whether a database with totalDemand would share store requests if it had one head.
func PaysToMerge(totalDemand float64, roundTrip time.Duration) bool {
	return totalDemand*roundTrip.Seconds() >= 0.5
}

// CountOwnedPieces returns the count of heads into which one with demand should split, or 1.
func CountOwnedPieces(demand, targetDemand float64) int {
	if demand < splitRatio*targetDemand {
		return 1
	}
	return int(demand / targetDemand)
}

// GetMergeInterval returns the mean time between the attempts to merge a head with demand. A head that
// always has intents holds its writes back longest, so it merges least often: about 1% of them wait.
func GetMergeInterval(layoutWindow time.Duration, demand float64, roundTrip time.Duration) time.Duration {
	return time.Duration(float64(layoutWindow) * (2 + 6*min(1, 4*demand*roundTrip.Seconds())))
}
