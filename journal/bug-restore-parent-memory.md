# The memory of a tenant restore had no bound

**Found by** a model-run review of the [measured costs](tenant-operations.md): 303 MiB for 100,000 records, and 398 MiB for a million.

**Cause.** The check of a restore or import kept three digests per record: its new state for the undo, its key for the holders of unique values, and each unique value.

**Fix.** The undo uses [transaction IDs](bug-paused-import-deletes-tenant.md), and the holders [another pass](bug-erasure-during-restore-deletes-record.md).
The unique values go through the external sort of the bulk load.

The scan that finds the entries of records without a manifest kept all of the tenant's. It now keeps those of a range of records, up to 64 MiB per index (`table/entry_scan.go`).

**Tests.** `TestCheckOfParentChangesFindsDuplicateInBoundedMemory`: without the fix the heap grew by 65 bytes per change. `TestEntryScanFindsEveryEntryInBoundedMemory`.

**Cost.** More than 1 MiB of unique entries take a temporary file. An export, restore or deletion scans an index again for each further range of records without a manifest.
A call still keeps the 12-byte ID of each of its transaction attempts.
