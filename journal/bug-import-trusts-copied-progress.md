# A resumed import replaces a value that was copied with its progress

**Found by** an independent model-run test of imports and removals. Version 0.3 has it too.

**How it showed.** A database with an interrupted import was exported into an existing one. Resumed there without `--overwrite`, the import replaced another writer's value.

**Cause.** An import owns the values of each transaction that wrote its progress record. The copy wrote that record in one transaction with other values.

**Fix.** Copied progress records go into the [transaction of the hidden keys](bug-import-exceeds-transaction-limit.md), which writes no application value. A copy that an earlier release has made stays as it is.

**Cost.** One more transaction for a batch with such a record.

**Test.** `TestLiveImportKeepsValueThatWasCopiedWithItsProgress` failed before the fix.

**A second case.** A second independent test interrupted the copy after the progress record, and imported the original input there. That said "imported before", with 0 of 200 values.
Progress records sort before the values, so a copy of several batches always did this; the fix extends it to a single batch.
Committing them last needs other progress counts than version 0.3 stores. Omitting them lets a repeated import replace later commits.

**End.** An import is now a [job](import-jobs.md). Its progress is in the job's keys, which no import into another database copies, and the old progress records are ignored.
`TestImportWritesValuesThatInterruptedCopyLacks` passes.
