package policy

// The sizes of an index build. Each PUT of a head carries all its intents, so few large transactions cost less than many small ones.
const (
	// BackfillBatchSize is the most records in one transaction.
	BackfillBatchSize = 2048
	// BackfillParentCount is the most parents in one transaction. Each may have its own partition.
	BackfillParentCount = 128
	// BackfillEntrySize is the most bytes of entries in one transaction, unless it has one record.
	BackfillEntrySize = 256 << 10
	// BackfillValueSize is the bytes of external values that the concurrent transactions share.
	BackfillValueSize = 64 << 20
	// An index is split into BackfillPartitionCount partitions once its build has listed BackfillSpreadCount records.
	BackfillSpreadCount, BackfillPartitionCount = 8192, 8
	// BackfillWidth is the count of concurrent transactions from then on. Before, it is NarrowBackfillWidth, whose intents fit in one head.
	BackfillWidth, NarrowBackfillWidth = 16, 4
)
