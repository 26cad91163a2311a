# A stalled restore can report a changed parent

**Open, and not traced.** The call is refused, and changes nothing.

**Found by** `TestTenants`, seed 20, in one run of CI under the race detector at `a49deda0`. **It can fail CI.** Its rate is unknown, and it has no test of its own yet.

**How it showed.** The simulation stalls a restore before a commit, repeats the call, and then resumes the first one. That got `ErrParentChanged` from `advanceGeneration` in `internal/jobs/tenant`.

**Guess.** The function counts every version of the parent's generation since the call's check, and every gap in its history, as the start of another job. That may include the start of the call's own repetition.
