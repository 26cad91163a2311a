# A resigned member is no clock reference for the others

**Fixed** in format 4. `TestCommitOfResignedReferenceWaitsForNoClock` fails without the fix.

**Problem.** In seed 3027410 of `TestSimulation`, one of three members refused every transaction with a timeout of 250 ms for 60 s after the faults had ended. The checker found no wrong answer.

That member had the median clock, and had resigned after store faults, which lasts up to a minute after the last one. `selectClockReferences` skipped the members that are down for placement, and that included resigned ones.
The other two therefore selected a time without it, 0.51 s earlier. The member itself counted all three clocks, saw the others use another time, and renewed its transition with each reading.
Each of its commits waited out the difference, which keeps timestamp order. The clocks in the seed were seconds apart. Synchronized clocks give no such wait.

The first guess was a backoff after flapping links. A log of each member's view showed that the member was reachable, with the flag of a resignation.

| Option | Result |
| --- | --- |
| **A resigned member that answers pings, and is not leaving, remains a reference** | Chosen. It applies from finalization on, because version 0.5 omits that member, and all members need the same references |
| A resigned member omits its own clock too | Not built. Each resignation would still move the fleet's time |
