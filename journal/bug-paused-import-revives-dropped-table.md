# A paused import recreated a dropped table

**Found by** a model-run test on real processes.

**Symptom.** An import was paused and repeated, and its table was dropped. The paused process then registered the table again.

**Cause.** It registered its tables outside the transactions that validate its job, and so could each batch.

**Fix.** `catalog.AddTables` runs in a batch of the job. Only an application's transaction registers a table as a side effect of a write.

**Test.** `TestPausedImportDoesNotRegisterDroppedTable` disconnects the import after each count of round trips. It failed before.

**Cost.** None. One transaction registers all tables of an import.
