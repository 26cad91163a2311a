# An erasure left an earlier index value in a restored database

**Found by** independent model-run tests of backups and of removals.

**Symptom.** After a restore from increments without history, `EraseRecord` succeeded, and an earlier email address stayed as the key of a tombstone.

**Cause.** The restore stored the tombstones of the increments, but only the last manifest of each record. An erasure finds entries through manifests.

**Fix.** Without history, a chain now builds what a full backup does, which has no tombstones. For databases that were restored earlier, an erasure looks for tombstones below the floor of the restore in each of its indexes, and purges them all.

**Tests.** `TestErasureAfterRestoreWithoutHistoryLeavesNoIndexKey` and `TestRestoredDatabaseAnswersAsItsSourceOrRefuses` fail without the fix.

**Rejected.** An unconditional purge of the whole index, as after retention, would rewrite each of its heads in every erasure.

**Cost.** In a database that was restored without history, an erasure reads the restored index entries that have ended since.
