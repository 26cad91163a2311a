# A record with many index entries could not be restored or shrunk

**Found by** an independent model-run test of the table API.

**How it showed.** Builds gave a record 4,200 entries. Its tenant could be exported and deleted, but neither imported nor restored.
A record with over 32,768 values failed `BuildIndex` with an error that named no record, and could then be neither deleted nor replaced.

**Cause.** The [earlier fix](bug-wide-record-cannot-be-removed.md) exempted only existing entries from the limit on keys. The search for a record's entries in an unfinished index read each candidate in the transaction.

**Fix.** An import or restore writes such a record in a transaction of its own, whose entries do not count. A record with over 16,384 candidates takes the scan that an undecodable record takes.
The backfill names the record. A first version counted the candidates of the whole transaction, which would have scanned an index for ordinary batches.

**Tests.** `TestRecordAboveEntryLimitIsImportedAndRestored` and `TestRecordThatFailsBuildIsNamedAndReplaceable` failed before the fix.

**Cost.** The write of such a record scans the unfinished index.
