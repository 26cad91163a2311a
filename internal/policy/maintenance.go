package policy

import "time"

const (
	// MaxShortCallCount is the count of calls up to which a new instance may belong to a command or a function.
	MaxShortCallCount = 8
	// MaxShortLifetime is the uptime from which an instance counts as long-lived with any count of calls.
	MaxShortLifetime = Timeout(2 * time.Second)
	// ObligationTimeout bounds the time that a call spends on maintenance after its own work.
	ObligationTimeout = Timeout(5 * time.Second)
	// OverloadTimeout is how long a write waits for another instance to flush a full head.
	OverloadTimeout = Timeout(time.Second)
	// MinExpiredIntentCount expired intents in a head, or MinExpiredIntentSize bytes of them, make a short-lived writer clear them.
	MinExpiredIntentCount = 16
	MinExpiredIntentSize  = 64 << 10
	// SweepDuration is how long a sweep beside an application runs before it records its progress. The next flush continues it.
	SweepDuration = Timeout(5 * time.Second)
)
