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

**Second fix.** One transaction still registered its new tables one after another, and with 200 tables and 100 ms per request it timed out. It now adds all its edits to the waiting ones before it commits the first.
That takes 0.7 s in virtual time, with one commit for the tables and one for their schema versions.

**Tests.** `TestConcurrentFirstWritesShareCommitsOfCatalog` and `TestTransactionRegistersItsNewTablesInOneCommit` failed before. `TestTableThatExceedsCatalogFailsNoConcurrentFirstWrite` guards the size limit.
