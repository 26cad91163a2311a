# Pagination is part of an index's declaration

**Problem.** The first `ListPage`, long scan or `WaitForChange` of an index [made it versioned](table-api-cost.md). One operator's `ledger table scan --index` so added a partition to every later update of the table, for good.

**Decision.** `WithPagination` declares that, and the table's registration or `BuildIndex` applies it. No read changes the schema. Without the option, a listing that fits one page and 256 records is a read transaction.
A longer one takes a snapshot of the table's partitions too, as it already did on a read-only database.

| Rejected, without a trial | Why |
| --- | --- |
| Refuse cursors without the option | Programs that follow the manual of version 0.4 would fail on a new database |
| Version every index | Each update would write the index's partition |
| Store the option in the definition | Version 0.4 could no longer write the table during a rollout |

**Wrong guess.** The read-only path took the higher of two snapshots, one of the table and one of the index. Beside writers that is no instant, so it now uses the snapshot of a wide listing.
That one may contain a commit that was in progress, as `TestIndexCursorIsRepeatableBesidePausedWriter` showed. The guarantees say so. With the option, a listing is still strictly serializable.

**Cost.** Not measured. Without the option, a wait reads its query again after every write of the table.
