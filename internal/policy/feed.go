package policy

import "time"

const (
	// FeedSettleDelay is the time in which most intents are resolved, and the clocks of busy heads
	// pass a commit. A feed waits that long before it spends a request on either.
	FeedSettleDelay = Interval(400 * time.Millisecond)
	// FeedRefreshInterval is the longest time between two reads of a head that has a subscription, and
	// between two cursors while only other keys change.
	FeedRefreshInterval = 30 * time.Second
	// FeedProtectionInterval is the time between two checks of a feed's protected timestamp, and the least age of that timestamp.
	FeedProtectionInterval = 2 * FeedRefreshInterval
	// MaxProtectedIdleTime bounds the protection of an idle head's position. One that is older has a policy that keeps it for ProtectionDuration anyway.
	MaxProtectedIdleTime = 4 * FeedProtectionInterval
	// A cursor is at most 1/CursorAgeDivisor of the retained history old, or MinCursorAge. That takes a PUT in an idle head.
	CursorAgeDivisor, MinCursorAge = 8, 5 * time.Second

	// feedPutInterval is the mean time between the PUTs that one feed spends on checkpoints that nobody has asked for.
	feedPutInterval = 500 * time.Millisecond
	// OrderedFeedPutInterval is that time in an ordered feed, whose changes wait for the checkpoints. See journal/change-feed.md.
	OrderedFeedPutInterval = 500 * time.Microsecond
	// RollingFeedAgePerHead times the count of heads is the age from which a wide ordered feed reads a head again.
	RollingFeedAgePerHead = 750 * time.Microsecond
	// A feed reads feedPollCount idle heads per PollInterval, but each within as many intervals.
	// Owners read one per PollInterval for it, but each within FeedRefreshInterval.
	feedPollCount = 8
)

// GetCheckpointDelay returns how long a feed postpones a checkpoint that takes a PUT in each of headCount heads.
func GetCheckpointDelay(headCount int) time.Duration {
	return time.Duration(headCount) * feedPutInterval
}

// GetIdlePollInterval returns the time between the GETs of an idle head in a feed of headCount heads.
// An owner reports its own writes at once, so its GETs find only those of other instances.
func GetIdlePollInterval(pollInterval time.Duration, headCount int, isSubscribed bool) time.Duration {
	cycle := pollInterval * time.Duration(headCount)
	if isSubscribed {
		return max(min(cycle, FeedRefreshInterval), pollInterval)
	}
	return max(min(cycle/feedPollCount, feedPollCount*pollInterval), pollInterval)
}
