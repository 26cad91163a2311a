# A resumed backup kept a range that had been erased before the call

**Found by** an independent model-run test of the backup fixes. No release had it.

**Symptom.** A backup with history was interrupted after it had saved a deleted range. The range was erased, and the backup was run again. With no commit in between, the restore had the erased values.

**Cause.** A call ended with any pass at or above the last commit. The erasure of a range without current values commits nothing.

**Fix.** A call never ends with a pass whose start was stored before the call. Every part of its last pass is therefore read after the call began.

**Tests.** `TestResumedBackupHasErasureThatCommittedNothing` fails without the fix. The comparison with the last commit now matters only if the PUT of a pass's start is delayed, which `TestBackupHasCommitThatPrecedesDelayedPassStart` covers.

**Cost.** One LIST per call. A call that resumes or joins a pass adds an increment in an idle database too.
