# A slow removal is refused as concurrent

**Outcome.** Fixed: removals, drops, tenant imports and restores are [jobs](jobs.md). The rest of this file describes version 0.4.

**Fixed** for a store whose clock is behind, and **open** for one that reports no time.

**Found by** an independent model-run test of 9d90aad.

**Symptom.** The store's `Date` was 0.8 to 1.5 s behind, and requests took 120 ms. A tenant command that followed an acknowledged write got `ErrConcurrentWrite` or `ErrParentChanged`. Nothing was lost.

**Cause.** After a slow start, the call dated its start by the lower of its own clock and the store's. That preceded the timestamp of the write.

**Fix.** The lower time applies only if a deletion or claim follows it, and no older value remains. A successful call waits until the store's clock is within 500 ms of its commits, so the next call does not take it for a repetition.

**Tests.** `TestSlowDeletionFollowsEarlierCommitBesideSlowStoreClock`, `TestConsecutiveSlowCallsSucceedBesideSlowStoreClock` and `TestSlowDeletionFollowsReplacedRecordBesideSlowStoreClock` failed before the fix.

**What remains.** A deletion and a write within the lag of the store's clock [look like a repetition](bug-ambiguous-removal-start.md). Without a store time, those of any age do.
That refusal is new, and replaces a lost commit. `TestSlowDeletionFollowsEarlierDeletionWithoutStoreTime` is an expected failure.

A slow drop is also refused if its table or index was created at a clock ahead of the caller's, because that looks like a creation after its start. `TestSlowDropFollowsCreationWithClockAhead` is an expected failure.

So is a tenant import or restore with a slow first read, if the commits that it would replace are ahead of its clock. They look like commits after a repetition by an earlier release.
`TestParentOperationWithSlowFirstReadReplacesEarlierCommit` is an expected failure. With [timely reads](bug-timely-restore-is-refused.md), the call succeeds.

## A repetition can be slow too

Under a plain `go test`, about one run in a hundred of seed 31 of `TestTenants` has a removal refused on every try, also after the faults end. In one such run, each of the last 12 first reads took 0.6 to 2.6 s.
The known heads are read in parallel. Traces of other slow reads of that seed show that the route to a single head can pass through five or more split and merged ones in sequence.

| Failed attempt | Result |
| --- | --- |
| One freshness bound for all heads of the first read | 223 of 925 first reads of that seed took over 500 ms, against 289 of 980. That does not remove the cause |
| Find the routes first, and leave that time out | A stall there goes unnoticed. Four tests failed, such as `TestStalledRemovalKeepsCommitsAfterItsRepetition` |

Even a timely erasure or deletion is refused if a clock ahead of its own has just deleted and written all of its keys. `TestDeletionFollowsReplacementByClockAhead` is an expected failure.
