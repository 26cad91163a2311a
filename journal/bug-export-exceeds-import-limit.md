# An export succeeded that no import accepts

**Found by** a model's reading of the code, and reproduced by tests with a reduced budget and with long keys.

**Symptom.** An import holds at most 256 MiB of metadata. An export or a backup with more reported success. So did the export of a tenant with about 500,000 streams that had an expired event.

**Cause.** Only the import counted. The import of a tenant also counted the line of each such stream as a new collection.

**Fix.** An export passes its metadata through the import's parser before it writes its last line, and fails with `ErrTooLarge`. The lines of expiries are not counted: the import keeps for each what it keeps for any stream with an event.

**Test.** `TestExportFailsIfImportWouldRefuseItsMetadata` and `TestParentImportAcceptsAnyCountOfExpiries` fail without the fix.

**Cost.** The error comes at the end of the export. Such a database needs a backup, whose parts have a limit each.
