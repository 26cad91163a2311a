# Turns on ranges skipped tables, and queued closures that do not conflict

**Fixed.** Two model-run tests on real processes found both faults in [the fix for a quota's writers](bug-quota-writers-collapse.md).

| Symptom | Cause | Fix | Before | After |
| --- | --- | --- | --- | --- |
| 300 closures read a table's last record and insert the next. Half time out, as in version 0.5 | Every scan of package `table` looked for the gaps of a log, which excludes it from turns. Only `GetTotal` built its own scan | Records and totals look for no gaps | 5 to 6 commits per second | 340 in peer mode and 470 in store-only mode, without a failure |
| On raw keys, the same closures each waited for a PUT | An insert counted as unpredictable once the scan had reached its `Limit` | It is predicted if the scan has passed its key | 17 per second | As above |
| 80 closures read the first key of a prefix and insert later ones. One put of that key serialized them for good. Version 0.5 is not affected | Any write in the scan's range counted, and a queue with waiters renews its own contention | Only a write in the part that the scan has passed counts | 560 per second fell to 17 | No fall |

Each figure is one run of 35 to 45 s on a loaded machine.

**The rule.** A queue keeps itself alive under load, so its members must really conflict. Two complete scans from one start, which each write in their range, always do.
A scan that its `Limit` has stopped need not. It takes a turn only on a whole prefix, and only after a conflict of its own.

**A wrong guess.** At first, every forward scan and every reverse scan of a prefix could join a queue on seeing it. A second test found three regressions once tables used it. Raw keys had had them all along:

| Symptom | Cause | Fix |
| --- | --- | --- |
| The producer at one end of a table waited behind the consumers of the other: a median of 1,583 ms against 119 | The queue is named by the start alone | The conflict of its own |
| Seeks with `Start` and `Limit` made half of their commits | Each queue reached to the end of the prefix, and so included the writers of all later keys | The whole prefix |
| After one conflict, a closure that scans a range and reads one of its keys ran 202 times. With values above 4 KiB it timed out, ahead of its whole queue | The stale read counted under the range's start, so each run reused the read of the key itself | No read inside a range with a conflict is reused |

The conflict of its own has a price in peer mode, because each call first sends a Commit past the queue, and one that wins fails the predicted chain. In two runs of 10 s, 300 closures that insert after the last record made
836 and 748 commits instead of 3,693 and 3,731, and none failed. Version 0.5 made 50 in 15 s, with 167 failures. The table's 340 and 470 per second precede this change. A queue for each end would avoid both costs.

While the consumers of a prefix take turns, the point writers of that prefix still pass through their queue. Six consumers cost 90 such writers a third of their commits, in one run before these fixes.

**Rejected.** Ending a queue after a period without conflicts. Its turns prevent the conflicts, so it cannot observe any.

**Cost.** In peer mode, a closure that scans all of a table's range and writes in it makes one more call to the owner, as those on raw keys did.
[Scans of an index](bug-index-scan-writers-collapse.md) still get no turns.

In store-only mode, 300 closures that read `GetTotals` and insert a record whose key depends on the total took 3 to 23 s in 24 runs in virtual time, against 1 s with peers. Before, 163 timed out.
Their write to another partition varies from run to run, which is [a case that stays slow](bug-hot-record-collapses.md). The test has that workload only with peers.

**Tests.** `TestWritersThatScanOneTableAllCommit` had 59 to 199 failed calls of 300. Four cases of `TestScanTakesTurnOnlyIfItsWritersConflict` failed, as did `TestRunInTurnReusesNoStaleReadOfItsRange` and `TestScanOfOtherEndTakesNoTurn`.
