# An instance caches a catalog that never commits

**Found by** a review of [the validation of absent tables](bug-run-trusts-absent-table.md), and then shown on real processes, without a fault.

**Symptom.** A closure on a hot record reads a record or an index of an unwritten table, while another call changes the catalog in its turn and then fails.
The instance keeps that call's catalog. Its writes then use index IDs that the committed catalog of that version gives to another table.
With three or four store-only processes that wrote new tables, 9 to 32 of 900 to 2,300 acknowledged records were missing from their unique index. In peer mode, 2 were missing in one of five runs.
Version 0.5 lost none in those runs. By reading, its index reads cache the catalog in the same way.

**Cause.** A read-write run cached the catalog that it had read. In a turn, that can be a predicted version. The run fails its validation, but only a higher version replaces the cached one.
The record has to share the head of the catalog.

| Option | Result |
| --- | --- |
| Cache the read unless the run is speculative | Not built. A run also reads its own writes |
| Load the catalog if the run has read a newer one | Not built. The bindings already load it if the cached one lacks their table, and fences reveal the rest |
| Never cache the read of a read-write run | Chosen. `ReadCatalogInRun` has the rule, and `cacheCatalog` is private to its package |

The other callers of `cacheCatalog` pass the result of a read session or of a transaction that has succeeded.
A run that has read a table which the load does not find yet is repeated, by `dependOnCatalog`.

**Cost.** By reading, a run that is the instance's first to see a registration takes one more load of the catalog or one more run.

**Test.** Both cases of `TestPredictedCatalogIsNotCached` fail without the fix. With it, six store-only runs of that load had all of their 12,711 records in the index.
