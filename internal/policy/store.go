package policy

import (
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
)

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
	// MaxUrgentRetryCount retries fail once in a thousand times if the store admits a tenth of the GETs. Further ones have the usual backoff.
	MaxUrgentRetryCount = 64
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

// GetMinPutInterval returns the least time between the tries of a refused PUT that is not shared. Its body has crossed the store's link.
func GetMinPutInterval(bodySize int) time.Duration {
	return min(time.Duration(bodySize)*time.Second/minUploadRate, MaxHedgeDelay/2)
}

// EstimateWriteTime returns the time below which the outcome of a write is unlikely to be known. pacingInterval is between the GETs of its head.
func EstimateWriteTime(roundTrip, pacingInterval time.Duration, isCombined, isOverloaded bool) time.Duration {
	const pacedGetCount = 4
	count := 1
	if isCombined {
		count = 5 // The outbox's PUT, LIST and GET, and the head's PUT and GET.
	}
	if isOverloaded {
		count = 2*count + 4
	}
	return max(time.Duration(count)*roundTrip, pacedGetCount*pacingInterval)
}

// IsStall reports whether silence, a time with requests and without a reply, is too long for a store with slowRoundTrip.
func IsStall(silence, slowRoundTrip time.Duration) bool {
	// A shorter silence may be the first round trip of a store that has become slow, whose samples the estimate needs.
	const minSilence = time.Second
	return silence > max(MaxMedianRatio*slowRoundTrip, minSilence)
}

// GetMaxLag returns the scheduling delay from which an instance refuses work. In peer mode it first gives
// up its heads: its own calls are a small part of an owner's load, and a limit would make them wait for seconds.
func GetMaxLag(settings *config.Config) time.Duration {
	if settings.Peers != nil {
		return 4 * min(settings.MaxSchedulingDelay, time.Hour)
	}
	return settings.MaxSchedulingDelay
}

// GetStartupDuplicateCount returns how many further GETs accompany each of the first StartupGetCount. A member's first read
// descends a coarse tree, which is deeper, and its process is long-lived, so that the GETs cost nothing per call. See journal/first-read.md.
func GetStartupDuplicateCount(settings *config.Config) int {
	if settings.Peers != nil {
		return 3
	}
	return 1
}

// Duplicate requests and latency estimates.
const (
	// MaxDuplicateLateness ends the duplication for an operation that is long by nature.
	MaxDuplicateLateness = 4
	MaxSwapPollCount     = 3
	// StartupGetCount is how many of its first GETs a new instance duplicates.
	StartupGetCount = 16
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
