package policy

import "time"

// The layout of owned partitions. See journal/layout-by-cost.md.
//
// The demand for a head is the work that its operations give its owner, in writes per
// second. Its cost stops growing at one PUT and OwnerFetchCount GETs per round trip. So neighbors
// merge up to a target demand, and a head splits well above that, where it would strain its owner.
const (
	// ReadDemand is an owner's CPU time for a read, divided by that for a write.
	ReadDemand = 0.2
	// OwnerFetchCount is an owner's GETs of one head per round trip. A read waits half of that interval on average.
	OwnerFetchCount = 5
	// A head splits at splitRatio times the target, into pieces of at least pieceRatio times. Any two of those exceed the target.
	splitRatio, pieceRatio = 1.8, 0.75
	// An owner that is overloaded for OverloadedShare of a layout window splits its busiest head, if that has
	// MinSplitShare of the target demand. The demand lacks the calls that it has refused.
	OverloadedShare, MinSplitShare = 0.25, 0.5
	// OverloadLagRatio times MaxSchedulingDelay counts as an overload.
	OverloadLagRatio = 4
	// LayoutInterval is between an owner's checks of its heads, and the least time over which it measures a demand.
	LayoutInterval = 250 * time.Millisecond
	// MergeWindowCount is the mean count of layout windows between the attempts to merge a head.
	MergeWindowCount = 2
	// PeakWindowCount is the time constant, in layout windows, of the peak demand that decides about merges.
	// A fault lowers the demand for a shorter time, and so merges nothing.
	PeakWindowCount = 32
	// FlushPauseTimeout bounds the time for which an owner postpones the flushes of a head for a split or a merge.
	FlushPauseTimeout = Timeout(4 * time.Second)
	// MergePreparationTimeout leaves the rest of FlushPauseTimeout for the Freeze and the Absorb.
	MergePreparationTimeout = Timeout(3 * time.Second)
	// RerouteDelay is how long the owner of a new head waits for more requests before its first PUT.
	RerouteDelay = Interval(4 * time.Millisecond)
	// OwnerLossTimeout is how long an instance in peer mode has no owner before it splits heads for racing writers.
	OwnerLossTimeout = 10 * time.Second
)

// PaysToMerge reports whether a database with totalDemand would share store requests if it had one head.
func PaysToMerge(totalDemand float64, roundTrip time.Duration) bool {
	return totalDemand*roundTrip.Seconds() >= 0.5
}

// IsMergeable reports whether a head with peakDemand should look for a neighbor. While the
// load rises, as after an import, it would soon split again. A small demand is too noisy to show that.
func IsMergeable(peakDemand, previousPeak, targetDemand float64) bool {
	return peakDemand < min(targetDemand, previousPeak+targetDemand/16)
}

// CountOwnedPieces returns the count of heads into which one with demand should split, or 1.
func CountOwnedPieces(demand, targetDemand float64) int {
	if demand < splitRatio*targetDemand {
		return 1
	}
	return int(demand / targetDemand / pieceRatio)
}

// GetSplitWindow returns the time over which a demand must justify a split. A backlog, as after a restart or a change of owner,
// is spread over all of it. A new database, whose revision bounds its age, has no backlog and must split at once.
func GetSplitWindow(layoutWindow time.Duration, revision uint64, roundTrip time.Duration) time.Duration {
	return time.Duration(min(float64(layoutWindow), float64(revision)*float64(roundTrip)))
}
