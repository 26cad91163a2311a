# A boundary through every transaction stayed after a burst

**Found by** an independent model-run audit of changes to tests. Commit 5a13aa6 raised `TargetDemand` in `TestBoundaryThroughEveryTransactionIsMergedAway` from 60 to 150, without saying so. With 60 it failed 31 of 40 runs.

**How it showed.** In store-only mode, two heads that took 100 requests per second each were judged at 310 and 118. That is above four times `TargetDemand`, so they did not merge.

**Cause.** `getRecentRate` used `PeakDemand` while a head's window was younger than `SplitWindow`. A busy head starts a new window after exactly that time, so it was always judged by its peak.
One backlog sets the peak, which then falls by `TargetDemand` in 48 layout windows, and the next backlog renews it.

**Fix.** A young window is judged by the commit timestamps in the head's buffers, and the peak is only an upper bound. If a flush has emptied the buffers, the check is repeated at any rate.

**Tests.** The scenario has `TargetDemand` 60 again. `TestHarmfulBoundaryIsJudgedByCurrentRateAfterBurst` is deterministic, and fails in both modes without the fix.

**Cost.** A check of a boundary samples each head twice. No stored field has changed.
