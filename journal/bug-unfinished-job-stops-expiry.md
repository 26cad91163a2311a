# An unfinished job kept due records from expiring

**Found by** a model-run test on real processes.

**How it showed.** The due records of a killed import stayed, and `ApplyExpiry` returned nil.

**Cause.** The expiry left out a running job's keys for an hour, and its versions for good, because the job would take the deletion for a later commit.

**Fix.** The deleting transaction adds itself to the job's batch log as a transparent writer. The job still replaces the record, and its cancellation still returns the earlier value. Both postponements are deleted.

**Tests.** `TestDueRecordsOfUnfinishedJobExpire` fails without it. `TestCancellationRevertsVersionThatHasExpired` replaces a test that required the due record to stay.

**Cost.** Beside an unfinished job, a batch of the expiry may also write the partition of the jobs.
