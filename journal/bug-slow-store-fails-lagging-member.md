# On a slow store, a member that is short of CPU fails its commits

**Found by** a model-run benchmark at full load. While the store was five times slower, and for 5 s afterwards, 0.2% of the publishes failed.
The report attributes about as much time to one machine, whose host took 70% of its CPU time, as all those failures took. Its reads were mostly answered.

**Causes.** A member without units sends few store requests, and their durations include its waits for a CPU. Two rules took them for the speed of the owners.

| Rule | Effect | Fix |
| --- | --- | --- |
| In an overload, a Commit needs six round trips until its deadline | At 0.8 s each, every Commit was refused until those samples expired after 10 s | A member that reaches the owners requires at most 2 s. The owner refuses by its own measurements what it cannot commit in time |
| An attempt sends a Hold after 500 ms, scaled by the caller's slowest requests | That was 2.5 s or more. The watermark of a busy head passes after 1 s and 12 revisions, so the attempt was aborted, and so was its next one | With an owner, the Hold is due after half of that time, less the caller's lag |

**Measurements.** Virtual time: 30 members and 24 org heads, of which six members are paused for 80% of the time, in periods of 200 ms on average. That is harsher than `steal`, which failed nothing.
The store takes 100 to 400 ms for 10 s. These are all runs, with the failed publishes of about 1,070 at those members during and after the slowdown.

| Code | Failed publishes | Aborted attempts |
| --- | --- | --- |
| Before | 4, 5, 110, 46 | 24, 24, 14, 31 |
| Only the bound of 2 s | 7, 4, 14, 3 | 28, 33, 40, 39 |
| **Both** | 0, 0, 0 | 12, 25, 14 |
| Not kept: the least limit on calls grows with the store's median, alone and with the earlier Hold | 111; 17 | 28; 18 |

**Wrong guess.** I first blamed the limit of 24 concurrent calls, which the same load exceeds on a slower store. It does refuse 3 to 4% of those members' polls and a third of their lookups, also after the fix.
Scaling it did not help, because their median is outdated. The duration of their own reads would be current, but also grows in a real overload, and was not tried.

**Cost.** A member with a lag of 250 ms sends a Hold with every Prewrite. On a store with a median above 330 ms, an overloaded member may send a Commit later than before, and so risks an unknown outcome if the owner stalls.

A later run at full load, without this fix, failed no publish. The fix has not run on real machines.

**Tests.** `TestWriteEstimateOfMemberThatReachesOwnersStaysBelowUsualDeadlines` and `TestLaggingMemberHoldsAttemptBeforeWatermarkPasses`.
