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

	// MaxIndirectViewAge is the age of a cached indirect head up to which a conditional Commit does not read it again.
	MaxIndirectViewAge = 5 * time.Second
	// MaxSmallCount is the count of reads, or of writes, up to which a transaction is small.
	MaxSmallCount = 8
	// MinPrecedentCount exceeds 1, so that a sequential writer does not follow its own unresolved intent forever.
	MinPrecedentCount = 2
	// AddContentionMemory outlasts a stall of the adds to a key, after which they must not all become intents.
	AddContentionMemory = 10 * time.Second
	// BusyKeyAge is the age of a key's previous version below which an intent on that key would probably block another writer.
	BusyKeyAge = Interval(500 * time.Millisecond)
	// MaxUnlockedReadCount bounds what readers of a pending intent have to check.
	MaxUnlockedReadCount = 8
)
