# A read-only database refused an index read of a dropped table

**Found by** an independent model-run test of the table API. The read got `ErrReadOnly` if the cached catalog had the table and refused the index.

**Cause.** `bindReadableIndex` had two paths to `registerTable`, and handled that error on one.

**Fix.** It has one path, at no cost.

**Test.** `TestReadOnlyDatabaseReadsIndexOfDroppedTable`.
