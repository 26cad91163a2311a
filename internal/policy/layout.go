package policy

import "time"

// The execution of splits and merges. Package layout decides about them.
const (
	// FlushPauseTimeout bounds the time for which an owner postpones the flushes of a head for a split or a merge.
	FlushPauseTimeout = Timeout(4 * time.Second)
	// MovePreparationTimeout bounds the time for which an owner delays a planned move of a head that it is splitting or merging.
	MovePreparationTimeout = Timeout(time.Second)
	// RerouteDelay is how long the idle owner of a head waits for more requests before a PUT, during the ReroutePeriod after a split.
	RerouteDelay = Interval(4 * time.Millisecond)
	// ReroutePeriod covers the Abort, the Prewrites and the Commit of a transaction that the split has divided.
	ReroutePeriod = Interval(4 * ReferenceRoundTrip)
	// OwnerLossTimeout is how long an instance in peer mode has no owner before it lays out heads for racing writers.
	OwnerLossTimeout = 5 * time.Minute
	// MergeWindowCount is the mean count of layout windows between the checks of a boundary.
	MergeWindowCount = 2
)
