# A step of the clocks delays commits long after its end

**Found by** a model-run benchmark with 600 members on real machines. Every clock stepped by up to 3 s, and back after 12 s. The median `publish` took 1.1 s, also for 12 s afterwards, and the p99 for 22 s.

**Cause.** When the [fleet's time](fleet-time.md) changes, commits wait for the difference until every member has noticed that. The time for it is two sample intervals and a second.
The interval grew by 10 ms per member, to spare the references pings, so 600 members waited 13 s. A member that noticed late began its own 13 s.

**Fix.** The interval grows by 1.25 ms per member, so up to 800 members wait 3 s, as a small fleet does. Until format 4, the wait still covers the samples of version 0.5.

If the time has moved back, commits then also wait until it has reached the last timestamp that another member may have taken. That adds the size of the change, which is at most 2 s.
Meanwhile a member's time stands still, which its next selections count as further changes. That adds up to the same again.

| 600 members, `skew=3s` | Seconds of delayed commits after a step |
| --- | --- |
| 10 ms per member: virtual time, one run | 14 |
| 2.5 ms: real machines, one run with a change of 0.35 s | 4 and 5 |
| 2.5 ms: virtual time, one step in each direction with a change of 1.5 s | 3.5 and 7 |
| **1.25 ms**: the same with a change of 1.6 s | 2.5 and 5.3 |

**Cost.** While the step of one clock could change the median, each of the five references gets up to 800 pings per second instead of 100.

**What remains.** The target of 5 s can be missed if the fleet's time moves back by more than about 0.5 s (computed). A change of 1.9 s took 7.6 s in the worst phase of the samples.

| Option | Verdict |
| --- | --- |
| A time that stands still starts no further transition, here or through a reference's reading | Built and discarded. Steps of 0.5, 1 and 1.9 s took 4.4, 4.9 and 5.8 s instead of 4.8, 5.8 and 7.6 s. It is not safe as it is: see below |
| A reference reports its former time for a minute after a step | Not built. After a step that corrects the clocks, members would disagree with store-only instances for that minute |
| Members keep their time while no majority of the references agrees | Not built. It would avoid both changes, but a member that joins meanwhile must adopt the kept time, and clocks that never agree need a bound on its drift |

A member that notices the change 2 s after the references has timestamps ahead of the new time for up to 4 s after they have noticed it. A member that joins after their 3 s learns that only from their
prolonged transition, so without it its commit could get a lower timestamp than an acknowledged one. That is by reasoning, and no test shows it. References would have to report ended transitions, which version 0.5 ignores.
Even then, a sample, the transition and the step add up to 6 s. Only a time that never moves back can meet the target at every step.

## A delay that does not end

**Open.** In two of three steps back in [the fifth full-size run](full-load-of-version-0.6.md#the-fifth-run), the median `publish` stayed at 510 ms and at 1,200 to 1,340 ms, against 145.
It lasted until the planned restart of all instances, after 12 and 24 s. In the second, it had also lasted for the 10 s between the steps. No call failed, and no answer was wrong.

The delay is nearly constant, so it fits a transition that is renewed, and not timestamps in the future, whose wait would shrink. The five members whose log I read had selected the right time within a second of the step.

**Cause, reproduced in a unit test.** An estimate has one transition: the bounds of all origins that members may use, and one end. Any difference above 4 ms postpones that end, and so keeps the bounds of the large step too.
With one reference that uses a time 10 ms off, the wait after a step of 1 s lasted to the end of the test, 30 s later. Without that error it ends within 8 s. The real machines' clocks differed by 20 ms, and one had lost 65% of its CPU time.
Their reports do not name the references, so it is an inference that this is what happened there.

| Option | Verdict |
| --- | --- |
| Each origin has its own end | It ends the renewal within one member. But a `Reading` has one end for all origins, so the references would still renew each other's |
| The same, and a `Reading` reports the end of its farthest origin | Not built. A member that joins between two large steps would stop waiting for the second too early, which can misorder timestamps |
| A reference's own error forms a second transition, which no `Reading` passes on, because every member sees it directly | Not built, and the most promising. It changes the rule that orders timestamps, so it needs the simulation's clock faults and a run at full size |

**Tests.** `TestCommitsOfLargeFleetWaitUnderFiveSecondsAfterClockStep` and `TestTransitionOutlastsSamplesOfEarlierVersion`. `TestCommitsRecoverWithinFiveSecondsAfterClocksStepBack` and `TestSmallErrorOfReferenceDoesNotProlongWaitForClockStep` are the expected failures.
