# A deletion continued after a restore, and left half of the tenant

**Outcome.** Fixed: a restore first finishes the [job](jobs.md) of the deletion, and no earlier release runs beside a job. The rest of this file describes version 0.4.

**Found by** an independent model-run test of operator tools.

**How it showed.** `delete-parent` was paused between its transactions, and `restore-parent` brought all 1,000 records back. The deletion resumed, deleted 580 of them and a later commit, and succeeded.
A test showed the same for `EraseParent`, for an overwriting import, and without any pause.

**Cause.** Each transaction of a deletion needs a key that has had a value since the start of the call. A restore gives equal values no new version, so those keys still qualified. The deletion wrote the claim key once, and never read it.

**Fix.** An import or restore writes a second key, `oa`, in the transaction that acquires the claim. Each transaction of a tenant's removal reads that key, and stops with `ErrConcurrentWrite` if it has a version after the start of the call.
Whichever of the two commits first decides: an earlier deletion revokes the claim, and an acquisition stops the deletion.

Reading the claim key itself was rejected. Removals write it too, so a deletion and its repetition would have stopped each other (`TestConcurrentRemovalsOfParentSucceed`).

A restore by fa7faaa takes no claim, and its commits look like any client's, so that key does not stop a deletion. The final check of a removal now covers all values from before its last commit, and not only those from before its first.
The removal so reports the remaining records with `ErrConcurrentWrite`, and an erasure does that before it destroys any history.

**Cost.** Each transaction of a tenant's removal reads one more key and its recent versions. An acquisition writes one more key. A deletion of several transactions is refused if a client writes again to a part that it has deleted, before its last commit.

**Tests.** `TestResumedRemovalKeepsRestoredParent`, `TestConcurrentDeletionAndRestoreLeaveWholeParent` and `TestResumedDeletionReportsUnclaimedRestore` failed before the fix.

## The erasure of a stream

A model-run review found that `EraseStream` did not read `oa`. It deleted the events that a restore between its batches had kept, and in the test even succeeded.

**Fix.** Each of its transactions reads that key too. The key also counts for the start timestamp, because in another partition an earlier acquisition could otherwise look later on every repetition.

**Cost.** A restore that excludes the log stops the erasure too.

**Test.** `TestResumedErasureOfStreamKeepsRestoredEvents` failed before the fix, with 0 and 18 of 73 events left.

## A restore by fa7faaa

**Fix.** The batches of a removal commit in key order, and each reads that the keys of the earlier ones have no value. A restore that has written one of those stops the removal.
One that writes none of them is followed by a whole deletion, which is a serial order.
Keeping three batches in parallel was rejected: one of them cannot know that another has committed and been restored.

**Cost.** Three runs each, in virtual time with the standard profile, and with batches forced. A deletion with filters is one transaction, and is unchanged.

| Call | Before | After |
| --- | --- | --- |
| `DeleteParent` of 10,000 records with two indexes | 2.0 to 2.5 s | 3.4 to 3.5 s |
| The same of 40,000 | 5.7 to 6.6 s, up to 5,379 PUTs and LISTs | 10.0 to 10.3 s, up to 7,128 |
| The same while a client keeps writing its first record | 2 calls, 8 s | 20 to 25 calls, 28 to 35 s |
| `EraseStream` of 100 MB | 26 s | 23 to 24 s |

Each refused call deletes at least one batch. Stopping only at a value that the key has had before would spare such a tenant, but an import can write any value.

**Test.** `TestResumedDeletionKeepsRecordsOfUnclaimedRestore` failed before the fix, with 9 of 60 records left.

## What is open

A restore by fa7faaa selects its changes, the deletion then commits, and the restore writes afterwards. Both succeed, and only the selected records exist. `TestDeletionKeepsRecordsOfRunningUnclaimedRestore` is an expected failure.

**No fix exists in version 0.4.** That restore fixes the timestamp of its comparison before it stores anything that names it, so the deletion cannot see it. It never compares again: a conflict only repeats the same writes.
Even a deletion in one transaction can fall into that interval. Only a history floor would stop the restore, and `DeleteParent` must keep the history.
