# The deletion of a large tenant blocks other tenants' writes

**Outcome.** Fixed: the [job](jobs.md) always deletes in batches. The rest of this file describes version 0.4.

**Open.** One attempt was discarded.

**Found by** the model that [built the deletion](tenant-operations.md#deleting-a-parent).

**Symptom.** From the prewrites of `DeleteParent` until its intents are resolved, every write of an index entry in that table waits. A call with a shorter timeout gets `ErrRetryable`.
This needs a tenant with at least one entry for every four leaves of the index.

**Cause.** Such a tenant's entries are removed by one range deletion over the whole index, with a filter on the record key. Conflicts are decided by its range alone.

**Possible fixes.** Letting writes that the filter does not select pass the intent needs new rules for conditions, validation and the order of timestamps, and every
instance that writes the head has to apply them. Deleting in batches, as for a small tenant, blocks nobody. It took 24 s instead of 1.1 s for 100,000 records,
and rewrote most leaves of the unique index with each flush.

**Attempt.** With batches for every tenant (`prefersFilters` always false), the expected failure and all other tests of package `table` passed. It was discarded for the cost above:
other writers would be spared a wait of about a second, and every large deletion would take about twenty times as long and rewrite the indexes that they use. The new conflict rules were not attempted, because they change the commit protocol.

**Test.** `TestDeletionOfParentBlocksNoOtherParent` is an expected failure.
