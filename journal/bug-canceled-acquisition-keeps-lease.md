# A canceled RunWithLease left its lease held

**Found by** a model-run test.

**Symptom.** A cancellation during the commit of the acquisition left the key unavailable for the whole duration. After a lost reply, the call also waited for its own lease to expire.

**Cause.** `RunWithLease` dropped the token of an unknown outcome.

**Fix.** One routine resolves that token and releases whatever the call holds. It runs before each further attempt, and when the call returns.

**Rejected.** Using a lease that the token resolves to. It has had no renewals, so it may be nearly over.

**Tests.** `TestCanceledRunWithLeaseHoldsNoLease` and `TestRunWithLeaseDoesNotWaitForItsOwnLostAcquisition`, which took an hour of virtual time before.

**Cost.** A canceled call can return up to 5 s later while the store is unavailable.

**A fault of this fix.** `RunWithLease` returned the bare timeout of `ResolveToken` in a slow store, and did not retry. `TestDeletions` failed in 5 of 60 seeds. That timeout is now retryable.
