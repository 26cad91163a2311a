# A sudden overload makes callers fail over from running members

**Open for callers with under about 10 calls per second, and for splits.** No answer is wrong, and no commit is lost.

**Found by** an independent model-run audit of changes to tests. Commit 6ba28bc let the peers of `TestInstancesWithoutSpareCPUKeepCommittingAndRecover` reach twelve times their load only by way of six times.

**How it shows.** After a direct step to twelve times, callers marked running members as unreachable in 116 of 120 runs. Unknown outcomes then come in bursts: up to 64, beside 792 retryable errors.
The test has the direct step again, and its limit of one unknown outcome per ten retryable errors held in 220 of 220 runs.

At six times the load, peers often have no error at all, so the test's first form, which required ten, was wrong. Judged alone, that phase missed the ratio in 1 of 100 runs, with 8 unknown outcomes beside 78 retryable errors.
A later measurement had 5 such runs of 100, with up to 16 unknown outcomes. The test therefore still pools that phase with the next.

**Cause.** The timeout of a ping allows for the lag in the member's last reply. In four traced runs, that reply was 0.2 to 0.3 s old and reported 4 to 8 ms, while the member's queue had grown far beyond that.
Pings timed out after 60 to 120 ms. The spares then got the whole load with a reported lag of 0, and were marked in turn.

**Partial fix.** A caller cannot tell that member from a paused one by its replies. It can by its own application: an overload multiplies the calls of every member, and a pause of the owner does not.
During a **surge**, a ping therefore has the maximum timeout of 1 s. A surge is twice as many calls in 250 ms as the last 8 s predict, and 10 more, which were 16 for the next table. It ends after about 4 s, when the replies report the lag.

Eight instances with 0.07 cores each, 6 s of overload in virtual time:

| Load | Rule | Runs | Members marked, per run | Unknown outcomes among the failed publishes: all runs; worst run | Publishes per second | All answered again after |
| --- | --- | --- | --- | --- | --- | --- |
| 12 times | Before | 14 | 1-24 | 1.6%; **15%** | 132-212 | 2-4 s |
| | **Surge** | 17 | 0-3 | 0.3%; 1.4% | 132-200 | 2-4 s |
| 24 times | Before | 14 | 3-30 | 0.2%; 1.8% | 33-98, mean 72 | 4-8 s |
| | **Surge** | 17 | 0, and 1 in one run | One outcome | 40-96, mean 64 | 6-8 s |

**Cost.** An owner that really stops during a surge keeps its callers waiting for 1 s. At 24 times the load, the false failovers had spread the work over more members, so a tenth fewer publishes succeed now.

| Other signal | Verdict |
| --- | --- |
| The caller's own lag, or a refusal that it has met | In the traces, the first callers to fail over had a lag of 0 to 3 ms, and had seen no refusal |
| A longer timeout for members that report any lag | Not built. It delays the failover from every busy owner that has really stopped |
| The count of calls that wait for the member | Not built. It grows at a paused member too |
| A surge of peer calls | Not built. A spare has one whenever callers fail over to it, and would then be slow to confirm the failure |

**An earlier detection.** A caller with 15 calls per second noticed twelve times that only after 200 ms, which is about when its first ping timed out. With 10 further calls instead of 16, it takes 122 ms.
The same eight instances, with 2 s at twelve times the load:

| Rule | Runs with a failover | Members marked, in all runs | Publishes per second | Verdict |
| --- | --- | --- | --- | --- |
| 16 further calls | 18 of 24 | 37 | 275 | |
| **10** | 3 of 48 | 3 | 278 | Chosen. Ten calls at once in an idle instance are still no surge |
| 8; 4 | 0; 1 of 24 | 0; 1 | 282; 287 | No clear gain over 10, and smaller bursts would count |
| No ping times out before 250 ms | 1 of 24 | 1 | 282 | It delays every failover from a stopped member |
| A reply has the lateness of the running sample of the lag | 18 of 24 | 43 | 261 | No gain |
| A ping waits while any other member reports a lag above 20 ms | 17 of 24 | 38 | 258 | No gain |

A burst of calls now counts as a surge for 120 ms longer (computed). At the full load's 143 calls per second, the threshold falls only from 2.44 to 2.28 times the usual rate.
With 30 instances at that rate, three runs each had a `publish` p99 of 372 to 454 ms before and 341 to 429 ms after. While a tenth of them paused, it was 400 to 548 and 540 to 603 ms.

**Why it is open.** A caller with fewer calls notices a surge later. With the same load on 16 instances, each of 20 runs marked running members. A caller whose own load does not rise notices nothing.

The bursts of unknown outcomes that followed some of these failovers had [causes of their own](bug-lagging-owner-leaves-commits-in-doubt.md).

**A split has the same effect.** With 500 members of 0.7 cores in [the model of splits](reads-during-layout-changes.md#results), each of three runs marked running members, one of them 728 times in a second.
In the two traced runs, the parent's owner got 331 and 467 requests to create the new head within 100 ms, beside over 100 reads and about 200 pings. Its last replies had reported a lag of 0 to 7 ms, so the pings timed out after 30 ms.
The callers' own load had been steady for over 4 s. The untraced run failed no publish, and had a p99 of 625 ms in that second. Treating such a request as a surge is not built: it would delay the failover from an owner that dies during a split.

**Tests.** `TestSuddenOverloadCausesNoFailover` is an expected failure. It has twelve times the load, and 16 instances since 8 seldom show the fault. `TestSurgeOfCallsExtendsPingTimeout` and `TestSurgeOfFewCallsIsDetectedBeforeFirstPingTimeout` cover the rule.
