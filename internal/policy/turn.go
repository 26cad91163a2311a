package policy

import "time"

const (
	// MaxTurnDuration bounds a turn, whose holder runs application code.
	MaxTurnDuration = time.Second
	// MaxTurnWait bounds one request for a turn. It is below PeerCallTimeout. A repeated request keeps its priority.
	MaxTurnWait = 2 * time.Second
	// TurnReadTime is added to the turn of a holder that has to read the key itself.
	TurnReadTime = Interval(100 * time.Millisecond)
	// HotKeyMemory is for how long after contention an instance's closures ask for a key's turn before they read it.
	HotKeyMemory = 30 * time.Second
	// MaxTurnRetryCount is how many attempts of a call rely on the owner's turns before it backs off or takes locks.
	MaxTurnRetryCount = 8
)

// GetHoldTimeout returns for how long an owner waits for a closure whose last turn took previous.
// That is what the others lose if its instance dies or pauses.
func GetHoldTimeout(previous time.Duration) time.Duration {
	const slack = 10 * time.Millisecond
	return min(2*previous+slack, MaxTurnDuration)
}

// MaxBlindWriteLossCount replaces MaxTurnRetryCount for a call that loses to writers without reads.
// Its first turn usually fails, because the owner has not tracked the key's queued Commits until then.
const MaxBlindWriteLossCount = 3

// Queued Commits.
const (
	// ChainRetention outlasts the PUTs of the queued Commits on any store that is usable.
	ChainRetention = 2 * time.Second
)
