# Concurrent first writes to new tables timed out

**Found by** an independent model-run test on real processes: of 300 such writes, 176 timed out.

**Cause.** The first write of a table commits the catalog, and an instance made those commits one after another, each for one table. So did the first writes with a new schema version.

| Option | Verdict |
| --- | --- |
| A key for each table | Not built. Version 0.5 reads the one value, and the fences need its version |
| **The call that holds the lock commits the edits of all waiting calls** | Chosen. If they exceed the catalog's size limit, it commits only its own |

| Real processes on a busy machine, one run each | Before | After |
| --- | --- | --- |
| 300 tables from one instance | 146 timed out | None failed; the last took 0.7 s |
| 40 tables from each of 8 instances | 217 timed out | None failed; the last took 3.6 s |

**Second fix.** A transaction records the schema versions of all its tables in one commit. One that has read the catalog, as for an index of an absent table, also registers its tables in one commit, between two runs.
With 200 tables and 100 ms per request, that takes 0.8 s in virtual time.

**Open.** Any other transaction registers its new tables one after another, and with those 200 tables it times out.
Calling `catalog.RegisterTables` at the start of `finishWrites` made it commit in 0.7 s. That was reverted, although no fault was found in it: it shortened the set-up of an isolation test by 100 ms, which exposed [another bug](bug-split-during-burst-delays-neighbors.md).

**Tests.** `TestConcurrentFirstWritesShareCommitsOfCatalog` failed before. `TestTransactionRegistersItsNewTablesInOneCommit` checks the second fix, and is expected to fail for the open case. `TestTableThatExceedsCatalogFailsNoConcurrentFirstWrite` guards the size limit.
