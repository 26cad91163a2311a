# A corrected record stopped a typed feed for good

**Found by** a model-run test on real processes.

**Symptom.** An operator put a number in quotes and corrected it. The table's feed failed at the first version on every attempt.

**Cause.** A feed ended at any version that it could not decode.

**Fix.** With `AcceptsRemovals`, a version becomes a `FeedGap` if its record has been deleted, or replaced by a value that decodes. Otherwise the program may be outdated, so the feed still ends, with an error that says how to continue.

**Test.** `TestFeedPassesUndecodableVersionOnlyAfterItsCorrection` failed before.

**Cost.** One read for each such version.
