# A restore that lost its location reported corruption

**Found by** a tester, with real processes, in 7 of 7 late pauses.

**How it showed.** A restore paused, one with another job ID created the database, and an erasure and `gc --full` ran there. The first then returned `ErrCorrupt` instead of `ErrKeyExists`. No data was lost.

**Cause.** Erasures and sweeps empty the objects of every load that can no longer complete. The paused process read its emptied part results or heads.
`load.Request.RunJob` explained such an error for a canceled or restarted job, but not for a superseded one.

**Fix.** After any error of the runner or of `FinishLoad`, `RunJob` reads the job's state, and returns `ErrKeyExists` if the location has another database.
That also covers bulk loads, the first copy of a standby, and imports into an empty location, which turn it into `ErrRetryable`.

**Cost.** One more read of the job's state in a failed call.

**Test.** `TestPausedLoadReportsDatabaseOfAnotherJob` pauses a restore and an import before each PUT. Before the fix, it got `ErrCorrupt` from both the runner and `FinishLoad`.
