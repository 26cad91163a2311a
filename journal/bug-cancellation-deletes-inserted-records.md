# A cancellation deleted records that its job never wrote

**Found by** a model-run test on real processes.

**How it showed.** A restore was interrupted, the application inserted 8,000 records, and a second restore deleted some and was canceled. After a retention pass, the cancellation of the first restore deleted those records. A restored backup without history had the same effect.

**Cause.** The second job's reversal was in the first job's batch log, as an insertion. With the earlier versions gone, it looked like the first job's own insertion.

**Fix.** An entry of another writer is transparent: it never starts a run of the job's versions, and it cancels the shortcut for insertions. The entries of version 0.5 have the writer's ID, so the rule covers its jobs. The job also protects its history. See [the design](job-ownership.md).

**Tests.** `TestCancellationInCopyWithoutHistoryKeepsInsertedRecords` and `TestCancellationIsExactAfterRetentionPass` fail without it.

**Cost.** None.
