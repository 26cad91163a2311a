package policy

import "time"

// The fitness of a member for work. Package placement has the rules.
const (
	FitnessCheckInterval = 100 * time.Millisecond
	// MinUnfitTime is how long a member stays without work after its first fault has ended.
	MinUnfitTime = time.Second
	// A lag is compared with that of ComparedPeerCount peers once it has lasted for LagWindow, or sooner if it is high.
	LagWindow         = time.Second
	ComparedPeerCount = 7
	// ProbedPeerCount peers show whether a fault of the store connection or of the network is this instance's own.
	ProbedPeerCount = 3
	// MinProbeInterval is the least time between two comparisons that need requests or pings.
	MinProbeInterval = 2 * time.Second
	// FaultMemory is how long a fault that a member shares with its peers keeps it from probing the store or changing the roster.
	FaultMemory = time.Minute
)

// The coordinator.
const (
	// PlanInterval is between its checks for unfit members. One that is unreachable for as long loses its units. Callers fail over sooner.
	PlanInterval = 250 * time.Millisecond
	// BalanceInterval is the least time between other changes, and between its GETs for an operator's change.
	BalanceInterval = time.Second
)

// Pings. These timings depend on the network between peers, and not on the store.
const (
	// MinPingTimeout exceeds two time slices of the Go scheduler.
	MinPingTimeout = 25 * time.Millisecond
	// MaxPingTimeout is also allowed for a first handshake. A member that is unreachable for as long becomes a suspect.
	MaxPingTimeout = time.Second
	// MaxPingBackoff bounds the backoff between pings of a member that is down, and the wait for a late reply.
	MaxPingBackoff = 2 * MaxPingTimeout
	// IdlePingInterval is the mean time between the pings of an idle instance.
	IdlePingInterval = time.Second
)
