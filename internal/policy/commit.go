package policy

import "time"

// The plan of a commit.
const (
	// MaxRepairCount bounds the reruns of the closure in one attempt.
	MaxRepairCount = 6
	// MaxRepairRunDuration keeps a slow closure from running again while its intents block others.
	MaxRepairRunDuration = 100 * time.Millisecond
	// ReservationLead is how far the clock of a head with unlocked reads is kept ahead of the wall clock.
	ReservationLead = Timeout(600 * time.Millisecond)
	// ReservationIdleTimeout is how long an instance renews after its last unlocked read of the head.
	ReservationIdleTimeout = 2 * time.Second
	// MaxReservationDuration bounds one renewal task. The next attempt that needs the reservation starts another.
	MaxReservationDuration = 10 * time.Minute
	// A call with MinHeldCallSize bytes of large values uploads them ahead, for each head that gets MinHeldPartSize.
	MinHeldCallSize, MinHeldPartSize = 1 << 20, 32 << 10
	// StatusReloadRate is the request rate from which a status object is reloaded during the prewrites.
	StatusReloadRate = 0.25
)
