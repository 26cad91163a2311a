# A removal deleted a part of an import by an earlier release

**Found by** an independent model-run test of the recent fixes of removals.

**How it showed.** The removal of 3 rows was paused before its first commit, and fa7faaa imported 57 more. The removal resumed and left 39. `EraseStream` succeeded, and a tenant's removal returned `ErrConcurrentWrite`.

**Cause.** A batch with one pending key is deleted whole, and a batch without one is skipped. The scan cut batches by size alone.
[The earlier fix](bug-deletion-continues-after-restore.md) wrongly assumed that a whole deletion follows an import that writes no deleted key.

**Fix.** A full batch is extended to the next value that precedes the call. If there is none within the size of another batch, it returns `ErrConcurrentWrite` instead of committing.
An unlimited extension was rejected, because it has no bound on memory. So was deleting the skipped batches: only a pending key keeps a paused removal from deleting what followed its repetition.

**Cost.** A batch can have twice the size. A removal is refused if adjacent values of the size of one to two batches are written between its start and its scan.

**Test.** `TestResumedRemovalDeletesAllOrNoneOfUnclaimedImport` failed before the fix.

## What is open

If the data already took several batches, or the import writes more than a batch between its keys, the earlier batches commit before the scan reaches the imported values. The call returns `ErrConcurrentWrite`, and has deleted a part of what the import kept.
`TestResumedDeletionOfLargeParentDeletesAllOrNoneOfUnclaimedImport` is an expected failure.

Finishing the scan before the first commit would refuse in time. That was not built, because a call whose scan exceeds its timeout would then never delete anything.
