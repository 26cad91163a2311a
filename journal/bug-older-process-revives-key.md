# A backup that version 0.2 continued restored an erased key as a current value

**Found by** an independent model-run test of the backup fixes. No release had it.

**Symptom.** A range erasure removed a deleted key with more than 256 versions while a backup was saving it. A process of version 0.2 wrote the next pass. The restore had the key, with a value from the middle of its history.

**Cause.** [An earlier fix](bug-removal-aborts-history-backup.md) stored the truncated history, and a list of keys for the next pass to replace. Version 0.2 ignored that list.

**Fix.** A backup exports such a part again at the same timestamp, and stores its result only when no history is truncated. The list is gone.

**Test.** `TestBackupNeedsNoLaterPassToReplaceTruncatedHistory` fails without the fix.

**Rejected.** Carrying the list across the older passes, with a refusal in the restore, would not protect a restore by version 0.2.

**Cost.** One more export of the part. The segments of the abandoned attempt stay at the URL. After 32 attempts the backup fails with `ErrRetryable`.
