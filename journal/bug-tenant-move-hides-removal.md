# After a tenant's move, a consumer can still skip removed events

**Open.** **Found by** a model-run review of [the fix for expired events](bug-tenant-move-hides-expiry.md).

**How it shows.** A listing with a position from before the move skips removed events, where the source returns `ErrHistoryUnavailable`. No value is lost.

**Causes.**
- An earlier release exports no expiries, and ignores them in an import.
- An erased stream leaves only a history floor, which an export does not have.
- The destination has a version of the last expired event, so the import at most deletes it.
- By the code: the import has not finished, or trimming has replaced the snapshot's last expiry with a later one before the export reads it.

**Considered, and not built.** Expiring an event that the destination has stored would keep `RestoreParent` from undoing a mistaken import.

**Test.** `TestMovedLogReportsRemovalsThatImportDoesNotRecord` is an expected failure for the first three causes.
