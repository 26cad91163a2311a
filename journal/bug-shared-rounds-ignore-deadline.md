# Shared rounds used up a snapshot's deadline

**Fixed.** **Found by** an independent model-run test of snapshots, on real processes, before the release of [shared rounds](bug-concurrent-snapshots-time-out.md).

**Symptom.** One instance opened snapshots of 3,000 partitions beside another's loops of 66-partition listings. A call took a median of 7.2 PUTs per partition
and 12.2 s, against 2.1 and 4.8 s without shared rounds. With a timeout of 10 s, 14 of 15 calls failed, against 5 of 11. The manual allowed three PUTs.

**Cause.** The listings end each shared round before the snapshot has fenced its heads, and it fences all of them again. It kept trying for 15 s, whatever its deadline.

**Failed attempt.** With a31f5540, shared rounds got at most half of the time until the deadline, and only 1 of 7 calls failed. But calls with short timeouts then shared no round.
In an independent test, 400 instances with a timeout of 1 s delayed unrelated commits by up to 17.6 s, instead of 1.0 s. That is worse, so it was undone.

**Fix.** A slow reader [shares a round only with readers that finish at the same time](bug-concurrent-snapshots-time-out.md#groups-of-slow-readers), so a faster one cannot end it. No rule depends on the deadline.

**Tests.** `TestSharedRoundsLeaveTimeBeforeDeadline`, and a mutation that joins the round of the fast readers.

The same finder showed that the waiter case of `TestTimedOutSnapshotIsRetryableAndLeavesNoRound` passed without the cleanup: the batch's leader was another
snapshot, which ended the same shared round. The leader now ends no round. Both roles run with an own and a shared round, and all four cases fail without the cleanup.

## Two rare timeouts

**Fixed.** **Found by** CI. `TestSharedRoundsLeaveTimeBeforeDeadline` failed 7 of 845 runs, and 3 of 600 on version 0.5.
The first guess, that the wait for a group's end ignores the deadline, was wrong: the failing calls waited as long as the others.

**The last step lost its races.** After its round, a reader advances the clocks of its heads. One whose GETs take 1.5 s cannot win a busy head, and succeeds once
another reader has advanced that clock. In six of the seven runs, other readers' fences had replaced the head twice without doing so, and each cost a GET.
A fence now raises the clock to the oracle's ceiling, or to its sender's wall time if that is earlier. Version 0.5 applies the request without that.
The wall time alone worked too, in 3,200 runs, but also removes the last advance of a quiet head, which `TestFastReaderSeesOneClaim` scripts.

**One slow fence made a fast reader wait for 13 s.** A reader with a pass of 250 ms lost races for a head for 10 s, and then its round. It took 5 s for its pass, and joined a group that ended 13 s later.
The round's lifetime still followed the first pass, so it expired during that wait, and so did the next. This failed 2 of 2,544 runs.
The estimate now at most doubles per round, from at least 500 ms, and the lifetime follows it.

**Rejected by reasoning.** A shorter wait for the group only makes room for one more GET, and takes that time from the slowest participant.

**Cost.** A reader whose fences always take more than 2 s and more than four passes may lose further rounds before its estimate fits. That was not measured.

**Tests.** `TestOracleFenceAdvancesClock` and `TestOneSlowFenceDoesNotDelayNextRound`. The lifetime has no test of its own.
