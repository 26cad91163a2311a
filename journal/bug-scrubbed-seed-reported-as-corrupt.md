# An interrupted replicator reported a scrubbed seed as corrupt

**Found by** repeating `TestCopies`. In 1 of 19 runs, `ReplicateDatabase` of seed 8 returned `ErrCorrupt` for an empty object of the standby's first backup.

**Cause, by inference.** A faster replicator had created the standby, and emptied that backup. The slower one ignores its own error if the database exists, but discarded the error of that check.
After a cancellation or a fault of the store, it so reported the empty object. The failing run had no trace.

**Fix.** If the check fails, its error replaces `ErrCorrupt`.

**Test.** `TestInterruptedReplicatorReportsNoScrubbedSeedAsCorrupt` failed in 20 of 20 runs before the fix, with the same message.
