# An erasure of version 0.2 was not passed on once retention had trimmed it

**Found** while fixing [the unlogged erasures](bug-version-0.2-erasure-returns.md).

**Symptom.** A backup with history had a value. Before the next backup at that URL, an instance of version 0.2 erased the value, and a retention policy trimmed its version, in either order.
A restore then listed the value in the key's history.

**Cause.** That release writes no erasure log, and the trim leaves no stub. The source has the same versions and floors as without the erasure, and increments did not pass trims on.

**Fix.** They now do. For each partition and trimmed floor, an increment with history states that the source has no value that was written by the head's `MaxPurgedTimestamp` and had ended at the floor.
A restore drops those values and their deletions. The export checks the statement with a scan. Where it is false, the increment replaces the floor's keys in that partition instead.

The statement is a floor line with a `timestamp` beside it. Version 0.3 refuses unknown fields, but its parser ignores that one.

**Rejected.** Dropping every version below a trimmed floor loses those that the source keeps, such as replaced values younger than `MaxAge`.
Replacing the keys of every trimmed floor would copy all retained data into each increment.

**Cost.** An increment with history reads the nodes with versions up to each trimmed floor, without external values. It repeats a policy's keys in a partition during an unfinished trim,
while that has trimmed idempotency records of format 1, and under `MaxAge` alone for up to that age after an erasure in it.

**Tests.** `TestBackupPassesOnUnloggedErasureWhoseStubWasTrimmed` was the expected failure. `TestRestoreDropsOnlyVersionsThatSourceHasTrimmed` compares restores with their source in both cases.
