# A test's slow reader starved in `OpenSnapshot`

**Found by** `.ci/run`: `TestPresentHasOneClaimAtAnyClockOffset` failed with `ErrRetryable`, in about 3% of its runs.

**Cause.** The reader's GETs of one head are delayed, so it lost every race for that head for 30 s. The library ends such starvation by combining, which the scenarios turn off unless a test asks for it.

**Fix.** The instances of that test combine, as they do by default. Its assertions, timeouts and workload are unchanged.
At an offset of one hour, 7 of about 3,700 snapshots timed out before. Afterwards none of 3,353 did, and the slowest took under 11 s.
