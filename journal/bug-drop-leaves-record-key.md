# A dropped table left record keys in the checkpoints of its builds

**Found by** an independent model-run test of removals.

**How it showed.** After `DropTable` and a full sweep, the store and every export still had the last key of each page that a `BuildIndex` had visited.

**Cause.** Checkpoints are stored outside the table's range. Only the erasure of a tenant or a stream looked for them.

**Fix.** A drop erases the checkpoints that name one of its records, before it removes the schema. That includes those of indexes that were dropped earlier.

**Test.** `TestDropOfTableRemovesItsKeysFromBackfillCheckpoints` failed before the fix.

**Cost.** One scan of the checkpoints, and one more erasure if the table has had a build. Tables that an earlier release has dropped keep their checkpoints.
