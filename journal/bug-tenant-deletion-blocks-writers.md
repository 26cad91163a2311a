# The deletion of a large tenant blocks other tenants' writes

**Open.** No fix was attempted: it changes the conflict rules of a head, and there was no time to verify that.

**Found by** the model that [built the deletion](tenant-operations.md#deleting-a-parent).

**Symptom.** From the prewrites of `DeleteParent` until its intents are resolved, every write of an index entry in that table waits. A call with a shorter timeout gets `ErrRetryable`.
This needs a tenant with at least one entry for every four leaves of the index.

**Cause.** Such a tenant's entries are removed by one range deletion over the whole index, with a filter on the record key. Conflicts are decided by its range alone.

**Possible fixes.** Letting writes that the filter does not select pass the intent needs new rules for conditions, validation and the order of timestamps, and every
instance that writes the head has to apply them. Deleting in batches, as for a small tenant, blocks nobody. It took 24 s instead of 1.1 s for 100,000 records,
and rewrote most leaves of the unique index with each flush.

**Test.** `TestDeletionOfParentBlocksNoOtherParent` is an expected failure.
