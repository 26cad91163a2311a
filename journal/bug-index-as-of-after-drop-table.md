# An index answered "empty" for a time before DropTable

**Found by** an independent model-run test of the tables.

**How it showed.** After `DropTable`, an index listing `AsOf` an earlier time returned no records, and a lookup `ErrNotFound`. The table itself gave `ErrHistoryUnavailable`.

**Cause.** The read registered the table again, with new index IDs that count as complete at every timestamp. The drop's history floors are on the old IDs.

**Fix.** Such an index reads the catalog as of the requested time. If the table existed then, and the index's ID had not been assigned, the read gets
`ErrHistoryUnavailable` and registers nothing. A time at which the table did not exist is still answered as empty.

**Test.** `TestIndexReadBeforeDropTableIsRefused`.

**Cost.** One read of the catalog's history, in an index read `AsOf` a time before the latest change of the catalog.

**Rejected.** A ready timestamp at each registration would refuse the times before a table's first use, and miss the tables that version 0.3 has already created again.
