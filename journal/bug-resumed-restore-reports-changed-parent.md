# A stalled restore reported a changed parent

**Found by** `TestTenants`, seed 20, in one run of CI under the race detector at `a49deda0`. The call was refused, and changed nothing.

**How it showed.** The simulation stalls a restore before a commit, repeats the call, and then resumes the first one. That got `ErrParentChanged` from `advanceGeneration` in `internal/jobs/tenant`.

**Cause,** by reading and by counting. The resumed call runs its closure again, and may read the job's absence from a head that it has fetched before the stall. `advanceGeneration` then lists the present history outside
the transaction, and finds the start of the repetition. A closure's error is returned if its reads were current at any instant of the call, so nothing promises another run.
With every restore stalled at its start, the simulation reached that error hundreds of times in a few minutes, always with one version and no gap. The validation happened to reject each of those runs.

**Not reproduced.** No run of the simulation failed again, and neither did scripts that stall a call at its commit or at each GET, with and without peers. The failed run left no trace.

**Fix.** After any refusal of its start, a call looks for its job, and continues that. Only the refusal of the check before the transaction had done so.

**Cost.** One more read in a refused call.

**Test.** `TestRefusedStartReturnsResultOfRepetition` runs the repetition inside the closure. It failed before.
