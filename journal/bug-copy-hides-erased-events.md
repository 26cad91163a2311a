# A consumer of a copy skipped erased events

**Found by** model-run tests of standbys and of thresholds.

**Symptom.** The source refused a `Query.After` position that erased events followed, and its copy continued silently: after a tenant import into the copy, and after a restore without history.

**Cause.** An import stores a gap only if the head's `MaxPurgedTimestamp` is later than the export. A load left that 0, and a standby knew only of the values that it had once copied.
A backup without history omitted the floors of erasures, which can be the only evidence.

**Fix.** A standby and a backup copy `MaxPurgedTimestamp`. A load from an export or an older backup takes the floor's timestamp, which is an upper bound. Every export has the floors of erasures outside indexes.

**Failed attempt.** The export had the exact timestamp beside each floor. It depends on the partitions, so equal databases gave different files, and four tests of equal exports failed.
Without it, an imported copy [can refuse a complete stream](bug-complete-stream-is-refused.md).

**Test.** `TestImportIntoCopyMarksErasedEvents`, which fails on version 0.5.

**Cost.** One GET for each exported partition with such a floor. An export without history now has the bounds of the erased ranges, as the heads do.
