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
	// Ownership is given up for at least a hold time, which grows by ResignationTimeFactor while the cause recurs.
	MinResignationTime, MaxResignationTime = time.Second, 32 * time.Second
	ResignationTimeFactor                  = 8
	// The lag is the moving average of LagSampleCount samples, about LagSampleInterval apart. So many samples are one round.
	LagSampleInterval = 50 * time.Millisecond
	LagSampleCount    = 6
	// An instance is short of CPU if its lag is CPULimitLagRatio times the median of ComparedPeerCount peers.
	CPULimitLagRatio  = 4
	ComparedPeerCount = 7
	// CPULimitRoundCount consecutive rounds exclude a single pause, and give the peers time to measure a common load.
	CPULimitRoundCount = 3
)

// Pings.
const (
	// MaxPingBackoff bounds the backoff between pings of a member that is down.
	MaxPingBackoff = 2 * time.Second
	// ResignedPingInterval is the mean time between pings of a resigned or CPU-limited member, in case its announcement is lost.
	ResignedPingInterval = 8 * time.Second
	// IdlePingInterval is the mean time between the pings of an idle instance.
	IdlePingInterval = 500 * time.Millisecond
	// MinPingTimeout exceeds two time slices of the Go scheduler.
	MinPingTimeout = 25 * time.Millisecond
	MaxPingTimeout = time.Second
	// MinRosterRefreshInterval bounds the GETs that peers and unauthenticated callers can cause.
	MinRosterRefreshInterval = 100 * time.Millisecond
)
