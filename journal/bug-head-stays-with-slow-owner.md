# A head stays with an owner that is slow or pauses

**Found by** the runs at full load: eight members had half of the time of the slowest publishes, and owners that paused every other second kept the p99 above 1,200 ms for 5 s.
Those runs recorded no lags and no moves, so the share of each cause is not known. The causes are from reading the rule and from its model.

| Cause | Fix | Test |
| --- | --- | --- |
| A pause of any length counted as one sample of at most 32 ms. Only pings noticed it, if it outlasted a caller's timeouts, the coordinator's, and another 250 ms | A pause counts as the wait that it causes | `TestHeadLeavesOwnerAfterItsFirstPause` |
| A move waited for the member's next report, for nine tenths of all members to report again, and for the next second: about 3 s at 600 members (computed) | A doubled lag is reported at once. Four later reports of faster owners confirm it, and start a round | The same, and `TestPauseOfAllMembersMovesNoHead` |
| A destination was chosen mostly by its load, which is lowest on machines that have just lost their units | Its cost grows with the fourth power of its lag over the last minutes | `TestHeadsStayOnQuietMachinesOfNoisyFleet` |
| Each move from a slow owner made the head stay four times as long with the next, also if that had been fast for a while | A move that has helped resets that time | `TestHeadLeavesEachOwnerThatBecomesSlowLater` |
| A slow machine overrode that time, so a head that slows its whole machine moved 300 times in ten minutes | The lag must also be twice that of the previous owner | `TestHeadThatSlowsEachMachineMovesRarely` |
| A validator moved only as late as any replica, although all strong reads of its head wait for it | From a load of 100, a replica moves as a head does | `TestValidatorLeavesSlowMemberAsHeadDoes` |

In 600 runs of the first test, another member used the new owner 0.2 to 1.5 s after the pause, and 0.7 s in the median. With 600 members and 40 heads, the owner had given up its head after 0.3 to 0.4 s in three runs.
[The options and their numbers](slow-hosts.md) are separate.
A fleet with fewer than four owners has no median, and still relies on pings and on the comparison of whole machines.
