# A tenant's check omitted the counts

**Found by** a model-run test on real processes.

**How it showed.** A restore to a time before a count was built passed `DryRun`, wrote 19,999 of 20,000 records, and failed on a value that the count refuses.

**Cause.** `checkBatch` computed only the indexes.

**Fix.** It also computes the contributions to counts and sums.

**Tests.** `TestCheckOfRestoreIncludesCounts` fails without it.

**Cost.** No request.
