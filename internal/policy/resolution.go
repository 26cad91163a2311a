package policy

import "github.com/nuvola-fleet/ledger/internal/base/config"

// MaxBatchedValueSize is the size of the largest inserted value whose intent waits for a batch.
const MaxBatchedValueSize = 256

// GetResolveBatchSize returns the count of committed inserts in a head that one PUT
// resolves. Their intents enlarge every GET, by up to about an eighth of settings.FlushSize.
func GetResolveBatchSize(settings *config.Config) int {
	const intentSize = MaxBatchedValueSize + 128
	return min(max(settings.FlushSize/8/intentSize, 2), 8)
}

// ShouldBatch reports whether an instance that has committed insertCount batchable intents leaves the last one
// to a batch. For an instance that writes little, the saved PUTs are not worth its readers' status lookups.
func ShouldBatch(settings *config.Config, insertCount uint64) bool {
	return settings.Peers == nil && insertCount > 4*uint64(GetResolveBatchSize(settings)-2)
}
