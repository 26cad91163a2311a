# A removal is refused as concurrent if the store's clock is behind

**Open.** There was no time for a fix. It is a cost of 9d90aad, which stays because the bug that it fixed lost commits.

**Found by** an independent model-run test of that commit.

**Symptom.** The store's `Date` was 0.8 to 1.5 s behind, and requests took 120 ms. A tenant command that followed an acknowledged write got `ErrConcurrentWrite` or `ErrParentChanged`. Nothing is lost.

**Cause.** After a slow start, the call dates its start by the lower of its own clock and the store's. That precedes the timestamp of the write.

**Test.** `TestSlowDeletionFollowsEarlierCommitBesideSlowStoreClock` is an expected failure.
