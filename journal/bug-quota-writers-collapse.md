# The writers of one quota collapsed

**Fixed.** A model-run test found it on version 0.5: 300 writers of the manual's quota recipe made 5 commits per second in both modes, and half of the calls failed.

**Cause.** `GetTotal` scans a total's stripes, and the write adds to one of them. Turns existed only for keys that a closure reads singly and
rewrites with a put. These calls therefore took advisory locks, whose handover takes three round trips.

**Fix.** A scanned range in which the closure writes has a queue, as a key has (`txn/range_turn.go`, `turn/ranges.go`).

- The grant has the predicted versions of all earlier members, and a view from which the closure scans the stored entries.
- The Commit has a chained read of each predicted key, and plain reads of the gaps between them. Heads validate both already, so no stored format changes.
- A closure that has read a key announces the result of its add, merge or insert. The Commit still has the operation, and the digest of the next read checks the announcement.
- The request for a turn has the ranges as a last field. An owner of version 0.5 would refuse that, so peer mode sends it from format 4 on.

| Rejected on paper | Why |
| --- | --- |
| Readers of a total put stripe 0, which makes it a hot key | It serves no other scan, and no record that has another stripe. Later deletions of those records would all collide |
| One read of the range, with the predecessors in `Observed` | It would ignore any write of those transactions. An attempt that retains its intents sends a second Commit with other writes |
| A chained read of the last predecessor only | Nothing says that it has read the same range |

**Numbers.** 300 writers on three instances, standard store profile. Virtual time has no CPU cost and 50 µs per message, and its rows are single runs of 10 or 20 s unless they have a range.

| Run | Before | After |
| --- | --- | --- |
| The finder's script: real processes in peer mode, on a loaded machine, 45 s | 5 per second, half fail | 19,241 commits, none fails |
| The same in store-only mode | 5 per second, half fail | 19,142 commits, 142 fail |
| Virtual time, peer mode | | 871 per second |
| The same beside six writers that do not read the total | | 448 |
| Virtual time, store-only, three runs | | 334 to 404 |
| For comparison, a plain hot record with an insert in another partition, three runs | | 271 to 368 |

**A wrong guess.** At first, store-only mode made 25 to 43 commits per second, and most Commits fell below the watermark. Ending the wait of an attempt
with retained intents before that gave 57 to 159, and was dropped. A timeline showed the cause: such an attempt did not announce its sum, so each waited for the PUT of the last.

**Cost.** In peer mode, a run that scans a range and writes in it makes one more call to the owner, to learn whether others take turns there.

## One store-only instance starved

The first of those 142 calls had 53 attempts in 29 s. No run in virtual time showed that. A timeline of each turn and PUT on real processes had five causes:

1. After a lost round, the oldest call slept for 160 ms just to count its waiters, while young calls raced at once. It now counts them every 5 ms.
2. A young call that deferred to older ones slept for up to 5 s in its turn, ahead of calls of its own instance that were 17 s old. Its waiters now divide that wait too.
3. Turns whose Commits all failed counted as a streak. A loser so paused at the same intervals as [the winner](bug-hot-record-starves-instances.md), and missed its pauses. A loss now ends the streak.
4. When the loser did win, its PUTs had one or two Commits, and not dozens. Each insert lacked a node that the winner had flushed, and the Commits after it waited without
   finding their own missing nodes. A run that follows another now prefetches the nodes of its writes.
5. The loser's scan loads such nodes too, which took 60 to 120 ms of the pause of 160 ms. The pause on a range is now twice as long.

Each figure is one run of 45 s on real processes. The machine had 2 to 10 runnable threads per core, and its load changed, so only the waits are comparable, and only roughly.

| Changes | Longest wait, s | Commits |
| --- | --- | --- |
| None | 27, 21, and 24 in a run of 30 s | 9,500 and 12,400 |
| 1 | 16, 21, 16 | 8,900 to 10,200 |
| 1 and 3 | 16 | 10,200 |
| 1, and no backoff below 160 ms. Not kept | 29, 29, with 92 failed calls | 11,800 and 13,200 |
| 1 and 2 | 21, 19 | 11,500 and 14,400 |
| 1 to 3 | 17 | 11,200 |
| 1 to 3, and 5 | 10, 17 | 10,700 |
| 1 to 3, and a former winner skips the next pause. Not kept | 16, 16, or 13 and 15 with change 5 | 9,600 to 11,600 |
| 4 | 21, 14 | 14,200 and 14,700 |
| 1 to 4 | 10, 9, 5, 7 | 15,200 to 20,500 |
| **All five** | 7, 6, 8, 4 | 14,800 to 19,200 |

No call failed in the other rows. The wrong guess was that a longer pause would do: no change helps much alone. The finder's script then made 19,868 commits, and none failed.
On a plain hot record, one run each before and after changes 1 to 4 had 15,000 and 18,200 commits on six instances, and 4,900 and 5,700 on thirty. The longest waits stayed at 6 and 22 s.

**Cost.** An instance that keeps a range to itself pauses for 8% of the time instead of 4%. In runs side by side, change 5 cost 2 to 7% of the commits.

**What remains.** The instances still race, so the order among them is random, and the longest wait has no bound other than the timeout.

A range across partitions has no queue. A split cannot divide the total of a string or a large number, but it can divide one without a field.

**Tests.** `TestWritersOfOneQuotaAllCommit` had 135 to 189 failures in 300 calls. `range_turns_test.go` checks counts, pops from both ends, and both kinds of read.
The five changes have `TestEachBackoffIsDividedAsSoonAsOtherCallsWait`, `TestInstanceThatKeepsLosingHasNoStreak`, `TestChainedCommitsLoadTheirNodesInParallel` and `TestPauseAfterStreakOnRangeIsTwiceAsLong`.
