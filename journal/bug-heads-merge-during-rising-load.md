# Heads merged while the load was rising

**Found** in the timelines of the full-load runs, by a search for the cause of their slow commits.

**How it showed.** The loader created 40 heads of 300 writes per second. In one run over 20 pairs merged during the warm-up, and in another five merged 5 s after the load had reached its full rate.
The merged heads took 600 per second, which is the threshold of a split, so they stayed. Those of orgs had 400 to 560 KB, and [were the slowest heads](owner-work.md) of every steady window.

**Cause.** Neighbours merge if the sum of their peak demands is below 460, once each has all its credit. Idle time earns credit, and a single earlier write starts that time:
in the second run, the loader's own check had written some heads 15 s before. The peak is the mean of a past window, and so lags a rising load by several seconds.
In the first run, the earlier write is an inference from the time of the merges.

**Fix.** A head whose present rate exceeds its stored peak by a tenth of the target is not steady, and does not merge for cost.

**Cost.** Noise can postpone a merge by one check, or 16 s on average. A load that rises over minutes still merges heads first, and then takes them to the threshold.

**Test.** `TestHeadsDoNotMergeWhileLoadRisesAfterIdleTime`.
