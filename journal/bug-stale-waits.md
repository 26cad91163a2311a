# Waits were stale at the end of a run

**Found by** the model-run benchmark `watch` at full load, with 1,762 of 3 million agents. An independent model-run test of clients also saw two range waits that were stale for 15 s.

**State.** The [queue that did not drain](subscriptions.md#a-queue-of-waits-that-stayed-long) is now reproduced on real processes, and its fix holds there.
No run or review found a lost wake-up. Waits are still late in the two cases under "Open". Nothing has run at full load again, so the cause of those 1,762 remains an inference.

## Runs

```
ledger bench watch --peers --instances 3 --instance-cpus 1 --scale 0.03 --load-factor 0.13 --records 300000 --org-partitions 300 --slug-partitions 2
--set MergeDelay=0 --warm-up 6s --connect-at 6s --read-factor F --phase 5s,throttle=34 --phase 22s
```

`F` multiplies the 5,000 agents per instance, and the other reads. Runs with 20,000 agents or further faults had `--instance-memory 0`. Other work kept the machine's 32 cores at a load
of 110 to 160, and the median instance used 0.2 to 0.4 cores. That share varied between runs. Each figure is the stale agents of one run, and no run is omitted.

| Run | Agents per instance | Before `69a90a3` | `78d9d47` or `4ab27d4` |
| --- | --- | --- | --- |
| The command above | 5,000 | 0; the last connected after 22 s | 0; after 9 s |
| The same | 10,000 | 4,403 | 0 |
| The same, seeds 1 and 2 | 20,000 | 7,278; 27,170 | 0; **42** |
| 8,000 orgs instead of 1,200 | 20,000 | 46,185 | **35,771** |
| The same with 90 s for the last phase | 20,000 | Not run | 0; the last connected after 86 s |
| A third of the instances is throttled, cut off from peers, killed, frozen and cut off from the store in turn; then 30 s | 5,000 | Not run | 0 |
| The same | 10,000 | Not run | **370** |
| The same, twice | 20,000 | Not run | **1,169**; 0 |
| Virtual time: the earlier entry's command, seeds 1 and 2 | 5,000 | 1,237; 1,421 | 0; 0 |
| Virtual time with 0.3 cores: throttling; all five faults | 20,000 | Not run | 0; 0 |
| Virtual time, 40 s without a fault: 0.12 cores; 0.07 cores | 10,000 | Not run | 0; **6,534** |

One run of the independent client test in peer mode, with 15 faults, had no stale wait among 4,946. The cause of its two earlier ones is not established.

Version 0.5, with the first command and `--instance-memory 0`: a third of the instances is throttled, cut off from peers, killed, frozen and cut off from the store, for 5 s each, and 30 s without a fault follow.
The machine's load was 70 to 110. No change was aimed at these runs, so the earlier failures may have come from the higher load of the machine.

| Agents per instance | Stale agents | `notify` p99 in the last 30 s, ms |
| --- | --- | --- |
| 10,000, seeds 1 to 3 | 0; 0; 0 | 397; 632; 2,259 |
| 20,000 | 0 | 2,591 |
| 25,000 | 0 | 883 |

On 32 cores with little other work, three such runs with 10,000 agents had no stale agent. Their `notify` p99 was 4,265, 2,365 and 1,185 ms in the 10 s after the last fault, and 217, 216 and 264 ms in the next 20 s.
So the higher figures above are probably the wake-ups that the last fault, 5 s without the store, had delayed. During the faults the p99 was up to 8.9 s.

## Bursts of waits that read ranges or several keys

**Cause.** A step keeps one of the instance's 32 slots until its reply, and the owner confirms each read with a GET. Only the first read of a single key was batched and deferred.
So a burst took one store round trip for each 32 waits. I expected that only of range closures, but `WaitForChange` and closures with two keys had it too.

**Fix.** An instance retains the last confirmed view of a head for one poll interval. A wait whose freshness accepts that view asks for the member's cached revision, which takes no GET.
It accepts the reply only if that revision is at least the confirmed one, and otherwise reads as before.

| The last of 2,000 waits ends after its commit, in virtual time | Before | After |
| --- | --- | --- |
| `WaitUntil` on a range or on two keys, `WaitForChange` on a range or a key | 3.4 to 6.6 s | At most 0.4 s |

**Rejected,** without being built. Deferring range reads would retain thousands of replies of unknown size. Batching them needs a new peer call.

**Tests.** Four cases of `TestBurstOfWaitsEndsWithinTwoSeconds` failed before the fix. `TestRangeWaitReusesNoConfirmationFromBeforeIt` and
`TestRangeWaitRejectsReplicaBehindConfirmedRevision` each return a replaced value without their guard.

**Cost.** A burst reaches its members faster, with the same count of calls in flight. A replica that is behind costs one more call. Such reads without entries go to the owner instead of a replica.
The second keys of closures, and the validation of single keys, are no longer batched while a confirmation lasts.

## A wait that read a key and then a range around it

**Found by** seed 1935 of the simulation, as a loop without I/O.

**Cause.** A run of a wait may use the subscriber's last view of a single key, because a change of that key replaces it. That view also answered the range, and both reads became one.
The subscription of the range then reported a change without replacing the view of the key. The closure ran on the old revision in a busy loop, until that view expired.

**Fix.** The rule for several reads now also covers one read of a range (`TestWaitOnKeyAndItsRangeSeesChangeInRange`).

## Bursts of waits that read several partitions

**Cause.** Each run validated with a request that followed its own reads, and kept its slot meanwhile. In an idle fleet, the last of 2,000 waits ended 5.4 s after their commit.
A read skips that second pass if all its results are older than its first request, but an absent key or a range never counted as old.

**Fix.** A result without intents is at most as old as its revision. The notification has announced that revision, so the runs now share one confirmation of each head (`TestBurstOfWaitsOnTwoPartitionsEndsWithinTwoSeconds`).

That did not help a wait that reads an absent key or a range in a head that changes all the time. My first reproduction passed: without CPU time, the burst ended within one revision of the head.
With 5 ms per closure it showed. A run of a wait now also skips the second pass if its keys have no version above the revision that preceded its first request, and a second pass shares its confirmation.

| The last of 2,000 waits ends after its commit, in virtual time | Eight runs |
| --- | --- |
| Before | 1.2 to 4.2 s |
| With the comparison of revisions | 0.5 to 1.0 s |
| Also with shared second passes | 0.4 to 0.8 s |

**Cost.** After a flush the comparison may load nodes. Plain read transactions omit it, because nobody shares those loads.
**Tests.** `TestBurstOfWaitsOnBusyPartitionsEndsWithinTwoSeconds`, and `TestWaitEndsOnNoStateThatNeverExisted` with a mutation.

## A sequential poll of hundreds of partitions

A model-run test reported a first poll of 400 partitions that was 15 to 20 s late in store-only mode. A wait that has read 400 existing partitions ended within 0.4 s in virtual time, so I could not repeat that.
But one read that covers many heads, as it does after splits, was validated head by head: 400 round trips. The parts are now read in parallel (`TestValidationOfSplitRangeReadsHeadsInParallel`).

## Open

**An instance that stays short of CPU time serves its waits late, by over a minute.** Waits have the lowest priority. In the virtual run with 0.07 cores the CPU was saturated, and 73% of the lookups failed too.
The bold real runs probably have the same cause: their faults leave no stale agent in virtual time, and the queue drained in the longer run. A CPU profile showed no dominant function.
No fix was attempted. `TestWaitsAreCurrentOnInstancesWithoutSpareCPU` is the expected failure: with 0.004 cores per instance about 4,300 of 4,500 agents are stale, and none with 0.1.
Its instances fail their other calls too. I found no CPU limit at which only the waits fail.
No scheduling can pass that test: at the model's 150 µs per operation, one run of each of an instance's 1,500 waits takes 56 s on 0.004 cores, and the test lasts 17 s (computed).

**More than four waits whose runs take seconds are restarted while other waits use all slots.** An independent model-run check of recorded requests saw range waits that were 10 s late,
with at most 600 waits per instance, peer cuts, and a load of up to 120 on 32 cores. In a build that traced each wait, the late waits that I examined were not idle: no wake-up was lost.
A read transaction over busy partitions took seconds. It was cancelled after about 1, 2 and 4 s, and slept for up to 2 s each time. Members also refused its calls, which have the lowest priority.
`TestSlowWaitsAreNotRestartedWhileOthersUseAllSlots` is the expected failure: a run of 5 s ends after 25 s.

**Failed attempt.** Up to 64 slow steps released their slot and continued. That test passed, but the worst real runs got worse, so I removed the change.

| Build | Waits that were 10 s late, in each run of 60 s with 6 members. The machine's load varied from 30 to 130 |
| --- | --- |
| With cancellation | 1, 0, 0, 6, 0, 0, 0, 0 |
| With 64 steps that continue | 0, 79, 0, 49, 0, 0, 0, 0 |

The last five pairs ran at the same time. Without cancellation, single steps made no progress for over 12 s, while plain reads took at most about 300 ms at the median. The cause is not established.
More running steps may deepen the overload of the members, or the cancellation may hide a call that stalls. Nothing has run on an idle machine.

**Second attempt, and a partial fix.** In the load, three members each had 400 range waits, half of them over several busy partitions, and a commit woke them every 4 s. As real processes, they shared one core
with a writer and a fourth such member, which was frozen four times for 4 s. Each run lasted 45 s and had about 12,500 waits. Each variant ran at the same time as the code without it.

| Variant | Runs | Waits over 10 s late: without, with | A member's median delay in s: without, with |
| --- | --- | --- | --- |
| 32 slow steps move to further slots | 8 | 195, 184 | 0.6 to 2.2, 1.1 to 2.7 |
| **Four slow steps keep their slots**, for at least 16 more timeouts | 3 | 25, 5 | 0.9 to 1.4, 0.9 to 1.5 |

In virtual time, with peer cuts and without CPU time, further slots halved the p99 delay: 0.8 to 1.2 s instead of 1.5 to 2.4 s, in four runs each. No wait was over 5.5 s late there, so I found no call that stalls.
On one core they raised the median and left the tail, so the late waits are probably short of CPU time. The chosen variant adds no running step, and its difference above is within the noise.
It fixes one slow closure beside many busy waits (`TestFewSlowWaitsAreNotRestartedWhileOthersUseAllSlots`). **Cost.** Waits on a stalled partition can hold an eighth of the slots for 8 s.
