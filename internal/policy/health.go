package policy

import "time"

// The health of members. These timings depend on the network between peers, and not on the store.
const (
	// SuspicionDelay is how long a member is unreachable before the roster says so.
	SuspicionDelay = time.Second
	// MaxSuspicionDelay bounds the backoff for a member that is alive but unreachable.
	MaxSuspicionDelay = 10 * time.Minute
	// RosterCheckInterval is the mean time between checks for members to suspect or evict.
	RosterCheckInterval = 500 * time.Millisecond
	MaxRosterBackoff    = time.Minute
	// Ownership is given up for at least a hold time, which doubles while the cause recurs.
	MinResignationTime, MaxResignationTime = time.Second, 32 * time.Second
	// The lag is the moving average of LagSampleCount samples, about LagSampleInterval apart. So many samples are one round.
	LagSampleInterval = 50 * time.Millisecond
	LagSampleCount    = 6
	// An instance is short of CPU if its lag is CPULimitLagRatio times the median of ComparedPeerCount peers.
	CPULimitLagRatio  = 4
	ComparedPeerCount = 7
	// CPULimitRoundCount consecutive rounds exclude a single pause, and give the peers time to measure a common load.
	CPULimitRoundCount = 3
)
