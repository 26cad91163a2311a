# A step of the clocks delays commits long after its end

**Found by** a model-run benchmark with 600 members on real machines. Every clock stepped by up to 3 s, and back after 12 s. The median `publish` took 1.1 s, also for 12 s afterwards, and the p99 for 22 s.

**Cause.** When the [fleet's time](fleet-time.md) changes, commits wait for the difference until every member has noticed that. The time for it is two sample intervals and a second.
The interval grew by 10 ms per member, to spare the references pings, so 600 members waited 13 s. A member that noticed late began its own 13 s.

**Fix.** The interval grows by 2.5 ms per member, as that of the reports to the coordinator does. Until format 4, the wait still covers the samples of version 0.5.

| 600 members in virtual time, `skew=3s` for 12 s | Seconds of delayed commits after the clocks are right again |
| --- | --- |
| Before, one run | 14 |
| Now, two runs | 7 with a change of almost 2 s; 0 in a run in which the steps delayed no commit at all |

**Cost.** While the step of one clock could change the median, each of the five references gets up to 400 pings per second instead of 100.

**What remains.** The target is 5 s, and the wait still grows with the fleet. A version of the fleet's time in every message would spread a change at once, but an idle member would still need its pings.

**Tests.** `TestCommitsOfLargeFleetWaitUnderFiveSecondsAfterClockStep` and `TestTransitionOutlastsSamplesOfEarlierVersion`.
