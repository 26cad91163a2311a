# An export destroyed history

**Found by** an independent model-run test of the operator's tools, on real processes.

**How it showed.** An instance with a too short `HistoryAge` was killed during a pass, and the operator deployed 90 days. `export --as-of` of a time that was
still readable then removed those versions, and failed.

**Cause.** A reader that protected a timestamp ran every unfinished trim above it, so that a paused pass could not overtake it later. The trim of the
killed pass stayed registered until a later one covered it, which takes 90 days.

**Fix.** A reader removes nothing. If the pass was only paused, an export gets `ErrHistoryUnavailable` from the floors. A tenant restore is refused before its first
write if an unfinished trim selects a version that it needs, unless the stored ages no longer allow that trim.

**Failed attempt.** I first refused in `ProtectTimestamp`, for all protected keys. Two seeds of `TestTenants` then failed, because a restore does not need its excluded collections.

**Rejected design.** Running only the part of the trim that the stored ages allow. An operator who removes the wrong declaration leaves its ages stored, so the export would still destroy the history.

**Test.** `TestReadersFinishNoEarlierTrim` failed before the fix. It replaces a test that required the removal.

**Cost.** Beside an unfinished trim, a restore scans the versions between the timestamp and the trim's cutoff.
