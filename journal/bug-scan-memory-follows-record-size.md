# A scan's memory followed the size of its records

**Found by** a model-run test on version 0.5: scans of an index or a group, `VerifyIndexes` and the expiry took 1 to 2 GiB when 2,000 records of 500 KiB followed 3,000 small ones.

**Cause.** A page was bounded by a count, which grew while the records were small, and then loaded all its external values at once. Builds, a tenant's import,
restore and cancellation, the conflict check of a raw import, and every transaction that replaces or deletes indexed records had the same fault.
A page also fetched a value once for each entry of a multivalued index.

**Wrong guess.** The first analysis planned to add up the sizes in the references. A reference has no size.

## Options

| Option | Verdict |
| --- | --- |
| Store the size in the reference | It changes the format, and existing values would still lack it |
| Count each reference as 1 MiB | Exact, but records of 5 KB would get transactions of 16 instead of 1,024 |
| A budget in the `context.Context` | Not built: shared calls, such as the load of the catalog, would pass one batch's refusal to other callers |
| **Streams: list the references, and load 16 to 64 distinct values at a time** (`read.ValueLoader`) | Chosen. The count follows the last chunk's sizes, so a chunk has about 16 MiB, and 64 MiB at worst |
| **Batches of jobs: a budget of bytes, and half the batch after a refusal** (`read.RunInParts`) | Chosen. A batch must hold its values until it commits. The budget also fetches each value once |

A transaction of the application cannot be divided. Index maintenance now streams its old records, and keeps only their entries.

`VerifyIndexes` read the record of every entry a second time. It now counts the entries first: if the first pass has confirmed as many, none is an orphan.

## Numbers

Growth of the live heap with 1,500 small records and 384 of 1 MiB, in virtual time with 50 ms per request. The samples miss some short peaks.

| Operation | MiB before | MiB after | Seconds before | Seconds after |
| --- | --- | --- | --- | --- |
| Scan of a group | 387 | 32 | 0.35 | 1.4 |
| Scan of 256 records of an index | 256 | 32 | 0.3 | 1.15 |
| `RestoreParent` that deletes them | 404 | 12 | 3.1 | 13 |
| `DeleteRange` in one transaction | 261 | 4 | 0.9 | 2 |
| `BuildIndex` | 207 | 67 | 21 | 22 |
| `VerifyIndexes` | 258 | 2 | 0.85 | 1.65 |
| `DeleteRangeInBatches` | 205 | 69 | 4.5 | 9.2 |

A scan and a verification of 8 records with 500 entries each took 8,040 GETs, and now take 84.

**Cost.** The seconds above, which assume unlimited bandwidth. A stream of external values has up to 64 GETs in flight instead of 256. Records of up to 4 KiB are not affected.

**Not changed.** `GetRange` and `ListPage` return as many records as the caller asks for, whatever their size.

**Tests.** `TestIndexScanOfLargeRecordsAfterSmallOnesHasBoundedPages`, `TestOperationsOnLargeRecordsAfterSmallOnesHoldBoundedMemory`,
`TestMultivaluedIndexFetchesLargeRecordOncePerPage` and `TestPartsCoverItemsWithinBudget`.
