# An untyped insert loses its protection after version 0.5 has changed the catalog

**Found by** a model-run test of a rolling upgrade on real processes.

**Symptom.** Version 0.5 writes a new table. A running instance of this version writes its own tables again, before and after finalization. `ledger table insert` then stores schema version 0, and a put of another member turns a mask of 15 into 7.
With a declared index, the command refuses every new value, and advises the write that the application has just made.

**Cause.** Version 0.5 drops the schema versions and decoders from the catalog. Each write restores what its cached catalog lacks, and no fence tells of that change.

| Option, compared by reasoning | Result |
| --- | --- |
| Load the catalog for each write before format 4 | One more round trip for each commit, and 6,000 GETs per second of one head |
| Refuse untyped writes while the catalog is from version 0.5 | That is every table after an upgrade, also those without a schema version |
| Store the notation under a key that version 0.5 leaves alone | It closes the rest, but is a second catalog, which imports, restores and drops must follow |
| **A write loads the catalog once in format 4, and before that if the last load is a minute old** | Chosen |

**Cost.** Before finalization, about one write of each instance per minute takes a further round trip, if its table has a notation to record. In format 4, at most the first one does.

**Open.** The protection is missing from version 0.5's change until such a write of the table, or a `BuildIndex`. `TestUntypedWriteIsProtectedDirectlyAfterLossOfSchemaVersion` is expected to fail.

**Tests.** `TestRunningInstanceRestoresSchemaVersionAfterFinalization` and `TestRunningInstanceRestoresSchemaVersionAfterOneMinute` fail without the fix.
