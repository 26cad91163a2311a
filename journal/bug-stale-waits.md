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

## Open

**A burst of range waits takes one round trip per 32 waits.** Only the reads of single keys are batched and deferred. A closure that reads a range keeps one of the instance's 32 slots until
its reply. In an idle fleet, the last of 2,000 such waits ends 3.5 s after their commit. `TestBurstOfRangeWaitsEndsWithinTwoSeconds` is the expected failure, and
`TestBurstOfKeyWaitsEndsWithinTwoSeconds` is its control.

No fix was attempted. Batching needs a peer call with several ranges. Deferring without it would send thousands of calls at once, and a fallback to the store would add load during an overload.

**An instance that stays short of CPU time serves its waits late, by over a minute.** Waits have the lowest priority. In the virtual run with 0.07 cores the CPU was saturated, and 73% of the lookups failed too.
The bold real runs probably have the same cause: their faults leave no stale agent in virtual time, and the queue drained in the longer run. A CPU profile showed no dominant function.
