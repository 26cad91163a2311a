# `BuildIndex` and `DropIndex` recreated a dropped table

**Found by** a model-run test on real processes.

**Symptom.** An older instance restarted and called `BuildIndex`. The newer release could then not write the table with its new key type.

**Cause.** Both calls registered an absent table.

**Fix.** They register it only if the catalog proves that it has never been dropped. Otherwise they do nothing, and the next write creates the table with its indexes.

**Test.** `TestOnlyWriteRegistersDroppedTable` calls every exported method after a drop, and after 256 more. It failed before.

**Cost.** One more read of the catalog in `BuildIndex`.
