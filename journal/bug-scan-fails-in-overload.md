# Scans failed in an overload instead of waiting

**Found by** an independent model-run test of peer mode.

**Symptom.** 27 of 668 scans without a deadline ended with "the database is overloaded", while the owners of their two partitions refused a few writes.

**Cause.** A scan has the lowest priority, which is delayed and never shed. The release of its barriers has the priority of a Commit and an internal timeout of 1 s,
so that was shed, and the search for a cut returned its error.

**Fix.** The search returns that error only if its own call may be shed. Any other continues with its next step, as after a barrier call that times out.
No result depends on a barrier. Raising the priority of releases was rejected: each refused placement would be followed by a call that no throttle limits.

**Test.** `TestScanOutlastsRefusedReleaseOfBarrier`. With real processes, 0 of 718 scans failed after the fix.

**Cost.** Such a scan sends further reads to the overloaded owner, at the lowest priority.
