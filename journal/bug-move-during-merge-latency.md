# One write took 380 ms in the test of a move during a merge

**Open: not reproduced, and the cause is unknown.** No code and no limit was changed.

**Found by** one run of CI, with `-race` and Go 1.27.3.

**How it showed.** `TestMoveDuringMergeDelaysNoWriteFurther/movedStart="",moveDelay=0s` failed with "the highest latency is 380.3ms, expected at most 375ms", in virtual time. No transaction failed. [An earlier bug](bug-move-during-merge.md) had the same symptom.

**Attempts to reproduce it.** No run exceeded the limit. The traced copy of the subtest logs every request to the store.

| Variant | Runs | Highest latency |
|---|---|---|
| The six subtests, without `-race` | 1,410 | not recorded |
| The subtest, with `-race` and Go 1.27.3 | 78 | not recorded |
| Traced copy, with `-race` and Go 1.27.3 | 295 | 350.3 ms |
| Traced copy, without `-race` | 504 | 340.3 ms |
| The same, with the load delayed by 0 to 990 ms and the move by 0 to 295 ms | 2,311 | 350.4 ms |
| The same, with the load delayed by 0 to 999 ms and a move every 1.1 s, only after the merge | 449 | 350.4 ms |

Many runs repeat a schedule, so these counts overstate the coverage. Six times of the move account for 500 of the 799 traced runs without delays.

**Findings.** Two separate events each take a write to 350 ms, which is seven round trips. One more round trip in either would exceed the limit.

- The merge. In the two traces that were read, the Absorb is sent two round trips after the Freeze, because it just misses a PUT of the lower head. The merger then sends a GET of the merged head.
- The handover, long after the merge. In all five traces that were read, the new owner sends two consecutive GETs of the head before its first PUT. The probable cause is that `serveRequest` calls `RequireFresh` for each request whose `minRevision` is above the cached revision. Such a request cannot share the outstanding GET, even if that returns a sufficient revision.

In those traces the handover came 2.5 to 3.8 s after the move was stored or the coordinator resumed, although `MovePreparationTimeout` is 1 s. That timeout scales with the estimated round trip, which the test probably raises when it suspends the coordinator's GETs. The handover could then coincide with the first flush after `FlushPauseTimeout`. No trace that was read shows that.

**Not tried.** `serveRequest` could wait for an outstanding GET, and send another only if the revision is still too low. That may save a round trip per handover, but nothing shows that it would have prevented this failure. A next attempt should scan the delays under `-race`, and log the start time of the slowest write, which tells the two events apart.

**Test.** None is marked as an expected failure, since no known schedule fails.
