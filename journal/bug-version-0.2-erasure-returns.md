# A later backup restored a value that version 0.2 had erased

**Found by** an independent model-run test of backups.

**Symptom.** An instance of version 0.2 erased a key between two backups with history, and the restore had its value.

**Cause.** A stub keeps the timestamp of its version, so increments learned of stubs only from the erasure log, which that release does not write.

**Fix.** An increment with history also searches the history tree of each head that has purged a value, and lists the stubs as erased keys. The passes that continue an overtaken one rely on the log, so that they stay short.
The runbook repeats the erasures of that period anyway.

[A stub that retention has trimmed needed another fix](bug-version-0.2-trimmed-erasure.md).

**Tests.** `TestBackupPassesOnErasureThatIsNotLogged` fails without the fix.

**Rejected.** Nothing stored shows that version 0.2 has run, so the search cannot be limited to mixed fleets.

**Wrong guess.** The first fix took a stub's `EndTimestamp` for the timestamp of its successor. It is only an upper bound, so the restore also erased later versions. The comparison of
restores with their sources showed that in 2 of 120 seeds, and `TestIncrementErasesNoVersionThatFollowsAStub` covers it.

**Cost.** An increment with history reads those history trees up to their last purged timestamp, and takes a read and a line for every key with a stub.
