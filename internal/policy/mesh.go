package policy

import "time"

// RosterPollInterval is the mean time between GETs of the roster while no peer reports a change.
// It sets the cost of membership, so it does not depend on the store.
const RosterPollInterval = 4 * time.Second

// A member proves every ProofInterval that it can still write the store, which costs one PUT and two GETs.
// It becomes a suspect after ProofAttemptCount failures in a row.
const (
	ProofInterval     = time.Minute
	ProofAttemptCount = 2
)

// A caller's fallback to the store.
const (
	// MaxOwnerCount is how many members a caller tries.
	MaxOwnerCount = 8
	// An instance stops calling members once IsolationPeerCount have become unreachable over PeerSilenceTimeout, with no reply of any.
	IsolationPeerCount = 3
	PeerSilenceTimeout = Timeout(300 * time.Millisecond)
	// After a second isolation within FlapMemory, it calls members again only once they have been reachable for as long.
	FlapMemory = 3 * time.Second
	// A new instance uses the store for MaxUnjoinedCallCount calls. Later ones wait until it has joined, or is JoinWaitTimeout old.
	MaxUnjoinedCallCount = 32
	JoinWaitTimeout      = Timeout(3 * time.Second)
	// MaxPartialViewRetryCount is how often a read gets a new partial view after its revision has expired at the owner.
	MaxPartialViewRetryCount = 3
)

const (
	// PeerCallTimeout bounds a call to a member that still answers pings.
	PeerCallTimeout = Timeout(5 * time.Second)
	// PeerConnectTimeout bounds a ping that may include a handshake.
	PeerConnectTimeout = Timeout(2 * time.Second)
	// JoinTimeout is how long a join record waits, while the roster does not change, for another member to admit it.
	JoinTimeout = Timeout(time.Second)
	// JoinListDelay is the time between the LISTs of a member that admits others. It scales as JoinTimeout does.
	JoinListDelay = JoinTimeout / 10
	// LeaveTimeout bounds each of up to MaxLeaveAttemptCount attempts to leave the roster. Close stops after one that times out.
	LeaveTimeout         = Timeout(400 * time.Millisecond)
	MaxLeaveAttemptCount = 8
	// EvictionDelay lets a live suspect poll the roster and clear the suspicion.
	EvictionDelay = Timeout(RosterPollInterval*3/2) + 3*JoinTimeout
	// EvictionStagger is the time in which a member that is closer to a failed one can change the roster first.
	EvictionStagger = Timeout(time.Second)
)

// ConnectLagFactor times the lag separates two handshakes that no call needs, so that they use only idle CPU time.
const ConnectLagFactor = 16
