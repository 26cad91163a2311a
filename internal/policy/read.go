package policy

import "time"

// Reads.
const (
	// MinSharedLookupCount is the count of intents with one status object from which a read gets all statuses of that in one call.
	MinSharedLookupCount = 3
	// MaxHeadReadAhead bounds the heads that a scan loads before it reaches them.
	MaxHeadReadAhead = 64
	// ReadAheadCacheRatio is the cache size divided by the bytes that a scan reads ahead across heads.
	ReadAheadCacheRatio = 8
	// MaxSkippedRecordCount is the count of consecutive idempotency records after which a scan seeks past the rest.
	MaxSkippedRecordCount = 32

	PrefetchTimeout = 2 * time.Second
	// MaxPrefetchedHeadCount is the count of heads up to which the first table call of an instance prefetches a namespace.
	MaxPrefetchedHeadCount = 4
	// MaxMissedWriteCount is how many writes a cached head may have missed for its trees to be probably current.
	MaxMissedWriteCount = 4
	// MaxPartialViewCount is the count of entries up to which a peer's bytes cost less than GETs of whole nodes.
	MaxPartialViewCount = 256
	// MaxSentIntentSize bounds the bytes of large intents in the reply to a read.
	MaxSentIntentSize = 256 << 10
	// MaxPinnedViewCount is the count of partial views of one head after which a closure loads that whole head.
	MaxPinnedViewCount = 16
)
