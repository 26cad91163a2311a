# An export of an earlier time omitted a log

**Found by** an independent model-run test of the tables.

**How it showed.** After `delete-parent` had deleted a log's last event, `ledger table export --as-of T` succeeded without that log.

**Cause.** The command listed the collections among the current keys and in the current catalog. Counters and dropped tables were omitted in the same way,
and a log that was named on the command line was not found.

**Fix.** `InventoryOptions.AsOf` lists the collections in the export's own snapshot, so removed history gives `ErrHistoryUnavailable`. `OpenCollection` also searches deleted keys.

**Test.** `cmd/ledger/testdata/data/table-removed.txtar`.

**Cost.** A name that no current key has takes a second search of its group, through the history.
