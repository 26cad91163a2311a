# A removal among the versions of one key aborted a backup

**Found by** an independent model-run test of backups.

**Symptom.** A backup or export failed with `ErrHistoryUnavailable` if an erasure or a retention pass removed versions of the key that it was writing, and the key had more than 256.

**Cause.** The scan cannot take back versions that it has written, so it failed rather than leave a hole.

**Fix.** The scan reports the key as incomplete. That overtakes the pass, and the next one replaces the key. A backup [exports the part again](bug-older-process-revives-key.md) instead.
The same applies if a key comes under a gap after an increment has skipped some of its versions. An export with `AsOf` has no next pass, and still fails.

**Tests.** `TestRemovalAmongVersionsOfOneKeyDoesNotAbortBackup` fails without the fix. `TestExportReplacesKeyIfRetentionRemovesItsNextVersions` covers retention.

**Rejected.** Ignoring the floor is not enough. If the key was deleted before the backup, the floor is below its timestamp, no pass follows, and the last written version becomes current.

**Cost.** One more pass.
