package policy

import "time"

// Requests that a head cannot take yet.
const (
	// FullHeadTimeout is how long a write waits for a full head to be flushed.
	FullHeadTimeout = Timeout(time.Second)
	// UnattendedRequestTimeout is how long a combiner keeps a request that it cannot apply.
	UnattendedRequestTimeout = Timeout(3 * time.Second)
	// DeniedLockBackoff is the mean delay between the cuts of a reader whose PUTs the store rejects.
	DeniedLockBackoff = Timeout(50 * time.Millisecond)
)
