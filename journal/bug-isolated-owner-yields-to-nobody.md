# An isolated owner waits for a spare that has stopped

**Found by** a model-run benchmark on real processes, in which all peer traffic was cut. The owner of the slug head wrote no revision for 4 s, and nearly all publishes failed for 9 s. No answer was wrong.
The counters of a run at full size show two such waits.

**Cause.** An owner [leaves its head to the winner of a race](bug-isolated-owner-starves-spare.md) until that has been unchanged for 1 s, scaled by the slowest PUTs. If all members are cut off, the spare stops as soon as it is isolated too. Each further race that the owner lost began another wait.

**Fix.** The owner waits for 150 ms until the other writer has added two more revisions, and for 1 s after that. Its own lag no longer lengthens either wait.

**Test.** `TestIsolatedOwnerResumesAfterSingleLostRace`: the head is unchanged for 0.5 s instead of 1.9 s.

**Cost.** An owner races a connected spare again if that pauses before it has added two revisions.
