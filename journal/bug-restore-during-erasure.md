# A tenant restore during an erasure brought the record back

**Found by** an independent model-run test of operator tools.

**Symptom.** `restore-parent` started within a second after `table erase`. Both succeeded, and the erased value was current.
Likewise, a `DeleteParent` that superseded a running import succeeded, and left the records that the import had written since the deletion's start.

**Cause.** A removal keeps the commits after its start, which may follow its repetition. A restore can commit until the end of an erasure, and an import until its claim is revoked.

**Fix.** After those fences, the erasure looks for a later version with an erased value, and the deletion for a value from before the revocation.
Either gives `ErrConcurrentWrite`, and a repetition removes the value. Removing it at once was rejected: a client may have written the same value after a repetition.

**Tests.** `TestErasureReportsValueThatRestoreHasCopied` and `TestDeletionReportsRecordsOfSupersededImport` failed before the fix. `EraseEvents` has the same check, whose refusal has no test.

**Cost.** One more scan of recent versions, and up to 262,144 digests. Above that count, any later value in the erased range causes the refusal.
