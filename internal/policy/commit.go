package policy

import "time"

// The plan of a commit.
const (
	// MaxRepairRunDuration keeps a slow closure from running again while its intents block others.
	MaxRepairRunDuration = 100 * time.Millisecond
	// ReservationLead is how far the clock of a head with unlocked reads is kept ahead of the wall clock.
	ReservationLead = Timeout(600 * time.Millisecond)
	// A call with MinHeldCallSize bytes of large values uploads them ahead, for each head that gets MinHeldPartSize.
	MinHeldCallSize, MinHeldPartSize = 1 << 20, 32 << 10
	// StatusReloadRate is the request rate from which a status object is reloaded during the prewrites.
	StatusReloadRate = 0.25

	// MaxIndirectViewAge is the age of a cached indirect head up to which a conditional Commit does not read it again.
	MaxIndirectViewAge = 5 * time.Second
	// MaxSmallCount is the count of reads, or of writes, up to which a transaction is small. It also bounds the unlocked reads of any transaction.
	MaxSmallCount = 8
	// MinPrecedentCount exceeds 1, so that a sequential writer does not follow its own unresolved intent forever.
	MinPrecedentCount = 2
)
