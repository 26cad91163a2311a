# Full-load runs up to version 0.4

[Performance](../docs/performance.md#full-load) has the current figures.

The full load is 600 instances, 6,000 publishes and 80,000 reads per second, through package `table`. The clients were 150 virtual machines of
4 cores on shared hosts, and every client is counted. The hosts withheld a median 2 to 5% of a machine's CPU time, and up to 50%.
The network runs through tunnels that use the machines' cores, and speeds vary between clusters.

| Cluster | Commit | Records | Storage nodes | Warm-up, then window |
| --- | --- | --- | --- | --- |
| A | `fbee990` | 2 billion | 92 of 2 cores | 40 s, 10 minutes |
| B | `3920ae6` | 80 million | 64 of 3 cores | 22 s, 25 s |

Each figure is one run. Every client runs [this command](../docs/benchmarks/workloads.md#several-machines):

```sh
ledger --store "$URL" bench fleet --scale 1 --peers --peer-host "$ADDRESS" --api table --records 2000000000 \
  --warm-up 40s --duration 10m --run-id run-1 --machine-count 150 --machine-index "$INDEX"
```

## Peer mode

| Figure | Required | Goal | A | B |
| --- | --- | --- | --- | --- |
| `publish` p50 | | | 190 | 189 |
| `publish` p99 | 320 | 250 | 313 | 304 |
| `publish` p99.9 | 600 | 350 | 397 | 392 |
| Answered within 5 s, in every group of org ranks | 99.9% | 99.99% | 100% | 100% |
| `poll` p99 | 150 | 110 | **161** | **151** |
| `lookup` p99 | 280 | 200 | 185 | 181 |
| `list` p99 | 190 | 130 | 158 | 141 |
| `history` p99 | 240 | 190 | 175 | 148 |
| Monthly bill | $80,000 | $55,000 | $55,000 | $54,500 |
| CPU per operation, µs | 1,200 | 800 | **1,657** | **1,423** |
| Memory of the largest instance, MiB | 256 | 192 | 233 | 202 |
| First read, p99, while all instances start | 400 | | **652** | **746** |
| Violations | 0 | | 0 | 0 |

The CPU time includes the benchmark's request handling in each instance.
The bill of A rose from $50,800 in the first quarter of the run to $57,700 in the last, so its steady state is above the mean.
The busiest instance used 47% of a core, and the median one 24%.

![Latency and rate per second in cluster A](images/full-load-0.4.svg)

## Overload and faults

The events followed each other in one run of cluster B, with the same instances, so one can affect the next. The run had no violation, and
no instance exceeded 234 MiB. "Recovered" means that every group of org ranks has 99.9% of its operations answered. The p99 is that of `publish`.

| Event (`--phase`) | Target | Measured |
| --- | --- | --- |
| Twice the load for 12 s | 99.9% answered, p99 ≤ 450 | 100%, 366 |
| 5% limited to a quarter of their CPU for 12 s (`throttle=5`) | 99.9% answered, p99 ≤ 500 | 100% and 334 at healthy instances. **76%** of the publishes at the others |
| Four times the load for 12 s | Recovered in 15 s; under 1% of the failures unknown | 93% of the publishes answered. Recovered in 3 s. Unknown: 0.1% of all failures, **2%** of the failed publishes |
| A third of the machines cut off for 25 s (`isolate=33`) | The others keep 99.9%, also when it returns | 100% of the publishes, then 99.998% with a p99 of 1,626 |
| All peer traffic cut for 20 s (`peer-cut`) | 99% of the publishes from 10 s on; recovered in 15 s | 100%, with a p99 of 1,725. 9% of the polls were answered. Recovered in 2 s |
| Restart of all instances (`restart`) | Recovered in 15 s | 7 s |
| The busiest owner killed (`kill-owner`) | Recovered in 15 s | No failure; 314 |
| Clocks up to 3 minutes off for 6 s (`skew=3m`) | No violation | 99.99% answered; 501 |
| About 25 owners paused every other second for 8 s (`freeze=5,owners`) | From 5 s on, p99 ≤ 500 at healthy instances | **1,170 to 1,320**, directly after the clocks stepped back |
| A storage node killed, and replaced with an empty one 8 s later | Recovered in 15 s | No failure; 304. The run ended 8 s into its catch-up |

These events ran separately:

| Event | Commit | Target | Measured |
| --- | --- | --- | --- |
| 2% of the instances killed per minute (`kill=2`) | `fbee990` | p99 ≤ 400 | 331 |
| All instances replaced in 90 s (`roll`) | `fbee990` | p99 ≤ 400, for 5 minutes | **508** |
| 5% unable to PUT (`no-put=5`) | `fbee990` | From 5 s on, p99 ≤ 500 at healthy instances | 334. They may have lost their work before |
| Empty database (`--empty`) | `d9d319c` | Recovered in 30 s | 20 s |

A third of the fleet has not been cut from only the store, or from only its peers, at full load. [The journal](peer-full-load.md#what-still-fails) has the known causes of the misses.

![Latency and rate per second during the faults](images/full-load-faults-0.4.svg)

## Store-only mode

**Store-only mode does not hold the full load.** The storage nodes of the busiest heads refuse requests. This run in cluster B, after a warm-up of 14 s, had no violation, and no instance exceeded 229 MiB.

| Phase | Target | Publishes answered | In the worst group of org ranks | `publish` p50 |
| --- | --- | --- | --- | --- |
| 20 s of full load, for $17.71 per million commits | 99.9%; p50 ≤ 190 | **98.3%** | **90%** | **244** |
| 15 s from a restart of all instances | Recovered in 15 s | 88%, **not recovered** | 55% | 440 |
| Then 12 s at twice the load | | 52% | 18% | 4,191 |
| The next 15 s | Recovered in 15 s | 77%, **not recovered** | 28% | 626 |

The restart killed 1.1% of the first phase's publishes. In the 7 s without a failure, the p99 was **690 to 940** (target 400).
**10 to 23%** of the failed publishes of each phase were unknown outcomes (target 1%).

At a tenth of the load on 15 such clients (`ee356b0`), every call was answered with a `publish` p50 of **194** and a p99 of 370, for $14.65 per million commits.
Twice that load failed no call, and the fleet recovered from a restart in 1 s.

## Waits

In cluster B, 3 million agents connected within 5 s to a running fleet, while four consumers followed a feed of all commits. The run used raw keys:
`bench watch --feed-consumers 4 --warm-up 10s --connect-at 10s --phase 15s --phase 12s`.

| Figure | Target | The first 15 s | The next 12 s |
| --- | --- | --- | --- |
| Publishes answered | 99.9% | 99.99% | 100% |
| `publish` p99 | 320 | **887** | **403** |
| `notify` p50 / p99 | p99 ≤ 500 | 211 / **1,060** | 184 / 423 |
| Feed lag, p99 | 2,000 | 1,481 | 1,162 |
| Memory, MiB | 256 | 228 | 230 |
| Monthly bill, with the feed | That of `fleet` | **$61,400** | **$59,500** |

99% of the agents were current after 12 s. At the end **1,762 were not, and each counts as a violation**. The probable cause, a queue of waits that did not drain, is fixed, but the fix has not run at full load.

Waits can still be late. [The journal](bug-stale-waits.md) has the commands and all runs.

| Case | Result |
| --- | --- |
| 10,000 to 20,000 agents per instance, on 0.2 to 0.4 cores of a busy machine, after faults | **4 of 8 runs ended with stale agents**, some for over a minute. Two runs with 5,000 had none |
| One commit wakes 2,000 waits of an instance that each read two idle partitions, in virtual time | The last ends within 2 s |
