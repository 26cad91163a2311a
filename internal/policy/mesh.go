package policy

import "time"

// The roster.
const (
	// RosterPollInterval is the mean time between GETs of the roster while no peer reports a change.
	// It sets the cost of membership, so it does not depend on the store.
	RosterPollInterval = 4 * time.Second
	// maxRosterPollInterval includes the jitter.
	maxRosterPollInterval = RosterPollInterval * 3 / 2
	// MinRosterRefreshInterval bounds the GETs that peers and unauthenticated callers can cause, and the LISTs of join records.
	MinRosterRefreshInterval = 100 * time.Millisecond
	// RosterCheckInterval is the mean time between checks for members to suspect or evict.
	RosterCheckInterval = 500 * time.Millisecond
	// RosterChangeTimeout is the time that a member gets to change the roster, lost races included. Another one then takes over.
	RosterChangeTimeout = Timeout(time.Second)
	// EvictionDelay lets a live suspect poll the roster and clear the suspicion.
	EvictionDelay = RosterPollTimeout(maxRosterPollInterval) + RosterPollTimeout(JoinTimeout)
	// UncontendedEvictionDelay lets it do so if no other PUT replaces the roster meanwhile.
	UncontendedEvictionDelay = RosterPollTimeout(maxRosterPollInterval) + RosterPollTimeout(RosterChangeTimeout)
	// MaxSuspicionDelay bounds the backoff for a member that is alive but unreachable.
	MaxSuspicionDelay = 10 * time.Minute
)

// GetSuspicionRefreshInterval returns for how long a member ignores its peers' reports of a later roster after one in which only suspicions
// have changed. Those change ten times per second while a zone is cut off, and the downloads grow with the square of memberCount.
func GetSuspicionRefreshInterval(memberCount int) time.Duration {
	return min(time.Duration(memberCount)*3*time.Millisecond, RosterPollInterval/2)
}

// RosterPollTimeout is a Timeout that includes one interval between polls of the roster. That part does not grow on a slower store.
type RosterPollTimeout time.Duration

// GetDuration implements Delay.
func (t RosterPollTimeout) GetDuration(roundTrip time.Duration) time.Duration {
	return maxRosterPollInterval + (Timeout(t) - Timeout(maxRosterPollInterval)).GetDuration(roundTrip)
}

// A member proves every ProofInterval that it can still write the store, which costs one PUT and two GETs.
// It becomes a suspect after ProofAttemptCount failures in a row. While all the members that one member has just checked
// fail, it checks ProofBatchGrowth times as many of the next ones at once.
const (
	ProofInterval     = time.Minute
	ProofAttemptCount = 2
	ProofBatchGrowth  = 16
)

// A caller's fallback to the store.
const (
	// PeerCallTimeout bounds a call to a member that still answers pings.
	PeerCallTimeout = Timeout(5 * time.Second)
	// MaxOwnerCount is how many members a caller tries.
	MaxOwnerCount = 8
	// An instance stops calling members once ProbedPeerCount have become unreachable over PeerSilenceTimeout, with no reply of any.
	PeerSilenceTimeout = Timeout(300 * time.Millisecond)
	// After a second isolation within FlapMemory, it calls members again only once they have been reachable for as long.
	FlapMemory = 3 * time.Second
	// A new instance uses the store for MaxUnjoinedCallCount calls. Later ones wait until it has joined, or has tried for JoinTimeout.
	MaxUnjoinedCallCount = 32
	JoinTimeout          = 3 * RosterChangeTimeout
	// MaxPartialViewRetryCount is how often a read gets a new partial view after its revision has expired at the owner.
	MaxPartialViewRetryCount = 3
)
