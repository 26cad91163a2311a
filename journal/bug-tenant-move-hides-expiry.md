# After a tenant's move, a consumer skipped expired events

**Found by** an independent model-run test of clients and connectors. The third release has the fault too.

**How it showed.** A consumer had read event 1, and events 1 to 3 expired. After `export-parent` and `import-parent` into another database, its listing returned events 4 and 5 without an error.

**Cause.** A listing finds a missed event by its tombstone, and a tenant's export had only values.

**Fix.** The export names the last expired event of each stream, in a member that the third release ignores. The import stores that tombstone after the records.

**Rejected.** Refusing every position without a version costs a history read in each poll, and stops a consumer that has read all expired events.

**Cost.** An export reads the history of the tenant's logs. An import with expiries does too, and holds one key per stream in memory. The destination's history gets one expiry per stream.
[Some cases remain](bug-tenant-move-hides-removal.md).

**Test.** `TestMovedLogReportsExpiredEvents` and `TestMoveKeepsExpiriesOfManyStreams` fail without the fix.
