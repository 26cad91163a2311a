# A removal deleted a part of an import by an earlier release

**Outcome.** Fixed: a [job](jobs.md) deletes exactly the values up to its cutoff, and no earlier release runs beside it. The rest of this file describes version 0.4.

**Found by** an independent model-run test of the recent fixes of removals.

**How it showed.** The removal of 3 rows was paused before its first commit, and fa7faaa imported 57 more. The removal resumed and left 39. `EraseStream` succeeded, and a tenant's removal returned `ErrConcurrentWrite`.

**Cause.** A batch with one pending key is deleted whole, and a batch without one is skipped. The scan cut batches by size alone.
[The earlier fix](bug-deletion-continues-after-restore.md) wrongly assumed that a whole deletion follows an import that writes no deleted key.

**Fix.** A full batch is extended to the next value that precedes the call. If there is none within the size of another batch, it returns `ErrConcurrentWrite` instead of committing.
An unlimited extension was rejected, because it has no bound on memory. So was deleting the skipped batches: only a pending key keeps a paused removal from deleting what followed its repetition.

**Cost.** A batch can have twice the size. A removal is refused if adjacent values of the size of one to two batches are written between its start and its scan.

**Test.** `TestResumedRemovalDeletesAllOrNoneOfUnclaimedImport` failed before the fix.

## The refusal came too late

**Found by** a second independent model-run test. A tenant had 3 rows, and fa7faaa imported 97 between and after them. The removal returned `ErrConcurrentWrite`, and left 50.

**Cause.** The earlier batches committed before the scan reached the values that it refused. The scan also counted the idempotency records, which a deletion keeps.

**Fix.** At its first batch boundary, the removal adds up the values that were written since its start. If they would fill a batch, it finishes the scan before its first commit, and keeps only the boundaries in memory.
Always finishing the scan first was rejected: a call whose scan exceeds its timeout would never delete anything. `TestDeletionBesideWriterCommitsBeforeEndOfScan` fails with that variant.

**Cost.** A removal of several batches scans the versions since its start once. If those fill a batch, its timeout must cover the whole scan.
`DeleteParent` of 40,000 records with two indexes and forced batches succeeded in one call in each case. One run each, in virtual time with the standard latency:

| Writer of that tenant | Before | After |
| --- | --- | --- |
| None | 10.7 s | 10.2 s |
| Keeps adding records at the end | 10.9 s | 11.2 s |
| Keeps writing the last record | 11.7 s | 11.5 s |
| Writes 200 scattered records with wide index values, once | 10.9 s | 11.1 s |

**Tests.** `TestResumedDeletionOfLargeParentDeletesAllOrNoneOfUnclaimedImport`, `TestResumedDeletionDeletesAllOrNoneOfInterleavedImport` and `TestResumedDeletionIgnoresSizeOfIdempotencyRecords` failed before the fix.

## What is open

A removal of several batches is paused after the snapshot of its scan. An overwriting import or a restore by fa7faaa keeps records of the next batch, deletes every record of a later one, and adds others to that.
The removal deletes the kept records, skips the added ones, and a tenant's returns `ErrConcurrentWrite`. `TestResumedDeletionDeletesAllOrNoneOfOverwritingImport` is an expected failure.

The added records cannot be deleted, because a repetition and a later client's writes leave the same versions in that batch.

**Failed attempt.** The removal always finished its scan first, and each batch read the first key of every later one, and stopped if one had no value. That test then passed.
But a tenant of 40,000 records whose client kept deleting records was refused 14 times in a row, where it now takes one call. It also failed `TestDeletionBesideWriterCommitsBeforeEndOfScan`.

## A batch outgrew its transaction

**Found by** an independent model-run test of imports and removals. A deletion of 50 large rows was paused during its scan, and fa7faaa imported 19,950 more. Two batches committed, the last returned `ErrTooLarge`, and 19,958 rows remained.

**Cause.** The removal noticed the later values, but finished the scan of a snapshot that lacked them.

**Fix.** It restarts the scan once instead, and so refuses before its first commit. That costs a second read of one batch.
Some removals that deleted such values in an oversized batch are now refused, and must be repeated.

**Still open.** An import that follows the check at the first batch boundary has the same effect. Dividing the oversized batch cannot help, because a part without a pending key must not be deleted.
A check in the first transaction would only narrow the interval, unless it read the whole tenant and so conflicted with every writer. Neither was built.

**Tests.** `TestDeletionPausedInScanKeepsAllOfLargeImport` failed before the fix, and the case with real processes now keeps all 20,000 rows. `TestDeletionPausedInFirstBatchKeepsAllOfLargeImport` is the expected failure.
