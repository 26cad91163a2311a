# A read-only database refused WaitForChange on an index

It was the remainder of [the refused listings](bug-read-only-refuses-index-listing.md), which an independent model-run test of backups found.

**How it showed.** `WaitForChange` on an index that had never been paged or waited for got `ErrReadOnly`. `WaitUntil` worked.

**Cause.** The wait watches only the entries. It must first make the index versioned, so that each write of a record rewrites them, and that takes a commit.

**Rejected.** A wait that only makes this commit once the database is writable would miss the writes in between. One that returns at that moment would report a change that has not happened.

**Fix.** The wait takes one timestamp of the table and one of the query's entries, and watches all records of the table. After any write it makes the index versioned, opens the
ordinary wait, and then looks for an entry or a record of the query above those timestamps. One timestamp would not do: a snapshot raises only the clocks of its own partitions.

**Tests.** `TestWaitForUnversionedIndexOutlastsReadOnlyState` and `TestWaitWithoutVersionedIndexEndsOnlyForItsQuery` failed before. `TestReadOnlyDatabaseReadsIndexOfUnusedTable` had required the refusal, and now requires the wait.

**Cost.** Until the first write, such a wait watches every partition of the table. It then scans its query once. A removal of the query's history in between ends it too.
