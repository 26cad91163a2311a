package policy

import "time"

// Erasure and retention.
const (
	PurgePollInterval = 50 * time.Millisecond
	// After PurgeTakeoverDelay without a step, a waiter writes the head, which takes over an expired claim.
	PurgeTakeoverDelay = time.Second
	PurgeStallTimeout  = 10 * time.Minute
	// A policy is applied RetentionPassesPerAge times in its shorter age, within these intervals.
	RetentionPassesPerAge = 16
	MinRetentionInterval  = time.Second
	MaxRetentionInterval  = 24 * time.Hour
	// RetentionLeaseDuration is how long after the death of its instance a pass is taken over.
	RetentionLeaseDuration = time.Minute
)
