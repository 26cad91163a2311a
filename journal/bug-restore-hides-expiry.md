# A restore without history hid expired appends

**Found by** a model-run review of restores, and reproduced in a test.

**Symptom.** An append was overwritten, and later ones expired. A listing after it got `ErrHistoryUnavailable` on the source, and skipped them on the restored database.

**Cause.** Without tombstones, a listing assumes that appends expire oldest first. An overwritten one has a new age.

**Fix.** Exports, backups and restores without history keep the expiry of an append that follows a value of its prefix. Earlier full exports still lack it.

**Rejected.** Refusing every listing after a rewritten append. That would break the paging of imported logs.

**Test.** `TestRestoreWithoutHistoryReportsExpiryAfterOverwrittenAppend` fails without the fix.

**Cost.** A full export without history reads each head once more, and the history of partitions in which an append has expired.
