# A deletion continued after a restore, and left half of the tenant

**Found by** an independent model-run test of operator tools.

**How it showed.** `delete-parent` was paused between its transactions, and `restore-parent` brought all 1,000 records back. The deletion resumed, deleted 580 of them and a later commit, and succeeded.
A test showed the same for `EraseParent`, for an overwriting import, and without any pause.

**Cause.** Each transaction of a deletion needs a key that has had a value since the start of the call. A restore gives equal values no new version, so those keys still qualified. The deletion wrote the claim key once, and never read it.

**Fix.** An import or restore writes a second key, `oa`, in the transaction that acquires the claim. Each transaction of a tenant's removal reads that key, and stops with `ErrConcurrentWrite` if it has a version after the start of the call.
Whichever of the two commits first decides: an earlier deletion revokes the claim, and an acquisition stops the deletion.

Reading the claim key itself was rejected. Removals write it too, so a deletion and its repetition would have stopped each other (`TestConcurrentRemovalsOfParentSucceed`).

A restore by fa7faaa takes no claim, and its commits look like any client's, so it cannot stop a deletion. The final check of a removal now covers all values from before its last commit, and not only those from before its first.
The removal so reports the remaining records with `ErrConcurrentWrite`, and an erasure does that before it destroys any history.

**Cost.** Each transaction of a tenant's removal reads one more key and its recent versions. An acquisition writes one more key. A deletion of several transactions is refused if a client writes again to a part that it has deleted, before its last commit.

**Tests.** `TestResumedRemovalKeepsRestoredParent`, `TestConcurrentDeletionAndRestoreLeaveWholeParent` and `TestResumedDeletionReportsUnclaimedRestore` failed before the fix.
`TestResumedDeletionKeepsRecordsOfUnclaimedRestore` is an expected failure for the restore by fa7faaa.
