package policy

import "time"

// Requests that a head cannot take yet.
const (
	// UnattendedRequestTimeout is how long a combiner keeps a request that it cannot apply.
	UnattendedRequestTimeout = Timeout(3 * time.Second)
	// BlockedCommitTimeout is how long an owner keeps a blocked Commit. A running blocker is resolved within that time.
	BlockedCommitTimeout = Interval(300 * time.Millisecond)
)

// MayWaitForFlush reports whether a call of age, with remaining until its deadline, repeats a wait for a full head that
// has ended after waited. Each large transaction fills a head, so several of them wait for several flushes.
func MayWaitForFlush(waited, age, remaining time.Duration) bool {
	return waited >= time.Duration(OverloadTimeout) && age < remaining/2
}
