# A job wrote a key that a later range deletion had covered

**Found by** a model-run test on real processes.

**How it showed.** The application deleted a range that a killed restore had not reached. The resumed restore wrote its record.

**Cause.** A range deletion gives no version to an absent key.

**Fix.** A range deletion stores its part of the scope in a key of each running job, which `Batch.CheckCutoff` reads. An erasure of a bound interrupts the job, and deletes those keys. See [the design](job-ownership.md).

**Tests.** `TestRestoreKeepsRangeDeletionOfAbsentRecord` fails without it. `TestRestoreIgnoresRangeDeletionsOfOtherKeys` and `TestErasureLeavesNoBoundOfRangeDeletion` guard the new keys, and so does `TestImportWritesKeysBetweenManyDeletedRanges`.

**Cost.** None without a running job. Beside one, a range deletion in its scope also writes the partition of the jobs, and each batch reads all those ranges. A range deletion by version 0.5 is not recorded.
