# An upgraded database accepts a forged feed cursor for 30 days

**Bounded, and open within that bound. Found** while [signing cursors](signed-cursors.md).

**Symptom.** If an application follows a feed from a cursor that its client supplies, the client can supply an unsigned one with an earlier timestamp, and get the earlier changes of that query.
It takes a database that has had format 3 or earlier, or a copy of one. A database that was created in format 4 refuses it.

**Cause.** Consumers store feed cursors for good, and those of version 0.5 must keep working. The database has no record of which it has issued, so a forged one equals a real one.

**Fix.** The feed key has its creation time, and an unsigned cursor is accepted for 30 days from then. A feed's first batch has a signed cursor, and a running feed delivers one within minutes, also on an instance from before the upgrade.
A copy counts from the first key of its lineage, so a restore starts no new period. For an ancestor without a key, the period lasts at least 30 days from that ancestor's last state.

A consumer that is idle for longer gets `ErrInvalidArgument`, and loses nothing: `admin.RewindFeedCursor`, which is an operator's call, signs its cursor. The error is not `ErrHistoryUnavailable`, on which a consumer may start again at the present.
The key takes the later of the two clocks and the check the earlier, so one wrong clock ends no period early.

**Cost.** Before finalization, a feed that starts from a cursor sends one more GET. An instance that had opened before finalization used to accept any unsigned cursor without it.

**Why those 30 days have no fix.** An unsigned cursor is a function of the database ID, the query and its timestamps, without a secret. For every timestamp before finalization, a consumer of version 0.5 may have stored exactly the text that a forger computes, and neither leaves a trace in the store. A rule that accepts the first accepts the second.

**Considered.** Accepting only timestamps before finalization does not help while that history exists, because a forger wants an early one. It would also refuse the cursors of an instance that has not loaded the key yet. An operator's command that ends the acceptance would be a new feature, and the default would stay unsafe.
Accepting each cursor only once would not stop a forger, and would refuse a consumer that had crashed before it saved the next.

**Tests.** `TestUnsignedFeedCursorExpiresAfterUpgrade`, `TestCopyDoesNotProlongUnsignedFeedCursors` and `TestInstancesFromBeforeFinalizationSignAndExpireFeedCursors`. `TestUpgradedDatabaseRefusesForgedFeedCursor` is expected to fail.
