# Two imports of one key undid each other, or left it behind

**Found by** a model-run test on real processes.

**How it showed.** The cancellation of a killed import deleted 4,000 keys of a later, completed one. In another order, two canceled imports left 4,000 keys and reported none. A test written for the fix showed the same for the gap of a stream, and for a key that the first import had deleted.

**Cause.** An import without `Overwrite` ran beside others, and had its own rule for their values. That rule looked up only the batches of the other job itself, and its rewrite of an equal value was in no log of the other job.

**Fix.** `ReadHolders` answers with the code of the cancellation which jobs would revert a key. An import takes over from the holders that its check finds, as any other job does. A batch that meets another holder gets `ErrKeyExists` with its ID. Beside another import, gaps are written again, and so are the equal values that it may still replace: an independent test showed a resumed import replacing 50 of those (`TestResumedImportKeepsEqualValuesOfCompletedImport`). A cancellation copies its log to the imports that ran beside its job, because version 0.5 has left such pairs. They must be canceled newest first.

**Tests.** `TestCancellationKeepsImportThatFollowsCanceledOne`, `TestCancellationsOfTwoImportsOfOneKeyLeaveEarlierState`, `TestBatchIsRefusedKeysOfImportThatStartedAfterItsCheck`, `TestImportsThatEarlierReleaseRanSideBySideAreCanceled` and `TestCancellationKeepsGapOfCompletedImport` fail without it.

**Cost.** Of two concurrent imports with a common key, one stops. Imports of interleaved keys still both complete.
