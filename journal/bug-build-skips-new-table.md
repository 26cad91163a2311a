# After 256 drops, `BuildIndex` skips a table that has never been written

**Open. Found by** a model's reading of the code, and reproduced by a test.

**Symptom.** `BuildIndex` returns nil. An older release then writes the table first, and lookups get `ErrIndexNotReady` until the next `BuildIndex`. `DropIndex` skips such a table too.

**Cause.** The catalog names the last 256 dropped tables. Once that list is full, any absent table may have been dropped, and registering one [locks out its next release](bug-build-recreates-dropped-table.md).

**Considered, by reasoning.** Digests of the earlier names only move the bound, because the catalog is one value. A key for each dropped table would be exact, but version 0.5 neither writes those nor has kept the names.

**Test.** `TestBuildRegistersNewTableAfterManyDrops` is expected to fail.
