# A removal cannot always tell that its first read followed its repetition

**Partly open.** Found by model-run reviews of the [fixes for stalled removals](bug-command-stalls-in-open.md).

**How it showed.** An erasure, or a tenant's deletion, import or restore, stalled before its first read. Its repetition succeeded, and a client wrote. The first call resumed and replaced that commit.

**Cause.** The call has stored nothing yet, and its first read shows the same state as that of a call which began after the write. Only time tells the two apart.

| Case | Fix | Test that failed before |
| --- | --- | --- |
| Everything ended within 500 ms | No call commits within 500 ms of its start | `TestFirstReadDirectlyAfterRepetitionKeepsLaterCommits` |
| The clock of the repetition or the writer was behind | The call also waits for its lag behind the store's clock, and ends by advancing the clocks of its heads | `TestStalledFirstReadKeepsLaterCommitsAtAnyClockOffsets` |
| The store reports no time | A slow call takes a deletion or claim of any age for its repetition | `TestStalledFirstReadKeepsLaterCommitWithoutStoreTime` |
| fa7faaa takes no claim | An import or restore stops if its check finds that another call has made one of its changes, and a different commit has followed. It creates no key that has had a value since that check | `TestStalledParentOperationKeepsCommitAfterUnclaimedRepetition`, `TestResumedParentOperationKeepsDeletionAfterUnclaimedRepetition` |

The last two tests model fa7faaa with ordinary transactions. The first version of that check took the writes and the undo of a failed call for a repetition,
so `TestRepetitionWritesWhatWasUndoneDuringItsCheck` failed in some runs. It now ignores the versions before an undo.

**Cost.** Every call takes at least 500 ms, plus the possible offset of its clock from the store's. A removal takes one more PUT per head. A transaction of an import or restore
that creates keys scans their new versions. A writer that happens to make one of its changes can cause `ErrParentChanged`. Some slow calls are [refused needlessly](bug-slow-store-clock-refuses-removal.md).

**What remains.** Take two runs. In one, the repetition and the write follow the start of the call. In the other they precede it, and the clocks are offset so that all timestamps
and readings are equal. The call must keep the value in the first run, and remove it in the second. It receives the same replies in both if:

1. The repetition does not wait, as in fa7faaa, and the write follows the start by less than the clocks' offset (`TestDeletionKeepsCommitAfterUndelayedRepetition`).
   A first read within 500 ms consults no clock at all. That part is a choice: the comparison would refuse most erasures of a busy key's history.
2. The repetition deletes nothing, and no store time bounds the lead of the call's clock (`TestErasureOfAbsentRecordKeepsLaterCommitWithoutStoreTime`).
   Only a refusal of every slow call would be safe.

Both tests are expected failures. An import or restore of fa7faaa that changes nothing leaves no trace either.

**Failed attempt.** A call that resumes after its first writes still undoes those, although a repetition by fa7faaa relies on them. Omitting the undo on the same evidence
failed `TestParentOperationAndItsUndoKeepConcurrentCommits`, and was removed. This case has no test.
