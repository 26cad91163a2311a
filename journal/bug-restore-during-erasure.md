# A tenant restore during an erasure brought the record back

**Outcome.** Fixed: the cutoff of the [job](jobs.md) identifies the retained version, and a restore first finishes the erasure. The rest of this file describes version 0.4.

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

No restore writes raw keys or the records of a dropped table.

**Cost.** `EraseIdempotencyRecord` with a parent takes one more commit. A writer that does not stop during an erasure causes `ErrConcurrentWrite` in more cases.

## A copy of a purged value, without a claim

The third fix needed a claim that the erasure had not revoked itself. It missed a restore by fa7faaa, which takes none, any repeated `EraseParent`, and any repeated `EraseHistory`.

**Failed attempts.** Taking every later value for a copy made a stalled erasure report the writes that followed its successful repetition, and `TestStalledRemovalKeepsCommitsAfterItsRepetition` failed.
A version of the common fence key `te` is no evidence, because the erasure of another record can write it before this purge.

**Fix.** In a group, the fence also writes a marker, whose key has a digest of the erased prefix and the timestamp of the purge. No restore commits a purged value after the first marker that covers it.
An erasure that finds stubs or floors takes every value between its deletion and that marker for a copy. After a crash, that marker is its own. After a successful erasure, it precedes the later writes.
The timestamp is needed because the marker of an `EraseHistory` does not cover the value that it has retained. The condition on the claim is gone.

**Cost.** Each erasure in a group leaves one tombstone with a key of 22 bytes. `EraseRecord` took 47 PUTs and LISTs and 6.3 to 6.5 s, before and after, in three runs each.
An erasure by an earlier release, or one of another prefix, leaves no matching marker. The next erasure of those keys therefore gets `ErrConcurrentWrite` if they are written during it. Its repetition has a marker.

**Tests.** `TestRepeatedErasureReportsUnclaimedCopyOfPurgedValue` failed before the fix for all three calls. `TestErasureOfHistoryAcceptsWriteAfterFinishedErasure` requires that a marker ends the refusals.

## What is open

`EraseHistory` begins, a restore makes an earlier value current, and the erasure crashes. Its repetition retains that value and succeeds. `TestRepeatedErasureOfHistoryReportsCurrentCopy` is an expected failure.

**No complete fix exists.** The first call can crash before it has stored anything. The repetition then gets the same replies as a first call after an intended restore, which must retain the current value.
A refusal of every restored value would not help either: a restore by fa7faaa looks like any put, and so does a client that returns to an earlier value.

A refusal only after a purge without a marker was considered and not built. It leaves every earlier crash, and would refuse each record that an earlier release has erased and a client has written since.
