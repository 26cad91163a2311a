# A record with over 4,095 index entries could not be deleted

**Found by** an independent model-run test of the table API. A record grew by 500 entries per put to 4,500. Its deletion, its expiry, and every put after the first `ListPage` got `ErrTooLarge`.

**Cause.** A put writes only the changed entries of an index that is not versioned, and those operations write all of them.

**Fix.** A write cannot raise a record's entry count above 4,095. That does not help the records of an earlier release or a backfill. So the old entries do not count toward `MaxTransactionKeys` if a transaction changes only one record, which has over 2,047 of them.

**Cost.** Some puts that succeeded are refused. `MaxTransactionSize` still applies to the entries.

**Tests.** `TestRecordCannotGrowPastEntryLimit`, `TestRecordAboveEntryLimitIsWritableAndRemovable`.
