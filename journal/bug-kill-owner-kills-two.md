# The benchmark's `kill-owner` killed two instances

**Found by** an independent model-run check of the test suite. `TestFaultsSelectOwnersAndReportRecovery` failed 3 of 529 runs.

**Cause.** A fault of the benchmark, not of the library. Each instance read a key, and then said whether it owned the head. In the one failure of 600 traced runs, the head moved in the 43 ms between
two answers, so its old and its new owner were both killed. With the answers in the other order, neither would be.

**Fix.** The instances are asked every 250 ms until the time of the kill. One that owns the head creates a claim in the store, and only the first claim's instance is killed. That works across machines.

**Test.** `TestOwnerKillTakesOneInstanceWhileHeadMoves` falsifies each instance's first answer. Without the fix, 0 or 6 instances were killed in every run. The original test is unchanged.

**Cost.** Up to three more reads per instance, and one PUT, for each `kill-owner`.

**Rejected.** A common instant for all answers leaves a window, because the destination of a move gets the assignment before the source does.
