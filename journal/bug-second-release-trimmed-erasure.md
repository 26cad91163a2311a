# An erasure of the second release is not passed on once retention has trimmed it

**Open.** It is what remains of [the unlogged erasures](bug-second-release-erasure-returns.md), and was found while fixing those.

**Symptom.** A backup with history has a value. Before the next backup at that URL, an instance of the second release erases the value, and a retention policy trims its version, in either order.
A restore then lists the value in the key's history, until its first retention pass.

**Cause.** That release writes no erasure log, and the trim leaves no stub. The source has the same versions and floors as without the erasure, so no increment can report it.

**Why it is open.** The only fix is to drop every version below a trimmed floor in every restore. That floor also covers versions that the source keeps, such as deleted idempotency records
of format 1 and replaced values younger than `MaxAge`. All backups would lose those, so it was not built.

**Avoid it** by starting a new backup URL once no instance of the second release runs.

**Test.** `TestBackupPassesOnUnloggedErasureWhoseStubWasTrimmed` is an expected failure.
