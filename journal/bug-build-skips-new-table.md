# After 256 drops, `BuildIndex` skipped a table that had never been written

**Found by** a model's reading of the code, and reproduced by a test.

**Symptom.** `BuildIndex` returned nil. An older release then wrote the table first, and lookups got `ErrIndexNotReady` until the next `BuildIndex`. `DropIndex` skipped such a table too.

**Cause.** The catalog names the last 256 dropped tables. Once that list is full, any absent table may have been dropped, and registering one [locks out its next release](bug-build-recreates-dropped-table.md).

| Option | Verdict |
| --- | --- |
| Digests of the earlier names in the catalog | They only move the bound, because the catalog is one value |
| A key for each dropped table | Version 0.5 neither writes those nor has kept the names |
| **Search the records of the jobs** | Chosen. Every drop from version 0.5 has one that stays, and its digest of the input confirms a name |

**Cost.** With a full list, `BuildIndex` and `DropIndex` of an absent table that is not in it read the record of every job. `BuildIndex` reads the catalog once more.

**Tests.** `TestBuildRegistersNewTableAfterManyDrops` was the expected failure. `TestDropIndexRegistersNewTableAfterManyDrops` failed before too.
