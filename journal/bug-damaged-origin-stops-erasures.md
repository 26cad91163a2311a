# A damaged origin failed erasures and tenant restores

**Found by** an independent model-run test, as a lead from [the same fault in exports](bug-damaged-lineage-stops-backups.md).

**How it showed.** After one bit of a restored database's `origin` changed, the second erasure of a record returned `ErrCorrupt` and kept its history. The restore of a tenant with a record of version 0.1 and a sparse or multivalued index got the same error.

**Cause.** `FindRestoreTimestamp` returned every error. Its callers only ask whether a time may precede the database's restore.

**Fix.** With a damaged origin, every time may. The load time would be an unsafe substitute, because the importer's clock can have been behind.

**Cost.** In such a database, an erasure that follows another one scans whole indexes, and [the refusal of an inexact tenant restore](bug-restored-tenant-lacks-index-entries.md) applies to every time.

**Tests.** `TestTenantOperationsFinishBesideDamagedOrigin` and the damaged cases of `TestTenantRestoreInRestoredDatabaseOmitsNoIndexEntry` failed before the fix.
