# An index read recreated a dropped table

**Found by** a model-run test on real processes.

**Symptom.** After 256 later drops, a lookup registered the dropped table with its former definition.

**Cause.** Reads registered every table that the catalog did not list as dropped, and that list is bounded.

**Fix.** No read registers a table. An index of an absent table is empty, and a transaction that has read it depends on the catalog.

**Test.** `TestOnlyWriteRegistersDroppedTable` calls every exported method after a drop, and after 256 more. It failed before.

**Cost.** See [the design](table-key-checks.md). `ListIndexes` is empty until the first write.
