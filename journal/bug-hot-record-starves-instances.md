# One instance kept a hot record, and the others starved

**Fixed for few instances with many writers each.** A model-run test found it on version 0.5: of 300 store-only writers on six instances, some waited for 30 s and failed while 9,000 later calls committed.

**Causes.**

1. The closures of one instance read each other's predicted versions, so it always has a PUT in flight. Another instance needs a GET and a PUT without a commit in between, and leaves no trace of its wait.
2. After a lost round a call backs off for up to 4 s, which suits hundreds of racing instances. It does so in its turn, so all calls of its instance sleep with it. The oldest calls raced least.

**Fix.** An instance pauses for 160 ms after a streak of 480 ms. Each streak without a lost race is twice as long, up to 3.8 s. The backoff is at most the last winner's wait, and is divided by a quarter of the local waiters.

**Numbers.** Virtual time, standard store profile, a table record, 80 or 120 s, two to four runs each. Six instances with 50 writers:

| Rule | Commits/s | Longest wait, s |
| --- | --- | --- |
| Before | 312 to 336 | 12 to 27 |
| The pause alone | 297 to 339 | 17 to 23 |
| The pause, with shorter streaks | 276 to 312 | 13 to 26 |
| The pause, and backoffs of at most 1 s. Not kept: hundreds of instances need the long ones | 332 to 349 | 6 to 8 |
| The division by the waiters at the time of the loss. Those have all just left the queue, so it divided by 1 | 302 to 339 | 10 to 22 |
| The division when the turn starts, without the pause | 406 to 412 | 6 to 10 |
| The same with the pause | 372 to 388 | 4 to 7 |
| The pause, and the winner's wait as the bound | 346 to 351 | 6 to 9 |
| **All three** | 374 to 385 | 4 |

Wrong guess: that the pause alone would do. The losers slept through it. The division alone was fastest, but on real processes 39 and 50 calls were still overtaken by over 3,000 others, against none with the pause.
Without the bound, a single writer beside a busy instance still failed once in 96 calls. With it, the longest of 96 waits was 9 s.

| Instances, writers each | Before: commits/s; longest wait | After |
| --- | --- | --- |
| 1, 50 (with the pause alone) | 369 to 379; 0.5 s | 356 to 357; 0.4 s |
| 30, 10 | 86 to 94; 22 to 24 s | 111; 15 to 16 s |
| 150, 2 | 29 to 31; 1.1% fail | 32; 0.7 to 1.0% fail |

**Cost.** A lone instance loses about 4% of its rate on a hot record, and its p99 rises from 220 to 350 ms.

**What is open.** With 150 instances the mean wait is a third of the timeout, and the slowest 1% reach it. That belongs to [the hot record's known issue](bug-hot-record-collapses.md).

**Test.** `TestInstanceWithManyWritersLetsAnotherRewriteItsKey`.

**What remains.** On a machine with three runnable threads per core, the finder's script failed in 2 of 5 runs. In one, two calls waited while 3,022 later ones committed, against its limit of 3,000; in the other, one waited for 18 s. No test shows that.
