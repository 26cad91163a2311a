# An index build wrote after a drop

**Found by** two independent model-run tests: that of the tables, and that of the suspected faults.

**How it showed.** A builder was paused during `ledger table drop-index`. After it resumed, about 50,000 entries of the dropped
index stayed for good. If the table had been dropped and filled again instead, the builder gave the new records manifests. The new table had no
index, so deletions left those behind. A scan with a limit then returned 0 of 100 records, and inserts of absent keys got `ErrKeyExists`.

**Cause.** The transactions of a backfill declared no fence. The builder read the catalog only after each page, outside any transaction.

**Fix.** Each transaction declares the fences of the table and of the index, with a catalog that still has the index under the same ID.
A search for the same kind of fault found three more, and a test reproduced each:

- A checkpoint stored a record's key after `EraseParent` had erased it. Its transaction now declares the fences and reads that record.
- The later steps of a build or of `DropIndex` registered a dropped table again. Only the first step registers now.
- `DropTable` and `DropIndex` repeated their first edit after a lost reply, and so dropped a table or index that had been created after
  the operator's repetition. `DropIndex` keeps the ID that it saw first. `DropTable` searches the catalog's history for a drop since its first run.

The other transactions of `DropTable` already read the catalog. A bulk load has no transactions and only creates objects, so a resumed one replaces nothing.

**Earlier damage.** Every drop and erasure now looks for entries of indexes that count as removed, and removes them. `VerifyIndexes`
reports an `OrphanedManifest`, and a scan that such manifests would cut short gets `ErrCorrupt`.

**Tests.** `table/paused_test.go`. Most disconnect the builder after each count of round trips.

**Cost.** One record read for each page of a backfill, in place of a catalog read. One range read for each dropped index in a drop or an erasure.

**Rejected.** Reading the catalog in each batch would put a lock of every parallel batch into one head. A creation version in the catalog would identify
a table, but version 0.3 discards unknown fields whenever it rewrites the catalog. The first test for the second registration passed without the fix:
it takes an instance whose cached catalog already lacks the table.
