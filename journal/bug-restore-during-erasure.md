# A tenant restore during an erasure brought the record back

**Found by** an independent model-run test of operator tools.

**Symptom.** `restore-parent` started within a second after `table erase`. Both succeeded, and the erased value was current.
Likewise, a `DeleteParent` that superseded a running import succeeded, and left the records that the import had written since the deletion's start.

**Cause.** A removal keeps the commits after its start, which may follow its repetition. A restore can commit until the end of an erasure, and an import until its claim is revoked.

**Fix.** After those fences, the erasure looks for a later version with an erased value, and the deletion for a value from before the revocation.
Either gives `ErrConcurrentWrite`, and a repetition removes the value. Removing it at once was rejected: a client may have written the same value after a repetition.

**Tests.** `TestErasureReportsValueThatRestoreHasCopied` and `TestDeletionReportsRecordsOfSupersededImport` failed before the fix. `TestErasureOfEventsReportsEventThatRestoreHasCopied` covers the same check in `EraseEvents`.

**Cost.** One more scan of recent versions, and up to 262,144 digests. Above that count, any later value in the erased range causes the refusal.

## The other erasures

The first fix missed three cases. An independent model-run test of operator tools found the first two on real processes, and a model-run review the third.

| Case | Cause | Fix | Test that failed before |
| --- | --- | --- | --- |
| `EraseHistory` of a record | It did not look for copies | In a group, a later version with an erased value is a copy, unless that is also the retained value | `TestErasureOfHistoryReportsValueThatRestoreHasCopied` |
| `EraseIdempotencyRecord` with a parent | A restore takes its deletion for that of an earlier release's `DeleteParent`. It neither fenced restores nor looked for copies | It does both, and takes any later record for a copy | `TestErasureOfIdempotencyRecordReportsCopyOfRestore` |
| The repetition of an erasure that crashed after its purge | The values to compare were gone | If a record or stream has purged versions and its parent has had a claim, any later value is a copy | `TestRepeatedErasureReportsCopyOfPurgedValue` |

No restore writes raw keys or the records of a dropped table. A repeated `EraseHistory` needs no more: it would also keep a value that was restored just before it.

**Cost.** `EraseIdempotencyRecord` with a parent takes one more commit. A writer that does not stop during an erasure causes `ErrConcurrentWrite` in more cases.

## What is open

The third fix needs a claim that the erasure has not revoked itself. It misses a restore by fa7faaa, which takes none, and one that begins between the deletion and the scan of an `EraseParent` that another one overtakes.
Each needs an erasure that crashes between its purge and its fence. `TestRepeatedErasureReportsUnclaimedCopyOfPurgedValue` is an expected failure.

**Tried.** With `EraseParent` included, a stalled erasure reported the writes that followed its successful repetition, and `TestStalledRemovalKeepsCommitsAfterItsRepetition` failed. Dropping the condition on the claim would do the same.
The purge has destroyed what would tell those from a copy. A fence between the start and the write is no evidence either, because an erasure of any other record writes the same key.
