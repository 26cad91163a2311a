# A lagging owner leaves its whole queue in doubt after a short race

**Fixed.** No answer was wrong.

**Found by** repeating `TestInstancesWithoutSpareCPUKeepCommittingAndRecover/peers`. It exceeded its limit of one unknown outcome per ten retryable errors in 2 of 225 runs, with 163 beside 1,051 and 113 beside 844.

**Wrong guess.** Members were [marked as unreachable](bug-overload-causes-failover.md) in both, so the count of failovers seemed to matter. With the rule for surges disabled, runs had up to 22 marks, but none of 47 had over 26 unknown outcomes.
What matters is one mark by the spare, which then writes the head itself for about a second. It lags less than the owner, and wins every race. Traces of each Commit and each PUT showed two consequences.

| Cause | Fix | Test |
| --- | --- | --- |
| After three lost races, the owner posts its queue to the second owner, which has stopped by then. It takes over once the head has been unchanged for 450 ms, scaled by its own round trip, which includes its lag. In one trace nobody wrote the head for 3.3 s, and 165 posted Commits timed out | That timeout excludes the owner's lag | `TestLagDoesNotExtendWaitForSecondOwner` |
| The spare's revisions raise the watermark above the queued Commits. Each caller then needed up to two more calls for the status of its attempt, which the owner refused or answered too late | The reply to such a Commit has the status, as in a mailbox | `TestLateCommitNeedsNoCallForItsStatus` |

## Measurements

The test's overload, in a build that makes the fault frequent: the spare ignores surges, and an owner posts after one lost race. The test fails from about 90 unknown outcomes.

| Code | Runs | The three highest counts of unknown outcomes |
| --- | --- | --- |
| Before | 37 | 260, 95, 11 |
| Only the timeout | 38 | 100, 7, 5 |
| Only the status | 37 | 61, 28, 27 |
| Both | 161 | 46, 38, 20 |

With only the spare patched, 49 runs before had 165, 23 and 22, and 211 runs with both fixes had 19, 14 and 14.
In the six worst of those, every such Commit was sent under 400 ms before its deadline.

**Cost.** Beside a real second owner whose revisions are over 450 ms apart, a lagging owner races sooner. The owner reads a status for each Commit below its watermark, which the caller would have asked for anyway.
