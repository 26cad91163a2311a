# An edited cursor read deleted and replaced values

**Found by** a model-run test of version 0.5.

**Symptom.** A client put an earlier timestamp into its page cursor and recomputed the CRC. The next page had values that had ended before the first page. A feed cursor allowed the same.

**Cause.** Nothing authenticated a cursor.

**Fix.** From format 4 on, both kinds are [signed](signed-cursors.md).

**Cost.** One HMAC to issue a cursor and one to check it, and no request. A feed cursor of an ancestor takes one more GET. Listings that span finalization start again.

**Tests.** `TestForgedPageCursorIsRefused`, `TestInstancesFromBeforeFinalizationSignAndVerifyPageCursors` and `TestForgedFeedCursorIsRefusedInDatabaseAndCopies`.
The test of the stored fixtures required an old page cursor to work after finalization. It now requires that before, and the refusal after.
