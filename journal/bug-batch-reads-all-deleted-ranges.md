# Each batch of a job reads all its deleted ranges

**Status.** The memory is bounded. The time is open.

**Found by** a model-run review. An unfinished import or restore [stores each range](bug-job-writes-range-deleted-key.md) that the application deletes in its scope. Each of its batches,
and each erasure beside an import, read all of them into one sorted set.

**Fix of the memory.** They read 2,048 at a time, and keep one flag per key of the batch. The erasure now also sees a bound that lies inside another range, which the set had merged away.

| Option for the time, compared by reasoning | Why not |
| --- | --- |
| Store the ranges in key order | Their bounds would become keys, and so start keys and separators, which an erasure would have to find |
| Join ranges above a count | The job would skip keys that nobody has deleted |
| Append the ranges, and cache them in the job | The memory would grow again, and a repeated deletion would add an entry each time |

**Failed attempt.** Keys that begin with the start of their range, so that a batch reads only the ranges that start at or below its last key. Of 1,000 ranges, it read 1 for the first key, 500 for the middle one and 1,000 for the last.
That halves the time and keeps its growth, because a range with any lower start may cover the batch. Disjoint ranges would need joining, so concurrent deletions would conflict. It was discarded.

**Tests.** `TestDeletedRangesAreReadInPages`. `TestBatchReadsOnlyDeletedRangesNearItsKeys` is an expected failure.
