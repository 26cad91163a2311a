# MaxAge removed a deletion of an absent key long before its age

**Found by** a model-run test on real processes.

**Symptom.** Under `MaxAge` 64 s, such a deletion was a gap after 20 s.

**Cause.** A trim compared a tombstone only with `MaxEndTimestamp`, which is one pass ago if `HistoryAge` is not set.

**Fix.** A deletion that ends a value is removed with that value, in the same compaction step. Any other deletion by an application stays until it has the age of a value.

**Rejected.** Giving every deletion its own age. An expiry deletes manifests and index entries with plain tombstones, so their keys would outlast the record by another `MaxAge`.

**Tests.** `TestMaxAgeKeepsDeletionOfAbsentKeyForItsAge` fails without the fix. `TestMaxAgeRemovesRecentDeletionWithItsValue` guards the other half of the rule.

**Cost.** Those tombstones stay for `MaxAge`. So does the deletion of an event if a step ends between it and its value. An instance of version 0.5 that compacts the head still removes them early.
