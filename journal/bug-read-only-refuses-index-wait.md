# A read-only database refuses WaitForChange on an index

**Open.** It is the remainder of [the refused listings](bug-read-only-refuses-index-listing.md), which an independent model-run test of backups found.

**How it shows.** `WaitForChange` on an index that has never been paged or waited for gets `ErrReadOnly`. `WaitUntil` works.

**Cause.** The wait watches only the entries. It must first make the index versioned, so that each write of a record rewrites them, and that takes a commit.

**Why it is open.** A wait that makes this commit once the database is writable would miss the writes in between. One that returns at that moment would report a change
that has not happened. Watching the table's partitions too needs a new kind of wait, for which time ran out. The refusal is retryable and loses nothing.

**Test.** `TestWaitForUnversionedIndexOutlastsReadOnlyState` is an expected failure.
