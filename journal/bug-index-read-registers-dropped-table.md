# An index read registers a dropped table again

**Found by** an independent model-run test of the table API. After `DropTable`, an index read stores the reader's schema. A program with another schema then gets `ErrSchemaMismatch` until the table is dropped again. No data is lost.

**Cause.** `bindReadableIndex` registers an absent table, because cursors, waits and fences need the ID of the index.

**Open.** No fix has been tried. Reads could use the empty index that a read-only database gets, but `WaitForChange` and a transaction that reads its own writes need a registered one.

**Test.** `TestIndexReadDoesNotRegisterDroppedTable`, expected to fail.
