# `RestoreParent` brought back an expired value

**Found by** an independent model-run test of data removal, on real processes.

**Symptom.** A session expired and its key was written again. A restore to a time before the expiry made the expired token current, with a new age.

**Cause.** The restore looked for an expiry only in the newest version of a key.

**Fix.** An expiry in any version since the restored time leaves the record as it is. A record that was absent at that time is still deleted.

**Test.** `TestRestoreKeepsRecordThatWasWrittenAfterItsExpiry`. **Cost.** None: the restore already read those versions.
