# `ledger table get` could ignore `--timeout`

**Found by** an independent model-run test, as a lead. It was reproduced through the library, in virtual time.

**How it showed.** If the store was lost after the database had been opened, `table.OpenCollection` ran until it was cancelled. The command calls it before its bounded read.

**Cause.** The whole call was an unbounded operation, because the search for a log or counter can scan all parents.

**Fix.** Its first step, the read of the catalog, is a bounded call. A table needs no other request. The search for a log or counter is a scan, and keeps no default timeout.
Neither has `OpenGroup`, which precedes only unbounded operations.

**Cost.** An overloaded instance can refuse that step, like any other read.

**Test.** `TestOpenCollectionTimesOutInStoreOutage` failed before the fix.
