# After a restore without history, a history looked complete

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A key with three versions listed only the last, without a `gap`.

**Cause.** `findHistoryGap` ignored the floor of a restore.

**Fix.** It ignores only the floor of `table.BulkLoad`, below which nothing is missing.

**Tests.** `TestHistoryStartsWithGapAfterRestoreWithoutHistory` fails without the fix.

**Cost.** Every history of such a database starts with a gap, as under a retention policy, because any key may have been deleted before the backup.
