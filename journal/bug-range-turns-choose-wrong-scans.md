# Turns on ranges skipped tables, and queued closures that do not conflict

**Fixed.** Two model-run tests on real processes found both faults in [the fix for a quota's writers](bug-quota-writers-collapse.md).

| Symptom | Cause | Fix | Before | After |
| --- | --- | --- | --- | --- |
| 300 closures read a table's last record and insert the next. Half time out, as in version 0.5 | Every scan of package `table` looked for the gaps of a log, which excludes it from turns. Only `GetTotal` built its own scan | Records and totals look for no gaps | 5 to 6 commits per second | 340 in peer mode and 470 in store-only mode, without a failure |
| On raw keys, the same closures each waited for a PUT | An insert counted as unpredictable once the scan had reached its `Limit` | It is predicted if the scan has passed its key | 17 per second | As above |
| 80 closures read the first key of a prefix and insert later ones. One put of that key serialized them for good. Version 0.5 is not affected | Any write in the scan's range counted, and a queue with waiters renews its own contention | Only a write in the part that the scan has passed counts | 560 per second fell to 17 | No fall |

Each figure is one run of 35 to 45 s on a loaded machine.

**The rule.** A queue keeps itself alive under load, so all its members must really conflict. Two scans from one start, which each write a key that they have passed, always do.
Reverse scans that stop early share only their end, and the queue is named by the start. They therefore take turns only on a whole prefix.

**Rejected.** Ending a queue after a period without conflicts. Its turns prevent the conflicts, so it cannot observe any.

**Cost.** In peer mode, a closure that scans a table and writes in the scanned part makes one more call to the owner, as those on raw keys did.
[Scans of an index](bug-index-scan-writers-collapse.md) still get no turns.

In store-only mode, 300 closures that read `GetTotals` and insert a record whose key depends on the total took 3 to 23 s in 24 runs in virtual time, against 1 s with peers. Before, 163 timed out.
Their write to another partition varies from run to run, which is [a case that stays slow](bug-hot-record-collapses.md). The test has that workload only with peers.

**Tests.** `TestWritersThatScanOneTableAllCommit` had 59 to 199 failed calls of 300. Three cases of `TestScanTakesTurnOnlyIfItsWritersConflict` failed.
