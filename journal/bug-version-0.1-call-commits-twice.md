# An idempotent call of version 0.1 committed twice

**Found by** an independent model-run test of backups, and a model-run reproduction of suspected bugs.

**Symptom.** A range deletion or a retention policy covered a record of format 1, which is an ordinary key. The original database still replayed the call.
After an import or a restore, the repetition committed again.

| Cause | Fix | Test, which failed before |
| --- | --- | --- |
| An instance learned only at its start whether the database has values of format 1 | It declares a fence while it knows of none. An import raises that fence, and the instance then reads the marker again | `TestRunningInstanceFindsDeletedLegacyRecordAfterImport` |
| Trimming kept a stub for an insert, but version 0.1 imported with puts | It keeps one for both | `TestRetentionKeepsImportedLegacyCallCommitted` |
| A bulk load set that flag two PUTs after the database had become visible. Found by an independent model-run test of the operator's tools | The marker is created with the flag. An instance that finds no marker reads the load's announcement | `TestImportThatStopsAfterDescriptorKeepsLegacyRecords` |
| An import dropped the `legacy` flag of a stub | It keeps the flag | The same |
| An export without history had no deleted keys, and an increment replaced the record by its tombstone | Both keep the version without its value | `TestRestoreWithoutHistoryKeepsDeletedLegacyRecord` |
| An import into an existing database cannot write a version that has ended. A put and a delete could destroy a current value | It writes a hidden key instead | `TestImportIntoExistingDatabaseKeepsDeletedLegacyRecord` |

**Failed attempt.** Reading the history in every call with a prefix needs no fence. It cost every database a round trip per call, and GETs of the head in peer mode.
Three tests of request counts failed.

The first fix of the export wrote `"removal":"gap"`, so a restored history showed an empty value. An independent model-run test found that.
A restore without history still dates such a deletion 1 µs after the value, below its history floor.

**Cost.** Only in databases with values of format 1: an export without history reads the history of the plain keys, and has a line for each deleted insert of that format.
A call with a prefix reads one more key. Retention keeps a stub for each expired put of that format.
