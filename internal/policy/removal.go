package policy

import "time"

// Erasure and retention.
const (
	PurgePollInterval = 50 * time.Millisecond
	// After PurgeTakeoverDelay without a step, a waiter writes the head, which takes over an expired claim.
	PurgeTakeoverDelay = time.Second
	PurgeStallTimeout  = 10 * time.Minute
	// A policy is applied RetentionPassesPerAge times in its shorter age, at intervals from MinRetentionInterval to MaxRemovalDelay.
	RetentionPassesPerAge = 16
	MinRetentionInterval  = time.Second
	// MaxRemovalDelay is how long each of these can keep versions beyond their policy: the wait for the
	// next pass, a feed that makes no progress, and a protection whose expiry no clock of a store confirms.
	MaxRemovalDelay = 24 * time.Hour
	// RetentionLeaseDuration is how long after the death of its instance a pass is taken over.
	RetentionLeaseDuration = time.Minute

	// ProtectionDuration is how long a protected timestamp outlasts its last renewal.
	ProtectionDuration        = 15 * time.Minute
	ProtectionRenewalInterval = ProtectionDuration / 5

	// An export delays erasures after MaxUndelayedPassCount passes. That outlasts its last renewal by ErasureDelayDuration.
	MaxUndelayedPassCount       = 2
	ErasureDelayDuration        = time.Minute
	ErasureDelayRenewalInterval = ErasureDelayDuration / 3
	ErasureDelayPollInterval    = time.Second
)

// GetRegistryBackoff returns the delay after lossCount lost races for the registry, the last of which took attemptTime.
func GetRegistryBackoff(attemptTime time.Duration, lossCount int) time.Duration {
	return max(min(attemptTime, time.Second), time.Millisecond) << min(lossCount, 5) / 2
}
