# Deletion batches ignored subtotals

**Found by** a model-run review: deleting 6,000 records with 100 counted tags each took 106 s.

**Cause of the memory.** Subtotals do not count toward the keys of a transaction, so a batch of 1,024 records wrote up to 100,000 of them as intents.

**Fix.** A batch of a deletion, the expiry, or a tenant's import or restore is halved above 4,096 subtotals, and the next deletion aims for 3,072. The wait for a flush plans each revision once, not at each poll.

| Real processes under `GOMEMLIMIT=256MiB`, one run each on a busy machine | Seconds to delete | Peak MiB | CPU seconds, with the inserts |
| --- | --- | --- | --- |
| Before | 78 | 452 | 131 |
| Bounded batches | 108 | 270 | 139 |
| And one plan per revision | 107 | 270 | 112 |

**Wrong guess.** Smaller batches do not save time, and cost about 40% more here. The profile shows flushes: each spreads its 3,000 subtotals over the whole tree. Inserting the same records takes 50 s.

**Test.** `TestDeletionBatchesFollowCountOfSubtotals`.

**The time follows the job.** One instance in virtual time, with 50 ms per request and 100 tags of its own in each record. One run each:

| Records | CPU seconds to insert | CPU seconds to delete | Virtual seconds to delete | PUTs to delete |
| --- | --- | --- | --- | --- |
| 750 | 2.5 | 3.0 | 3.7 | 913 |
| 1,500 | 5.1 | 6.0 | 6.0 | 1,990 |
| 3,000 | 10.7 | 15.1 | 12.5 | 4,462 |

A subtotal costs 40 to 50 µs to delete and 33 to 36 to insert. The remaining 40% is the price of the bounded memory, so nothing was changed.
