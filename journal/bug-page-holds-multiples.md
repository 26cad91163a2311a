# A page held multiples of its result

**Found by** a model-run review of [what the fix of the scans had left](bug-scan-memory-follows-record-size.md).

**Causes.** A decoded entry points into the payload of its leaf. A page of an index, or across parents, could therefore retain a leaf of 32 KiB for each record of one byte.
A page also kept all stored values until it had copied or decoded the last.

| Option | Verdict |
| --- | --- |
| End a page early at a count of bytes | Not built. Version 0.5 documents that `ListPage` returns 100 entries and a cursor, so a program may take a short page for the last. `GetRange` has no cursor |
| Copy every entry out of its leaf | Not built. It costs two allocations per record in the usual page of 50, which retains under 2 MiB |
| **Copy in reads of over 128 keys and across parents, and drop each value once it is converted** | Chosen |

| Growth of the live heap, MiB | Before | After |
| --- | --- | --- |
| 1,536 scattered records of one byte, by an index | 37 to 50 | 4 or less |
| The same across parents, in either direction | 49 to 50 | 3 or less |
| 48 records of 1 MiB | 96 | 49 |

**What stays.** The result itself, and the bodies of up to 256 GETs. A read-write transaction keeps its first ranges for a repetition.
A `GetRange` without a limit loads 10,001 values before it returns `ErrTooLarge`, which is no more than an accepted call holds.

**Tests.** `TestPageOfScatteredRecordsDoesNotRetainTheirLeaves` and `TestPageOfLargeRecordsHoldsOneCopyOfEach` failed before.
