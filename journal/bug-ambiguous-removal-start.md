# A removal cannot always tell that its first read followed its repetition

**Outcome.** Fixed: removals, drops, tenant imports and restores are [jobs](jobs.md). The rest of this file describes version 0.4.

**Partly open.** Found by model-run reviews of the [fixes for stalled removals](bug-command-stalls-in-open.md).

**How it showed.** An erasure, or a tenant's deletion, import or restore, stalled before its first read. Its repetition succeeded, and a client wrote. The first call resumed and replaced that commit.

**Cause.** The call has stored nothing yet, and its first read shows the same state as that of a call which began after the write. Only time tells the two apart.

| Case | Fix | Test that failed before |
| --- | --- | --- |
| Everything ended within 500 ms | No call commits within 500 ms of its start | `TestFirstReadDirectlyAfterRepetitionKeepsLaterCommits` |
| The clock of the repetition or the writer was behind | The call also waits for its lag behind the store's clock, and ends by advancing the clocks of its heads | `TestStalledFirstReadKeepsLaterCommitsAtAnyClockOffsets` |
| The store reports no time | A slow call takes a deletion or claim of any age for its repetition | `TestStalledFirstReadKeepsLaterCommitWithoutStoreTime` |
| fa7faaa takes no claim | An import or restore stops if its check finds that another call has made one of its changes, and a different commit has followed. It creates no key that has had a value since that check | `TestStalledParentOperationKeepsCommitAfterUnclaimedRepetition`, `TestResumedParentOperationKeepsDeletionAfterUnclaimedRepetition` |
| The repetition by fa7faaa changes nothing | An import or restore stops if the parent equalled its target at its start, so that it would replace only later commits | `TestStalledParentOperationKeepsCommitAfterRepetitionWithoutChange` |
| The stalled call undoes its first writes, on which that repetition relies | The undo first finds a change that nobody has made. Every repetition makes it, so each transaction of the undo reads that key, and stops once it is made | `TestRefusedParentOperationKeepsResultOfUnclaimedRepetition`, `TestResumedUndoKeepsResultOfUnclaimedRepetition` |

The tests of the last three rows model fa7faaa with ordinary transactions. The first version of the check for its changes took the writes and the undo of a failed call for a repetition,
so `TestRepetitionWritesWhatWasUndoneDuringItsCheck` failed in some runs. It now ignores the versions before an undo.

**Cost.** Every call takes at least 500 ms, plus the possible offset of its clock from the store's. A removal takes one more PUT per head. A transaction of an import or restore
that creates keys scans their new versions. A writer that happens to make one of its changes can cause `ErrParentChanged`. An undo reads the changes once more, up to the first that was not made. Some slow calls are [refused needlessly](bug-slow-store-clock-refuses-removal.md).

**What remains.** Take two runs. In one, the repetition and the write follow the start of the call. In the other they precede it, and the clocks are offset so that all timestamps
and readings are equal. The call must keep the value in the first run, and remove it in the second. It receives the same replies in both if:

1. The repetition does not wait, as in fa7faaa, and the write follows the start by less than the clocks' offset (`TestDeletionWithClockAheadKeepsCommitAfterUndelayedRepetition`).
   After a first read within 500 ms, only an erasure or deletion on a store with a time consults its clock: see the attempts below.
2. The repetition deletes nothing, and no store time bounds the lead of the call's clock (`TestErasureOfAbsentRecordKeepsLaterCommitWithoutStoreTime`).
   Only a refusal of every slow call would be safe.

Both tests are expected failures. No rule is right in both runs, so the only safe answer is a refusal in both. Its repetition gets the same replies, and is refused too.
Clocks may differ by any amount, and fa7faaa advances no clock of a head, so no age of a write excludes case 1. A key that was ever deleted and written again could then never be erased.
In case 2 the call sees one value and nothing else, as does the erasure of any record. On a store without a time and with slow requests, nothing could be erased.

An undo that commits between the check of a repetition by fa7faaa and that one's last write still takes back records that it has found equal. That release reads nothing that the undo could change in order to stop it.
`TestUndoKeepsRecordsOfRunningUnclaimedRepetition` is an expected failure.

Case 1 also applies to [drops](bug-stalled-drop.md): a stalled `DropTable` destroys the table that was created after its repetition. `TestStalledDropKeepsTableAfterUndelayedRepetition` is an expected failure.

**Failed attempt.** The undo was first omitted as soon as another call had made any one of the changes. That failed `TestParentOperationAndItsUndoKeepConcurrentCommits`.

**Attempts to consult the clock after a timely first read.** Both ran against all tests of `internal/engine/removal`, and the second was kept. They help only as far as the clocks agree.

| Variant | Expected failures that passed | Harm |
| --- | --- | --- |
| Every call dates its start as a slow one does | Those of the deletion and the drop after an undelayed repetition | Six other tests failed with needless refusals, such as `TestParentMovesToAnotherDatabase` |
| Only a `Deletion` on a store with a time lowers `StartBounds.Min` to its own clock | That of the deletion | No other test failed. But after a put, a deletion and a put by an instance whose clock was 0.3, 1 or 1.9 s ahead, a timely `EraseRecord` or `DeleteParent` got `ErrConcurrentWrite` without any concurrent call. At 0.1 s it succeeded |

That refusal ends once the offset has passed (`TestDeletionFollowsReplacementByClockAhead`), and replaces a lost commit. `TestDeletionKeepsCommitAfterUndelayedRepetition` failed before it.
With it, 200 seeds of `TestTenants`, 600 of `TestRemovals` and 100 of `TestLifecycle` passed. On real processes, an independent test lost 0 of 40 later commits instead of 37.
It also had 14 of 25 erasures refused instead of 1, on a key that alternates puts and deletions.

That test found a regression too: after an import with a timestamp an hour ahead, every removal was refused. The comparison is now omitted if the newest commit is over 2 s ahead of the clock (`TestRemovalFollowsImportWithFutureTimestamp`).
In such a database case 1 remains: a second test lost 79 of 80 later commits there.
An earlier model-written case then had an erasure refused directly after a bulk load, whose floor was less far ahead. A timely call now ignores the floor of a load; `TestErasureDirectlyFollowsLoadAheadOfClock` failed before.
