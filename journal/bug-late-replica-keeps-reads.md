# A replica that answers late keeps its reads

**Found by** a run at full load. One member was the largest part of the slowest polls in five consecutive phases, for 84 s, and 0.15% of all polls failed in the last.
It began under 1% packet loss, long before the loss of a storage node that was first suspected. Its machine lost 2 to 11% of its time in four of those phases, and it was not among the busiest members.

**Cause.** The coordinator knew only the lag of a replica, so nothing moved one that was late for another reason. **Why this member was late is not known:** the report had none of its counters.
Reports now have those of the slowest members.

**Fix.** A replica reports the mean duration of its reads. Its units move if that exceeds 250 ms, and three times the median of its head's replicas, for 4 s. The report has no room for a field that
version 0.5 would accept, so the duration is sent as a negative write time, which that version ignores. A member reports none while the store refuses requests, because a cold cache would add GETs.
If the slice itself is the cause, the unit stays four times as long after each move.

**Not covered:** a head with fewer than three replicas, a member that also writes a head, and time that passes in the network or before the handler starts.
The fix has run only with synthetic read times, and the real member's mean, estimated at 270 to 440 ms from the report's totals, is near the threshold.

**Tests.** `TestReplicaLeavesMemberWhoseReadsAreLate`, whose replica moved after 5.3 to 7.2 s in 400 runs, `TestReplicaLeavesMemberThatAnswersLate`, `TestLateHeadMovesNoReplica` and `TestReplicaThatIsLateOnEachMemberMovesRarely`.
