# A read-only database refused index listings

**Found by** an independent model-run test of backups.

**How it showed.** After `ledger read-only on`, `ListPage` of an index that had never been paged gave `ErrReadOnly`. So did a scan of over 256 of its records.

**Cause.** The first cursor makes an index versioned, which commits a change of the catalog. The search for the same kind found that any index read of
a table that had never been used failed too, because it registers the table.

**Fix.** If the database refuses the change, the listing opens a snapshot of both the index and the table, and reads the records there. Its cursor
stays valid after the database is writable again. An index of an unregistered table reads as empty, and its transaction depends on the catalog.
`WaitForChange` still gets `ErrReadOnly` in both cases, because it could not see every later write. `WaitUntil` works.

**Tests.** `TestReadOnlyDatabaseListsUnversionedIndex` and `TestReadOnlyDatabaseReadsIndexOfUnusedTable`.

**Cost.** None in a writable database. In a read-only one, each such call first tries the commit, and each such listing reads every head of the table.
