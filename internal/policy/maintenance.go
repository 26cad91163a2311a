package policy

import "time"

const (
	// MaxShortCallCount is the count of calls up to which a new instance may belong to a command or a function.
	MaxShortCallCount = 8
	// MaxShortLifetime is the uptime from which an instance counts as long-lived with any count of calls.
	MaxShortLifetime = Timeout(2 * time.Second)
	// ObligationTimeout bounds the time that a call spends on maintenance after its own work,
	// and that of a sweep beside an application. The next flush continues such a sweep.
	ObligationTimeout = Timeout(5 * time.Second)
	// OverloadTimeout is how long a write waits for another instance to flush a full head, or to finish the merge of a frozen one.
	OverloadTimeout = Timeout(time.Second)
	// MinExpiredIntentCount expired intents in a head, or MinExpiredIntentSize bytes of them, make a short-lived writer clear them.
	MinExpiredIntentCount = 16
	MinExpiredIntentSize  = 64 << 10
	// AbandonedHoldAge is the age from which a sweep aborts a hold that keeps garbage. A slower upload then starts again.
	AbandonedHoldAge = 150 * time.Second
)

// Splits by reads, merges of emptied heads, and the directory.
const (
	// Many instances complete a sample at about the same time, and one split is enough.
	ReadSplitProbability = 0.125
	// MaintenanceTimeout bounds one background task.
	MaintenanceTimeout = 2 * time.Minute
	// DirectoryRefreshInterval is the mean least time between an instance's reloads of one page.
	DirectoryRefreshInterval = time.Second
	// DirectoryRepairDelay is the mean time that the instance that split a head gets to publish it.
	DirectoryRepairDelay = 8 * time.Second
)
