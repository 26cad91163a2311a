# A read-only database kept trimming its history

**Found by** an independent model-run test on real processes.

**How it showed.** An operator made the database read-only after a wrong write. A running instance then trimmed the correct version.

**Cause.** The read-only fence refuses commits, and a trim is a compaction.

**Fix.** A read-only head rejects a flush that has trimmed a version, and ends its trims without work. The head decides, so that holds for a paused pass too. A pass returns `ErrReadOnly`, and registers no trim.

**Cost.** One more GET for each pass.

**Test.** `TestReadOnlyDatabaseKeepsItsHistory` failed before the fix.
