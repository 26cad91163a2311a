# A resumed import replaced a later commit

**Found by** a model-run test on real processes.

**How it showed.** After one kill, the repetition of `ledger import --overwrite` replaced a value that the application had committed meanwhile. Without `--overwrite`, it wrote a key that had been deleted meanwhile.

**Cause.** Only the jobs of tenants compared a key with the cutoff.

**Fix.** Every batch of every import, restore and cancellation calls `Batch.CheckCutoff`. A raw import skips such a key, completes, and returns `ErrConcurrentWrite` with the count, as a removal does. Stopping instead would let one write end a large import for good. The first version also took a deletion by `MaxAge` for a later commit, which an independent test showed. An import now ignores those (`TestImportReplacesValueThatExpiresAfterItsStart`).

**Tests.** `TestResumedImportKeepsLaterCommits` fails without it, in all five cases.

**Cost.** 20,000 records take 15% to 23% longer: see [the design](job-ownership.md).
