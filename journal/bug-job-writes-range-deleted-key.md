# A job wrote a key that a later range deletion had covered

**Found by** a model-run test on real processes.

**How it showed.** The application deleted a range that a killed restore had not reached. The resumed restore wrote its record.

**Cause.** A range deletion gives no version to an absent key.

**Fix.** A range deletion adds its part of the scope to one value of each running job, which `Batch.CheckCutoff` reads. The value is deleted when the job stops running, so an erasure leaves none of its bounds. See [the design](job-ownership.md).

**Tests.** `TestRestoreKeepsRangeDeletionOfAbsentRecord` fails without it. `TestRestoreIgnoresRangeDeletionsOfOtherKeys` and `TestErasureLeavesNoBoundOfRangeDeletion` guard the new value.

**Cost.** None without a running job. Beside one, range deletions in its scope conflict with each other. Above 64 KiB of ranges, neighbours are joined, and the job may stop at a key between them. A range deletion by version 0.5 is not recorded.
