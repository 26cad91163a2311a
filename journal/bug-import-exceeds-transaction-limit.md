# An import exceeds the limit of a transaction

**Found by** an independent model-run test of the operator's tools.

**How it showed.** An import of a full export and an increment into an existing database stopped after 4,000 of 11,900 keys with `ErrTooLarge`, and the command said that nothing was changed.
Every repetition failed alike. The increment deleted 100 neighbouring keys of version 0.1.

**Cause.** Each such deletion gets a hidden key, which was added after the input had been cut into windows of 4,000 records. It came with [version 0.3's progress](bug-other-release-repeats-import.md).

**Fix.** The hidden keys of a batch get a transaction of their own, before it. That transaction checks the progress record and leaves its count unchanged.

**Rejected.** Smaller windows change the stored counts. Version 0.3 would then skip the rest of a window when it resumes the import.

**Cost.** One more transaction for each batch that deletes such keys.

**Test.** `TestImportOfManyDeletedLegacyValuesFitsTransactions` failed before the fix.
