# A pass used clock reports from before a slow instance's commit

**Found by** a model-run test on real processes.

**Symptom.** A pass with `MaxAge` 1 h was paused after its read of `clock-lags`. An instance that was 2 h slow stored its report and committed. The value expired within 5 s. Trims had the same window.

**Cause.** The pass read the reports once, and then later revisions of the heads. Only its trim advanced the heads' clocks.

**Fix.** A pass first advances the clocks of its keys and dependent ranges to its latest unadjusted cutoff, and then reads the reports. A commit with a lower timestamp precedes that advance, and so does its report.
A standby or a read-only database is refused before the advance.

**Rejected.** Reading the reports again for each batch of expired keys. A trim runs in the heads, and has no such point.

**Tests.** `TestPausedPassKeepsCommitsOfSlowClock` and `TestPassWritesNoHeadOfReadOnlyDatabase`. The first passed without the fix at first: a clock that steps after opening is recognized as the wrong one. It must be slow from the start.

**Cost.** One more GET of a head, one more read of a table's catalog, and one more walk of the heads per pass. The PUTs are those that the trim sent before, which now finds the clocks advanced.
