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
)

// The fitness of a member for work. Package placement has the rules.
const (
	FitnessCheckInterval = 100 * time.Millisecond
	// MinUnfitTime is how long a member stays without work after its first fault has ended.
	MinUnfitTime = time.Second
	// A lag is compared with that of ComparedPeerCount peers once it has lasted for LagWindow.
	LagWindow         = time.Second
	ComparedPeerCount = 7
	// LagPingInterval bounds the pings for that comparison.
	LagPingInterval = 5 * time.Second
	// An instance whose work is late probes the store at most every MinProbeInterval. If that is slow, ProbedPeerCount peers do too.
	MinProbeInterval = 2 * time.Second
	ProbedPeerCount  = 3
	// PeerDelayMemory is for how long a store that is slow for the peers too causes no further probe.
	PeerDelayMemory = time.Minute
)

// The coordinator.
const (
	// PlanInterval is between its checks for unfit members, and BalanceInterval the least time between other changes.
	PlanInterval    = 250 * time.Millisecond
	BalanceInterval = time.Second
	// ReassignmentDelay is how long a member must be unreachable to lose its units. Callers fail over sooner.
	ReassignmentDelay = 250 * time.Millisecond
	// AssignmentPollInterval bounds the time until it notices an operator's change.
	AssignmentPollInterval = 2 * time.Second
)

// Pings.
const (
	// MaxPingBackoff bounds the backoff between pings of a member that is down.
	MaxPingBackoff = 2 * time.Second
	// ResignedPingInterval is the mean time between pings of a resigned or CPU-limited member, in case its announcement is lost.
	ResignedPingInterval = 8 * time.Second
	// IdlePingInterval is the mean time between the pings of an idle instance.
	IdlePingInterval = time.Second
	// MinPingTimeout exceeds two time slices of the Go scheduler.
	MinPingTimeout = 25 * time.Millisecond
	MaxPingTimeout = time.Second
	// FirstPingTimeout is added for a member that has never replied. It may have to read
	// the roster first, and a new owner gets the handshakes of all members at once.
	FirstPingTimeout = time.Second
	// MinRosterRefreshInterval bounds the GETs that peers and unauthenticated callers can cause.
	MinRosterRefreshInterval = 100 * time.Millisecond
)
