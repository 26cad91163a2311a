# The memory of a tenant's erasure had no limit

**Found by** an independent model-run review of the measurements: `erase-parent` took 267 MiB for 100,000 members, and 686 MiB for a million.

**Cause.** The collected entry keys already had a limit of 24 MiB, which their copies multiply. The purges had none: the erasure gave one to up to 256 heads of each index
at once, and each step of those holds up to 128 leaves of both trees.

**Fix.** The purges of an erasure together hold the leaves of at most 16 full steps. A head with few erased entries counts only for those.

**Test.** `TestErasureCompactsBoundedCountOfHeads` failed before the fix.

| Members, with two indexes | Peak live heap before | After |
| --- | --- | --- |
| 250,000 | 247 MiB | Not measured |
| 1,000,000 | 434 MiB | 461 MiB |
| 2,000,000 | Not measured | 524 MiB |

Each is one run on a bulk-loaded file store, from `GODEBUG=gctrace=1`. I expected a gain at a million members, and there is none.
The limit matters only for indexes with many partitions, which I did not measure.

**Growth with the tenant.** A later model-run review asked whether those 500 MiB still grow. With the records they do not, but they did with the partitions.
The deletion that precedes the purges starts a step in every head of the tenant at once, each with up to 128 leaves.

| Members, with two indexes | Partitions of the tenant | Peak live heap | With shared leaves |
| --- | --- | --- | --- |
| 1,000,000 | As loaded | 482 MiB | Not measured |
| 4,000,000 | As loaded | 490 MiB | Not measured |
| 1,000,000 | Split at 63 keys | 976 and 1,006 MiB | 412 MiB |

Each is one run of `EraseParent` on a bulk-loaded file store. The rest is mostly the collected keys with their copies, the read-ahead of the scan, and the cache.

Beyond four, the deletion steps of an instance now share the leaves of four. `TestRangeDeletionCompactsBoundedCountOfLeaves` failed before that.
A step still reads at least three leaves and the nodes above them, about as a flush of that head does. Letting steps wait instead was rejected, because each holds the claim that its head's flushes need.
The last row took 989 steps instead of 404, and 245 s instead of 248 on a busy machine.

**Records of version 0.1.** For records without manifests, as version 0.1 wrote them, a deletion keeps the tenant's entry keys from one scan of each index.
The [fix for restores](bug-restore-parent-memory.md) limits those to 64 MiB for each index (`TestEntryScanFindsEveryEntryInBoundedMemory`).

**Cost.** An erasure that fills the steps of more than 16 heads takes proportionally longer.
