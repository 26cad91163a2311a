# A wrong clock stopped a replicator or a promotion

**Found by** `TestCopies`, in 5 of its first 300 seeds.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A replicator with a slow clock ended with "timestamp is in the future". Version 0.5 does too | It repeated a trim whose cutoff was above its own clock and those of the standby's heads | The timestamp of a staged pass counts as reached | `TestReplicatorWithSlowClockFollowsPurges` |
| The repetition of a promotion failed with `ErrCorrupt`, for good. No release has this | It registered the scratch objects as a load, which stored a clock report among them, and then emptied those | That registration reads no clock | `TestPromotionWithWrongClockResumes` |

Both tests fail without their fixes, which cost nothing.

**A wrong guess.** The primary's side seemed the cause, because a pass can be 1 above all its clocks. That is already allowed.

**A fault of the simulation.** Six seeds failed because a copy expired a value later than its source. In the one that was traced, the copy's own instances had wrong clocks, whose reports rightly delay its expiry. Seeds with wrong clocks at first accepted any later expiry, if the source had expired everything.
Seed 41000328 then failed, because the source had expired only one of two values: the standby had the report of a replicator whose clock was 48 minutes behind. That tolerance is gone. The source's clone now gets the copy's reports, and the answers must be equal.
