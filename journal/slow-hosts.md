# Heads on machines whose hosts take CPU time

## What the runs at full load show

Three steady windows of 9cee9332 on 120 machines, and the quiet phases between their faults:

- The stolen share has a median of 6 to 10%, a tenth of the machines lose over 28%, and the worst 55%. The shares of two consecutive phases have a correlation of 0.54 to 0.78.
- A timer is late by 0.8 ms in the median, by 9 to 14 ms at the p99, by 33 to 64 ms at the p99.9, and by up to 555 ms.
- The twelve busiest members were on machines with a median of 3 to 6%. So the rule worked on average.
- The member with the largest part of the slowest publishes was on a machine with 19, 17 and 2%. Of the 24 listed members, 10 were on machines with over 15%.
- **A quarter to two fifths of the slowest 1% arrived at eight machines,** most of which lost over 25%. No placement of heads helps those callers.

## The model

`TestVirtual -cores=1 -stolen-share=0.09` stops the five instances of each machine together. A machine's share is log-normal, and half of its variance is drawn again every 5 s.
A stall lasts 2 ms on average at a share of 10%, and 31 ms at 55%. The model has no stalls of storage nodes, and none in the network.

With 150 instances, `-scale=0.15 -records=1000000 -read-factor=0.1 -org-partitions=6 -slug-partitions=3 -set=TargetDemand=100 -codec-time=20ns -network-delay=4ms -warm-up=25s -phase=40s`,
the `publish` p99 rises from about 255 ms, in the median second on quiet machines, to 332 to 351, and that of `poll` from 140 to between 155 and 178. That is the lower end of the real tail.

`TestHeadsStayOnQuietMachinesOfNoisyFleet` gives the same hosts to the planner alone, with 480 members, 40 heads and 240 replicas. The mean member waits 3.4 ms for its host.

## Why heads stayed

[The bug](bug-head-stays-with-slow-owner.md) lists the faults of the rule. An idle member does report a comparable lag, but the choice of a destination hardly used it:
the cost grew with the square root of the current lag, and a past peak counted only from 1.5 times the median, with a half-life of 15 s.

## Options

The planner's model, for ten minutes. Each figure is the mean of four seeds, or of eight in the first row.

| Option | Wait at the heads' hosts, ms | Moves of heads | Of replicas |
| --- | --- | --- | --- |
| Before | 0.47 | 130 | 636 |
| The new signal, confirmation and stays, with the old destinations | 0.47 | 131 | 625 |
| And a head leaves at 1.5 times the median lag instead of 2 | 0.39 | 219 | 669 |
| Or the peak has a half-life of 60 s | 0.30 | 80 | 1,145 |
| Or the cost is the cube of the peak, with 15 s; with 60 s | 0.32; 0.19 | 86; 39 | 741; 813 |
| Or the cube of the mean, with 60 s, or of the current lag if that is higher | 0.17 | 33 | 781 |
| And every unit prefers an idle member | 0.32 | 79 | 432 |
| Only ordinary replicas do; the same with the sixth power | 0.19; 0.16 | 40; 31 | 532; 424 |
| **The fourth power, from 0.8 times the median** (five minutes, with the moves doubled) | 0.19 | 37 | Not counted |

I expected a faster reaction to matter most. It gains nothing in this model, whose rounds last 1 s and which has no long pauses. The destination does: a head on a quiet machine seldom has to leave.
Replicas had filled the idle members of the quiet machines, so a head takes the best member and displaces them. The power has a floor because the idle members of an overloaded fleet have a relative lag near 0.

## Results

`TestVirtual` as above, seeds 1 to 3, one run each. "After" had the third power without a floor, and kept a spare up to three times the median lag.

| p99 / p99.9, ms | Before | After |
| --- | --- | --- |
| `publish` | 351 / 560, 343 / 605, 332 / 488 | 330 / 564, 296 / 481, 322 / 484 |
| `poll` | 174 / 335, 155 / 250, 178 / 314 | 164 / 331, 148 / 249, 158 / 252 |
| Moves of heads | 11, 16, 7 | 12, 6, 10 |

The gain is 3 to 14% of the p99, and most of the distance to quiet machines remains. This fleet has 30 machines for about 15 heads, and its callers stall too.
The seconds with a planned move of a head had a median p99 of 338 ms, and the others 298. That includes the slow owner that caused the move, so it is an upper bound of a move's cost.

Three of 100 members, all owners, pause for 300 ms of every second. That is too short for the coordinator's pings. Two seeds:

| | Before | After |
| --- | --- | --- |
| The heads move at second | 22.3 to 23.3 | 21.1 to 21.6 |
| `publish` p99 of the first four seconds | 556, 617, 625, 275; 701, 494, 425, 266 | 476, 294, 284, 302; 517, 612, 251, 252 |

With pauses of 1 s, the pings of these small fleets move the heads within the first pause under both rules, so **virtual time does not reproduce the 5 s of the full load.**
In one run of 18 real processes, two owners that were stopped for 1 s lost their heads by the new rule, and the p99 was 576, 343 and then under 275 ms.

A later run at full load, still with the old rule, had a p99 of up to 2.9 s for another reason. A slug head had failed over to a quiet machine, whose member then used 81% of a core and sent
1,035 GETs per second, against 245 at the other slug owners. Only 144 were for nodes. The rest were probably polls of a mailbox that received no call.

## Costs

- A rise of the lag can triple the rate of reports for a few seconds, and a newly slow owner adds a GET of the assignment.
- One pause of about 300 ms can move all units of a member, whose replicas then start with cold caches.
- A head that pauses each of its owners now and then can move every 8 s.

## What placement cannot gain

The callers on slow machines, and a head that is slow on any member. In two steady windows of 9cee9332, all six seconds with a `poll` p99 above 450 ms had over 100 store errors, and about 1,000 bypasses of an owner.
