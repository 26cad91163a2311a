# A small export exhausted the memory of an import

**Found by** a model-run test of version 0.5.

**Symptom.** A Zstandard file of 200 KB with 16,000 history floors ended an import under a limit of 1 GB.

**Cause.** Records are streamed, but the other lines are kept until the end, and nothing bounded them.

**Fix.** One `transfer.MemoryBudget` of 256 MiB per input counts floors, replaced ranges, erased keys, headers, the declared size of the ancestors and settings, a tenant's collections, and the records that wait for an origin.
A bound has at most 8 KiB, an export continues at most 32 times, and a collection has at most 4,096 indexes and key types. Overlapping floors take quadratic time, so their pairs are counted first. A segment of a backup expands to at most 64 MiB.

**Rejected.** A budget that grows with the file's size never refuses a real export, but lets a large file do the same harm, and a restore has no such size.

**Cost.** An export with over about 400,000 floors or 2.7 million erased keys is refused. A backup has a budget for each part.

**Not bounded.** An import into an existing database holds a few keys per stream. Each continuation of a compressed export has its own decoder, with a window of up to 128 MiB.

**Tests.** `TestImportRefusesUnboundedMetadata`, `TestParentImportRefusesUnboundedMetadata` and `TestOversizedSegmentIsCorrupt`.
