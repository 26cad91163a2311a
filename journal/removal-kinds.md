# One value for each cause of a floor

**Problem.** `RemovalTrimmed` stood for retention, for a drop, for the cleanup of job definitions, and for erasures that a head had joined above 256 ranges. Each reader had to tell them apart
by a second condition, and four did not: [the standby, the feed, the listing and the merge of increments](bug-erasure-taken-for-trim.md).

| Option | Verdict |
| --- | --- |
| Add the missing condition to each reader | Rejected. A drop and a trim of the same table had equal floors, so no condition existed |
| Give a drop `RemovalErased` | Rejected on paper. Its floor would be joined with others and lose its pattern, and the readers that accept erasures would export a part of a dropped table |
| New stored values under format 4 | Rejected on paper. A database in format 3 would keep every bug, and each head, request, purge log and export would need a gate |
| **Distinct values in memory, and one decoder** | Chosen. A joined floor and a job's cleanup follow from stored fields, so old data gets its exact value. A drop sets a bit of the pattern that version 0.5 preserves and ignores |

The values ascend, so a later trim no longer replaces a joined erasure. The drops of version 0.5 still decode as trims.

**One routine.** `EraseVersions` has every step, for a job's first call, a resumed job and a standby. It reads the format marker itself. The store's own copies are discarded once, in the job's cleanup.
The first version did that in every call of the routine, which on Azure lists the whole database each time.

**Wrong guess.** The simulation was expected to pass with a limit of 1 or 2 floors. It found no wrong answer, but 9 of 30 tenant seeds met the refusal of a tenant between two erased ones.
That led to [narrower floors](bug-erasure-hides-other-reads.md#narrower-floors). The simulation accepts such a refusal only if a stored head has a joined floor that applies to the keys.

## Cost

`go test ./internal/jobs/removal -v -run 'TestMeasureOperations/(tables|keys)' -args -removal.records=10000`, one run each, in virtual time:

| Call | Version 0.5 | Now | PUTs and LISTs |
| --- | --- | --- | --- |
| `EraseKey` | 6.44 s | 6.48 s | 25, 25 |
| `EraseRange` | 6.48 s | 6.66 s | 408, 413 |
| `EraseRecord` | 8.24 s | 8.28 s | 65, 65 |
| `EraseParent` | 14.06 s | 13.88 s | 4,819, 4,818 |
| `DropTable` | 11.91 s | 12.09 s | 1,884, 1,710 |
| `DropIndex`, which now [rewrites the manifests](bug-dropped-index-keeps-values.md) | 7.49 s | 12.23 s | 539, 1,640 |

A drop that erases start keys also merges those partitions. That was not timed.
