# A resigned member is no clock reference for the others

**Open.** `TestCommitOfResignedReferenceWaitsForNoClock` is expected to fail.

**Problem.** In seed 3027410 of `TestSimulation`, one of three members refused every transaction with a timeout of 250 ms for 60 s after the faults had ended. The checker found no wrong answer.

That member had the median clock, and had resigned after store faults, which lasts up to a minute after the last one. `selectClockReferences` skips the members that are down for placement, and that includes resigned ones.
The other two therefore selected a time without it, 0.51 s earlier. The member itself counted all three clocks, saw the others use another time, and renewed its transition with each reading.
Each of its commits waited out the difference, which keeps timestamp order. The clocks in the seed were seconds apart. Synchronized clocks give no such wait.

The first guess was a backoff after flapping links. A log of each member's view showed that the member was reachable, with the flag of a resignation.

| Option | Result |
| --- | --- |
| Select references by reachability, so that a resigned member remains one | Not built. It is the likely fix. It changes the input of every selection, and no long simulation could have followed it before the release |
| A resigned member omits its own clock too | Not built. Each resignation would still move the fleet's time |
