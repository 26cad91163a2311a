# A stalled removal destroyed later commits

**Found by** an independent model-run test of stalled removals, on real processes.

**How it showed.** An erasure or a tenant's deletion was cut off from the store. Its repetition succeeded elsewhere, and a client wrote again.
The first process resumed, and deleted that commit. The project's new test showed a second way: a call that stalled *after* its deletion, or
any `EraseHistory`, took a new timestamp for its purge, and destroyed the history of the later commits.

**Cause.** Neither the deletion nor the purge was bound to the start of the call.

**Fix.** `BeginDeletion` reads the heads once, which gives a start timestamp. A key is *pending* if it had a value then and has had no deletion since.
Each transaction reads a pending key among those that it deletes, so its commit proves that nobody has finished that work. The purge ends at the last
deletion of a pending key, whoever committed it. Nothing new is stored, so the repetition may also be another kind of removal, or run in an earlier release.

Three cases are ambiguous, and get `ErrConcurrentWrite`:

| Case | Why |
| --- | --- |
| No key is pending, but a current value is older than the last deletion | A transaction may have moved the data to a new key |
| Retention has trimmed the versions after the start | The deletion, if any, is not visible any more |
| The first read took over 500 ms, and the only values are later than the call by the instance's clock | They may follow a repetition, or precede the call on a clock that is ahead |

**What no fix can cover.** An application that stalls before it calls the library cannot be told from one that was started later.
A [second fix](bug-command-stalls-in-open.md) covers the command line, and [two cases](bug-ambiguous-removal-start.md) remain open.

**Rejected designs.**

- *Delete only the values up to the start timestamp.* A heartbeat that rewrites a record during the call would keep the record, with its email address, and the erasure would succeed.
- *Refuse at any later value.* The erasure of a busy key would never succeed.
- *A stored generation for each range.* It does not see a repetition with another range or by an earlier release, and it keeps a trace of the erased key.
- *Refuse at any value that was written during a slow first read.* This was built. `TestPausedDeletionOfParentCoversNewIndex` failed, because an index build writes manifests meanwhile.

**Tests.** `TestStalledRemovalKeepsCommitsAfterItsRepetition` stalls seven calls at each of their requests. All seven failed before the fix.
`TestErasureCoversValueThatIsOverwrittenDuringIt` guards against the first rejected design.

**Cost.** One more read of the heads, and one PUT for each head whose clock is behind. `EraseRange` now reads a key, so a write to that key makes it retry.
