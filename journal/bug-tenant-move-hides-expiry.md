# After a tenant's move, a consumer skipped expired events

**Found by** an independent model-run test of clients and connectors. Version 0.3 has the fault too.

**How it showed.** A consumer had read event 1, and events 1 to 3 expired. After `export-parent` and `import-parent` into another database, its listing returned events 4 and 5 without an error.

**Cause.** A listing finds a missed event by its tombstone, and a tenant's export had only values.

**Fix.** The export names the last expired event of each stream, in a member that version 0.3 ignores. The import stores that tombstone after the records.

**Rejected.** Refusing every position without a version costs a history read in each poll, and stops a consumer that has read all expired events.

**Cost.** An export reads the history of the tenant's logs. An import with expiries does too, and holds one key per stream in memory. The destination's history gets one expiry per stream.
The export names every expired stream, and so has its key. An independent model-run test of moved logs measured a tenant with 1 record and 200,000 wholly expired streams (one run, file store, `GOMAXPROCS=2`, before the two corrections below): the export grew from 270 B and 0.04 s to 38 MB and 3.3 s, and its import took 30 s.

**Regressions.** An import [stored the key of an erased stream](bug-imported-expiry-stores-erased-key.md) and [disabled a refusal](bug-imported-expiry-disables-refusal.md); both are fixed. [A false refusal](bug-imported-expiry-refuses-consumer.md) is open, and [some cases of the original bug remain](bug-tenant-move-hides-removal.md).

**Test.** `TestMovedLogReportsExpiredEvents` and `TestMoveKeepsExpiriesOfManyStreams` fail without the fix.
