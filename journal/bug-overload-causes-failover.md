# A sudden overload makes callers fail over from running members

**Open.** No fix was tried, for the reason below. No answer is wrong, and no commit is lost.

**Found by** an independent model-run audit of changes to tests. Commit 6ba28bc let the peers of `TestInstancesWithoutSpareCPUKeepCommittingAndRecover` reach twelve times their load only by way of six times.

**How it shows.** After a direct step to twelve times, callers marked running members as unreachable in 116 of 120 runs. Unknown outcomes then come in bursts: up to 64, beside 792 retryable errors.
The test has the direct step again, and its limit of one unknown outcome per ten retryable errors held in 220 of 220 runs.

At six times the load, peers often have no error at all, so the test's first form, which required ten, was wrong. Judged alone, that phase missed the ratio in 1 of 100 runs, with 8 unknown outcomes beside 78 retryable errors.
A later measurement had 5 such runs of 100, with up to 16 unknown outcomes. The test therefore still pools that phase with the next.

**Cause.** The timeout of a ping allows for the lag in the member's last reply. In four traced runs, that reply was 0.2 to 0.3 s old and reported 4 to 8 ms, while the member's queue had grown far beyond that.
Pings timed out after 60 to 120 ms. The spares then got the whole load with a reported lag of 0, and were marked in turn.

**Why it is open.** A caller cannot tell that member from a paused one until it answers. A longer timeout for members that report any lag would delay the failover from every busy owner that has really stopped.

**Test.** `TestSuddenOverloadCausesNoFailover` is an expected failure.
