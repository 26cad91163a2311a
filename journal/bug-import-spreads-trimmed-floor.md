# An import spreads a trimmed floor to the keys of other partitions

**Found by** an independent model-run test of merges. Version 0.3 (fa7faaa) has it too.

**Symptom.** After `ledger export --history` and `ledger import`, the copy refuses a feed's cursor with `ErrHistoryUnavailable`, although the source accepts it.
The feed's partition was idle while its policy trimmed another. A copy by `ledger backup` and `ledger restore` accepted the cursor.

**Cause,** by reading. A trimmed floor has the policy's scope, and only its head's range limits it. `visitVersions` in `internal/read` collects the floors without that range.

**Failed attempt.** The export restricted each trimmed floor that is no erasure to the range of its partition. The copy then accepted the cursor.
But the bounds are the source's start keys, and the copy's head had an erased identifier as such a bound (`TestImportedFloorHasNoErasedStartKey` fails with the attempt).
An export and an import are the only way to remove [such a start key](bug-start-key-keeps-identifier.md), so that is worse than a refused cursor.

**Rejected,** by reasoning. A bound from an exported key would [outlast that key's erasure](bug-pass-after-merge-ends-reader.md) in the copy.
A bound that is too short to identify anybody cannot separate partitions with a longer common prefix.
Each variant also gives the copy a floor for each policy in each of the source's partitions, and nothing joins those.

**Test.** `TestImportKeepsFloorFromKeysOfOtherPartitions` is expected to fail.

## How it ended

An import still spreads the floor. But from version 0.5 the position of an idle partition advances, so the copy accepts a feed that has stopped for less than the `HistoryAge`.
The test now uses such a checkpoint. An older position may still be refused only in the copy.

## What is open

A position that is older than the `HistoryAge` is still refused, so the test has its first input again and is expected to fail. Its variant with a recent checkpoint passes under another name.
The highest timestamp of a removed version would make that input pass, and fail again beside any busier neighbour, so it was not stored.

## A second attempt

Since version 0.5 an erasure removes start keys, so the restriction of each trimmed floor to its partition was tried again. The expected failure and `TestImportedFloorHasNoErasedStartKey` then both passed.
But a later erasure in the copy left the source's start key in a floor, because it looks only for the start keys of the copy's own heads. `TestErasureInImportedDatabaseLeavesNoStartKeyOfSource` shows that with the attempt, which was therefore discarded.
A fix needs an erasure that also searches the bounds of floors in heads outside its ranges, and a copy that an earlier release loads would still keep them.
