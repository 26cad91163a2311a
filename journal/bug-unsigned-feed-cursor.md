# An upgraded database accepts a forged feed cursor

**Open. Found** while [signing cursors](signed-cursors.md).

**Symptom.** If an application follows a feed from a cursor that its client supplies, the client can supply an unsigned one with an earlier timestamp, and get the earlier changes of that query.
It takes a database that has had format 3 or earlier, or a copy of one. A database that was created in format 4 refuses it.

**Cause.** Consumers store feed cursors for good, and those of version 0.5 must keep working. The database has no record of which it has issued, so a forged one equals a real one.

**Why no fix exists.** An unsigned cursor is a function of the database ID, the query and its timestamps, without a secret. For every timestamp before finalization, a consumer of version 0.5 may have stored exactly the text that a forger computes, and neither leaves a trace in the store. A rule that accepts the first accepts the second.

**Considered.** Accepting only timestamps before finalization does not help while that history exists, because a forger wants an early one. It would also refuse the cursors of an instance that has not loaded the key yet. An operator's command that ends the acceptance would help, once all consumers have saved a new cursor. That is a new feature.

**Test.** `TestUpgradedDatabaseRefusesForgedFeedCursor` is expected to fail.
