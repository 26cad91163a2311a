package policy

import "time"

// Retries and hedges of store requests.
const (
	// StoreRequestTimeout bounds one request, and so the hedges that are outstanding at once.
	StoreRequestTimeout = 20 * time.Second
	// RequestDrainTimeout delays the cancellation of a request that is no longer needed. That
	// would replace each slow request with a dial, while the server still works on it.
	RequestDrainTimeout = time.Second
	// MaxHedgeDelay is the age of an operation's last request from which the next needs no token.
	MaxHedgeDelay = 2 * time.Second
	// OverdueHedgeDelayCount hedge delays without a reply count as a refusal. A congested object gets no hedge sooner.
	OverdueHedgeDelayCount = 4
)

// MinGuessSampleCount is the count of requests from which GuessRoundTrip applies. The first includes a dial.
const MinGuessSampleCount = 3

// GuessRoundTrip returns the round trip of a store of which only the median of a few requests is known.
// That is ReferenceRoundTrip unless the median rules it out.
func GuessRoundTrip(median time.Duration) time.Duration {
	if median > ReferenceRoundTrip {
		return min(2*median, MaxRoundTrip)
	}
	return min(max(4*median, minRoundTrip), ReferenceRoundTrip)
}

// GetHedgeDelay returns how long to wait for the reply to a request of bodySize bytes before sending another.
func GetHedgeDelay(roundTrip time.Duration, bodySize int) time.Duration {
	const minDelay, bytesPerSecond = 10 * time.Millisecond, 20 << 20
	return max(roundTrip*9/8, minDelay) + time.Duration(bodySize)*time.Second/bytesPerSecond
}

// GetStoreBackoff returns the mean wait after a store error that follows retryCount others. A request
// that isShared by many instances backs off little: it is one among thousands, and their polls last until it succeeds.
func GetStoreBackoff(retryCount int, isShared bool) time.Duration {
	limit := time.Second
	if isShared {
		limit = 40 * time.Millisecond
	}
	return min(10*time.Millisecond<<min(retryCount, 7), limit)
}

// The interval between an instance's GETs of a congested object is a moving average of its refusals. That
// converges to the same value in every instance. A rate that halves with each refusal leaves some at the minimum.
const (
	// An object is no longer congested below MinPacingInterval, or CongestionExpiry after its last GET was due.
	MinPacingInterval = 60 * time.Millisecond
	CongestionExpiry  = 2 * time.Second
	// maxAnsweredInterval bounds the interval after a reply.
	maxAnsweredInterval = 500 * time.Millisecond
	// CongestedWriteGetCount is the count of paced GETs within which a write's outcome is almost always known.
	CongestedWriteGetCount = 6
)

// GetMaxPriorityDelay bounds the time between two requests that decide the outcome of a commit, with remaining until its
// deadline. Their count grows with the logarithm of the timeout, and only a commit that stays in doubt sends the later ones.
func GetMaxPriorityDelay(remaining time.Duration) time.Duration {
	return max(remaining.Abs()/8, MinPacingInterval)
}

// CountWriteRoundTrips returns the count of median round trips below which the outcome of a write is unlikely to be known.
func CountWriteRoundTrips(isCombined bool, saturation float64) int {
	count := 1
	if isCombined {
		count = 5 // The outbox's PUT, LIST and GET, and the head's PUT and GET.
	}
	if saturation >= MaxSpeculativeSaturation {
		count = 2*count + 4
	}
	return count
}

// IncreasePacingInterval returns the interval after a refusal.
func IncreasePacingInterval(interval time.Duration) time.Duration {
	return min(interval+100*time.Millisecond, time.Second)
}

// IsQueuedReply reports whether a GET of a congested object has waited in the store's queue. While that queue is
// full, the head's PUTs and flushes are slow, so the head stays large and its GETs keep the queue full. The
// bound on sinceRefusal ends the congestion of an object that is slow for another reason.
func IsQueuedReply(latency, minMedian, sinceRefusal time.Duration) bool {
	return minMedian > 0 && latency > 2*minMedian && sinceRefusal < 5*time.Second
}

// ExtendPacingInterval returns the interval after a queued reply.
func ExtendPacingInterval(interval time.Duration) time.Duration {
	return min(interval+40*time.Millisecond, maxAnsweredInterval)
}

// DecreasePacingInterval returns the interval after replyCount consecutive replies. It falls
// faster with each, so that the congestion ends about 2 s after the overload.
func DecreasePacingInterval(interval time.Duration, replyCount int) time.Duration {
	const maxReplyCount = 12
	return min(interval, maxAnsweredInterval) * time.Duration(max(maxReplyCount-replyCount, 0)) / maxReplyCount
}

// MaxSpeculativeSaturation is the saturation from which no request is sent only to save time.
const MaxSpeculativeSaturation = 0.5

// GetSaturation is 1 or more if the store as a whole seems overloaded: if refusedShare of the operations had
// HTTP 503, or if the median GET takes so much longer than minMedian that it probably waits in a queue.
func GetSaturation(refusedShare float64, median, minMedian time.Duration) float64 {
	// minQueuedMedian keeps the variation of a fast store from counting.
	const saturatedShare, minQueuedMedian = 0.25, 250 * time.Millisecond
	return max(refusedShare/saturatedShare, float64(median)/float64(max(4*minMedian, minQueuedMedian)))
}

// Budgets of extra requests, and latency estimates.
const (
	RepliesPerHedge = 16
	MaxHedgeBurst   = 16
	// A repeat costs RepeatCost, and an answer after one refunds twice that. The budget
	// therefore lasts while half of the repeats succeed. Any other answer refunds 1.
	RepeatCost     = 256
	MaxRepeatBurst = 16
	// MaxDuplicateLateness ends the duplication for an operation that is long by nature.
	MaxDuplicateLateness = 4
	MaxSwapPollCount     = 3
	// A sample renews the estimate after EstimateInterval samples or MaxEstimateAge.
	EstimateInterval = 16
	MaxEstimateAge   = time.Second
	// LatencySampleLifetime lets an instance that sends few requests forget a slow period.
	LatencySampleLifetime = 10 * time.Second
	// The requests in flight while a process is frozen seem to take as long as that
	// lasted. These bounds keep them from stretching every timer afterwards.
	MaxMedianRatio = 4
	MaxRoundTrip   = 2 * time.Second
)
