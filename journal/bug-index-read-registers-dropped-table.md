# An index read registered a dropped table again

**Found by** an independent model-run test of the table API. After `DropTable`, an index read stored the reader's schema. A program with another schema then got `ErrSchemaMismatch` until the table was dropped again. No data was lost.

**Cause.** `bindReadableIndex` registered an absent table, because cursors, waits and fences need the ID of the index. `ListIndexes` and `VerifyIndexes` did the same.

**Fix.** The catalog names the last 256 dropped tables. A read of one gets the empty index that a read-only database already got. A transaction adds the catalog to its reads,
a read at a timestamp reads the catalog there, and a wait [watches the table](bug-read-only-refuses-index-wait.md). A transaction that has written the table registers it before it reads its own writes.

**Rejected.** Registering no absent table in any read. Every transaction that looks up an index of a table that is never written would then read the catalog's partition, for good.

**Tests.** `TestIndexReadDoesNotRegisterDroppedTable` failed before. The other tests of `table/unregistered_test.go` guard the new path.

**Cost.** Each index read of a dropped table reads the catalog. The catalog has a new field, which earlier releases ignore, and clear when they change it.
Reads register the table as before after that, after 256 later drops, and on instances of those releases.
