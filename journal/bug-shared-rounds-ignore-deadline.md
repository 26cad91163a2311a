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

**Open: a rare timeout remains.** `TestSharedRoundsLeaveTimeBeforeDeadline` fails 3 of 300 runs, and 3 of 600 on version 0.5. The slow reader has then waited for the store for
about 5 s of its 12 s. The cause has not been traced. `selectRoundGroup` is the first suspect, because the wait for a group's end ignores the deadline.
