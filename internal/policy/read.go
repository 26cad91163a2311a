package policy

// Reads.
const (
	// MaxUnlockedCutCount is the count of failed cuts after which a read takes locks.
	MaxUnlockedCutCount = 2
	// MaxHeadReadAhead bounds the heads that a scan loads before it reaches them.
	MaxHeadReadAhead = 64
	// ReadAheadCacheRatio is the cache size divided by the bytes that a scan reads ahead across heads.
	ReadAheadCacheRatio = 8
	// MaxSkippedRecordCount is the count of consecutive idempotency records after which a scan seeks past the rest.
	MaxSkippedRecordCount = 32
)
