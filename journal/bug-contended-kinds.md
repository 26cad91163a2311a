# Contended transactions with many keys starve, or time out below capacity

**Open.** Five attempts at a fix failed. No answer is wrong, and no commit is lost.

**Found by** model-run sweeps of the `generated` workload. CI ran the seeds 1009 to 1011, and left out 1012 and 1013 because they fail: 3 of 4 and 1 of 4 runs when last measured.

**How it shows.** The ramp's steps are too short to show either fault in every run. The tests therefore run each seed's application alone, at fixed rates and for longer.

| Test | Seed | Result |
| --- | --- | --- |
| `TestContendedApplicationAnswersEveryCallAfterOverload` | 1012 | At a quarter of the rate that saturates it, 10 to 22 of 486 rewrites of 30 or 51 of 83 records fail |
| `TestContendedApplicationStarvesNoKind` | 1013 | At four times that rate, at most 2% of the calls that rewrite two contended tables commit. The limit is 5% |

Both are expected failures of a plain `go test`, in virtual time, and are not built with the race detector. The order of goroutines still varies, so their counts do too.
The first therefore ends at its first failure, and has up to 3,500 calls for that. It showed the fault in 9 of 9 runs.

**Probable cause,** from [earlier traces](contended-bursts.md). With fewer than 64 reads, a call queues for its keys only after two or three failures, which use most of its timeout.
A call with keys in two queues must find both short at once.

**Failed attempts,** one shorter run each:

| Change | 1012: failures of 194 rewrites | 1013: commits of 137 calls on two tables | 1013: commits of the other kinds |
| --- | --- | --- | --- |
| None, two runs | 8, 7 | 0, 1 | 237, 230 |
| `LockingReadCount` 17 instead of 64 | 13 | 6 | 209 |
| That, and every call may join a queue of up to three turns | 13 | 9 | 188 |

Neither helps 1012, and the gain in 1013 is smaller than the loss of the other kinds.

The third attempt changed the admission to a queue, with one run each. None of it was kept:

| Change | 1012 at 0.9/s: failures of 643 rewrites | 1013 at 16/s: commits of 206 calls on two tables | Of 548 other large calls |
| --- | --- | --- | --- |
| None, two runs | 9, 11 | 3, 3 | 153, 155 |
| A call that has passed one queue's check passes the others | 6 | 4 | 122 |
| That, also if the first queue was empty | 12 | 8 | 113 |
| Queues of up to two turns need less remaining time, and get short backoffs | 7 | 1 | 158 |
| All those, and a call that has failed joins 20 times as readily | 12 | 8 | 96 |
| And it locks after one failure | 18 | 11 | 96 |

Traces show that 1012 is a matter of capacity. A turn takes five round trips of 220 ms: the poll, the preview, a Prewrite of the read-only partitions and the Commit. That allows about 0.7 rewrites per second,
and 0.64 arrive, so no order of service meets every deadline. The next step is a shorter turn, such as real read locks in place of the advisory ones, which would save the Prewrite.

The fourth attempt began with a trace of each call of 1013. When a queue ends, all calls that look before the next locks appear join it, so it has 4 to 11 turns again. A call on two tables then passes the
first table's check at 2 to 4 s of its 5, and the second table's queue is too long for the rest. One run each, and nothing was kept:

| Change | Commits of 412 calls on two tables | Of 1,096 other large calls | Of 412 small ones |
| --- | --- | --- | --- |
| None | 8 | 299 | 406 |
| A call that has backed off passes a queue of under two turns with a chance of a quarter | 16 | 274 | 397 |
| That, and a call that has passed one check passes the next | 21 | 192 | 377 |

The last row just reaches the limit of 5%, for a third of the other large commits.

The fifth attempt measured the most that the shorter turn can gain: an attempt with locks simply omitted its read-only Prewrites, which is unsound. One run each, and nothing was kept:

| Change | 1012 at 0.9/s: failures of 643 rewrites | 1013: commits of 206 calls on two tables |
| --- | --- | --- |
| None | 9 | 4 |
| No read-only Prewrites | 4 | 3 |
| No attempt without locks passes a younger lock | 22 | 4 |
| Both | 2 | 3 |
| Both, and a lock after one failure | 12 | 4 |

Real read locks would so remove about half of the timeouts of 1012, and would not help 1013. Neither test would pass, so they were not built.

## Seed 1011 has no such fault

On its own ramp, with steps of 2 s, it missed the `goodput_ratio` of 0.7 in 1 of 20 runs. Its goodput does not fall: a step had 53.4 commits at the saturating rate and 52.2 at twice that, with standard
deviations of 4.2 and 4.7. Eight counts drawn at random from those 160 steps miss the limit in 3% of the draws. So that limit on such steps measures sampling error.
CI applies it to steps of 8 s, and requires half of the peak of each step of 2 s.

An independent model-run review agreed that the floor of 0.7 on steps of 2 s was wrong: by its simulation that fails 7% of the runs, and 0.6 fails 0.1%. CI now uses 0.6.
