# An interrupted removal could not be repeated from the command line

**Found by** independent model-run tests of the tables and of removals.

**How it showed, and the causes.**

| Killed command | Its repetition said | Cause | Fix |
| --- | --- | --- | --- |
| `table erase` of a log's last stream | No such log | Logs were searched only among current keys | The search continues in the history, and then in the history floors |
| `table erase-parent` of the last parent of a group without tables | No such group | The purge had removed every version, and not yet their copies | The search continues in the history floors |
| `table drop-index` | No such index | The index had left the catalog, and the command refused before it called `DropIndex` | It accepts the names that the catalog lists as dropped |

The tests that interrupt after each count of round trips found the second row. A search of the history alone, as first suggested, does not cover that last phase.

**Tests.** `table/interrupted_removal_test.go` and `cmd/ledger/testdata/data/drop-index.txtar`.

**Cost.** An unknown name takes two more searches before it is refused.
