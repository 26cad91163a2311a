# An erasure that ran during a backup was undone by the restore

**Found by** an independent model-run test of open leads; the index case while fixing it.

**Symptom.** The erased value was back after all steps of the runbook.

**Cause.** The runbook repeated only the erasures that were requested after the restored timestamp. A repetition could miss something too: the processes of a backup can read an index before
the erasure has purged it, and the manifests afterwards, and the erasure finds entries through manifests.

**Fix.** The runbook repeats every erasure that had not returned when the backup began. No backup can do without that rule, because a requested erasure may not have sent its first request yet.
In a restored database, an erasure scans the indexes if its records have a stub or an erasure floor from before the restore.

**Tests.** `TestRepeatedErasureFindsEntriesThatBackupSavedDuringTheFirst` fails without the fix.

**Cost.** Such an erasure reads the whole indexes of its tables.
