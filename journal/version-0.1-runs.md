# The runs of version 0.1

These are the comparisons, load steps and fault runs behind version 0.1's figures in [Performance](../docs/performance.md).
All are in store-only mode, on the store stand-in. Misses are bold.

## One machine

The machines had 32 AMD EPYC cores, and the runs used `--scale 0.1`. `fleet`, `hot-counter` and `listing` ran three times at `6f250b9`, and the
other workloads once at `5f55834`. Longer runs of `large-transaction` are from commits between `f7dde93` and `7840205`, each beside a `churn` run:

| Arguments | Runs | Figure | Target | Measured |
| --- | --- | --- | --- | --- |
| `large-transaction --duration 120s --seed N`, with seeds 2, 4 and 9 | 1 each | 30 keys, p99 | ≤ 1 s | 0.53 to 0.82 |
| | | 200 keys, p99 | ≤ 2 s | 0.98 to 1.98 |
| | | Failed transactions | 0 | 0 |

### Two versions

The two versions ran alternately, three times each, with the durations above.

| Workload | Figure | `7e1b512` | `6f250b9` |
| --- | --- | --- | --- |
| `fleet` | `publish` p50, ms | 182 to 183 | 175 to 176 |
| | `publish` p99, ms | 328 to 334 | 306 to 310 |
| | `publish` p99.9, ms | 431 to 438 | 367 to 383 |
| | Bill per million commits, $ | 20.45 to 20.50 | 19.79 to 19.84 |
| | GETs per commit | 6.2 | 5.0 to 5.1 |
| | Bill per million reads, $ | 0.67 | 0.62 |
| | `poll` p99, ms | 145 | 138 |
| | `lookup` p99, ms | 254 to 255 | 240 to 243 |
| | `list` p99, first or second page, ms | 196 to 205 | 158 to 172 |
| | `history` p99, ms | 199 to 205 | 158 to 159 |
| | Instance CPU per operation, µs | 1,113 to 1,182 | 1,021 to 1,089 |
| | Instance memory, MiB | 172 to 174 | 173 to 174 |
| | First read p99, ms | 316 to 390 | 294 to 334 |
| | Generator lag p99, ms | 2.4 to 3.0 | 1.6 to 3.1 |
| `hot-counter` | Commits/s | 1,341 to 1,376 | 1,369 to 1,384 |
| | p99, ms | 417 to 428 | 420 to 452 |
| | Bill per million commits, $ | 8.39 to 8.47 | 8.37 to 8.44 |
| `listing` | Newest page, p99, ms | 154 to 158 | 155 to 156 |
| | Random page, p99, ms | 324 to 335 | 331 to **351** |
| | Scan, records/s | 595,000 to 688,000 | 668,000 to 706,000 |
| | Append, p50, ms | 265 to 267 | 261 |

### Highest load

The highest tested load at which every run meets every `fleet` target is 1.5 times the rates, which is 899 publishes and
about 12,000 reads per second. At twice the rates, `publish` met its targets in three of four runs. From there on, the generator lag shows that
the machine is saturated: the processes use 25 to 28 of its 32 cores. At loads 2.5 and 3, the run below misses 14 targets, and with such a lag the
driver does not send on schedule. The rows are the phases of one run, at `5f55834`, of
`fleet --phase 20s,load=1 --phase 20s,load=1.5 --phase 20s,load=2 --phase 20s,load=2.5 --phase 20s,load=3`.
"None" means that too many publishes had no answer in 5 s for that quantile.

| Load | Publishes/s | Answered | p50, ms | p99, ms | p99.9, ms | Bill, $ | Memory, MiB | Generator lag p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 605 | 100% | 176 | 307 | 374 | 19.55 | 171 | 3.0 |
| 1.5 | 899 | 100% | 179 | 312 | 384 | 20.19 | 184 | 4.0 |
| 2 | 1,192 | 100% | **195** | **409** | 539 | 21.43 | 202 | 20 |
| 2.5 | 1,339 | **88.7%** | **1,376** | **None** | **None** | **23.60** | 224 | 2,906 |
| 3 | 1,653 | **91.7%** | **1,587** | **None** | **None** | **24.63** | 222 | 300 |

The other three runs alternated with the previous version, with `--phase 5s --phase 12s,load=2 --phase 15s,load=2.5`. All of them answered every publish.

| Load | `7e1b512`: p50 / p99, ms | Bill, $ | `36164d5`: p50 / p99, ms | Bill, $ |
| --- | --- | --- | --- | --- |
| 2 | **191 to 245** / 380 to **1,018** | 21.08 to 21.95 | 182 to 186 / 335 to 346 | 20.51 to 20.54 |
| 2.5 | **232 to 389** / **577 to 1,495** | **22.35 to 23.04** | **211 to 227** / **452 to 561** | 21.62 to 21.78 |

### Large orgs

`fleet --scale 0.05 --records 100000000 --nodes 1 --duration 60s` has 50,000 records per org, as 2 billion records have at the full scale.
One run at `b1362f8`, on 18 cores, met every target: `publish` 175 / 307 ms and $19.86, and p99 137 ms for `poll`, 239 for `lookup`, 156 for `list`
and 225 for `history`.

### Overload and the loss of a storage node

Here 32 storage nodes have links of 7 MB/s, which twice the load exceeds. The versions ran alternately, three times each, on 18 cores.

```sh not-run
ledger bench fleet --scale 0.03 --records 1 --instances 54 --nodes 32 --node-bandwidth 7e6 --warm-up 6s --json \
  --phase 5s --phase 10s,load=2 --phase 10s --phase 15s,node-loss --phase 10s
```

| Phase | Publishes answered, `f4b9701` | `b1362f8` | `publish` p99 at `b1362f8`, ms |
| --- | --- | --- | --- |
| Normal load | 99.89 to 100% | 100% | 362 to 395 |
| Twice the load | 77 to 91% | 99.1 to 99.97% | 2,095 to 4,567 |
| The 10 s after that | 80 to 86% | 100% | 404 to 972 |
| A node is lost | 82 to 93% | 100% | 485 to 818 |
| An empty node replaces it | 81 to 99% | 100% | 588 to 732 |

A longer overload ends in retryable errors. In virtual time, with 15 s at 1.3 to 3 times the capacity of the whole store, 99 to 100% of the failed
publishes were refused as retryable, and 168 to 200 per second succeeded, against a normal 120. The p99 was back at 400 ms after 5 to 12 s in 17 of 18 runs.
With instances that are short of CPU, the retryable share is 55 to 91%. **An overload of single storage servers still ends in unknown outcomes.**
[overload.md](overload.md#retryable-errors-at-a-steady-rate) has the commands and each run.

### On a host that is short of CPU

`fleet` needs about 17 cores, so the results depend on the host. These runs, one each at `321829e`, are from a virtual machine
whose host withheld CPU time. "Steal" is that time as a share of all 32 cores over the whole run.

| Arguments | Steal | Generator lag p99, ms | Result |
| --- | --- | --- | --- |
| `fleet --zipf 0.99 --duration 30s` | 9% | 16 | `publish` p99 420 ms |
| `fleet --phase 60s,kill=2` | 22% | | `publish` p99 465 ms |
| `publish-checked --duration 25s` | 30% | 97 | `publish` p99 **934 ms** |
| `shared-read --duration 30s` | 33% | 238 | **65.6%** of the publishes answered |
| `abandoned --duration 90s` | 31% | 342 | `publish` p99 **2.76 s**; **92%** of the overwrites answered; backlog growth 0.67 |
| `hot-counter --kill-combiner-every 5s --duration 25s` | 31% | 21 | p99 **1,159 ms** |
| `hot-index --duration 25s` | 29% | 12 | **747** commits/s, p99 **840 ms** |
| `large-transaction --duration 120s --seed 2`, beside `churn` | 22% | 15 | p99 0.97 s for 30 keys, **2.13 s** for 200 |
| `large-transaction --duration 120s --seed 9`, beside 4 cores of other work | 13% | 6 | p99 0.78 s for 30 keys, 1.56 s for 200 |
| `churn --duration 120s` | 23% | 68 | Growth of the listing p50 **1.83** |
| `fleet` with the five load phases | 15% | 41 to 6,374 | `publish` p99 **548 ms** at load 1 and **2.14 s** at 1.5; **74%**, **8%** and **13%** answered at 2, 2.5 and 3 |

## Full scale on 140 machines

600 instances held 6,000 publishes and 80,000 reads per second for 10 minutes, and answered all but 20 of 3.6 million publishes.
**The `publish` p99 was 491 ms, against a target of 400.** No run had a violation; the final check covered 5.0 million transactions.

**Version 0.1 itself did not run on several machines.** It has later changes for the tail, the bill, the
reads of large orgs and the overload, which [one machine](#one-machine) and [virtual time](#virtual-time) measure.

The machines are AMD EPYC virtual machines on shared hosts: 60 clients of 6 cores and 80 storage nodes of 4. Their network adds
about 4 ms to every request, on top of the store's profile. The database is preloaded with 80 million records, not the target's 2
billion. The figures are from one run at commit `52947d3`, with [the command for several machines](../docs/benchmarks/workloads.md#several-machines):

```sh not-run
ledger --store "$URL" bench fleet --scale 1 --instance-cpus 1 --combiner-cpus 3 --warm-up 24s \
  --phase 10m,name=hold --phase 25s,name=kill,kill=2 --phase 15s,name=skew,skew=3m --phase 17s,name=restart,restart \
  --phase 22s,name=partition --phase 8s,name=0.5x,load=0.5 --phase 10s,name=1.3x,load=1.3 --phase 10s,name=1.6x,load=1.6 \
  --phase 12s,name=2x,load=2 --phase 16s,name=recovery --phase 60s,name=node \
  --json --dataset full --run-id run-1 --machine-count 60 --machine-index "$INDEX"
```

### Ten minutes at full load

In the last six of those minutes, the hosts withheld 0 to 22% of each client's CPU time. The last column leaves out the eight clients
that lost the most, about 10% or more, to show their effect.

| Figure | Target | All 60 clients | The other 52 |
| --- | --- | --- | --- |
| `publish` p99 | ≤ 400 ms | **491** | **437** |
| `publish` p50 | ≤ 190 ms | **207** | **205** |
| `publish` p99.9 | ≤ 700 ms | **1,100** | 664 |
| Answered within 5 s | ≥ 99.9% | 99.999 | |
| Bill per million commits | ≤ $22 | **22.33** | |
| `poll` p50 / p99 | ≤ 70 / 200 ms | 62 / 191 | 61 / 171 |
| `lookup` p99 | ≤ 350 ms | **377** | |
| `list` p99, first / second page | ≤ 250 ms | **267** / **259** | |
| GETs per page | ≤ 5 | 3.1 | |
| `history` p99 | ≤ 250 ms | **275** | |
| Instance memory | ≤ 256 MiB | 212 | |
| First read, p99 | ≤ 400 ms | 366 | |

A commit takes 3.71 PUTs, 0.10 LISTs and 8.3 GETs. The PUTs rose by 4.5% over the ten minutes as flushes reached their steady rate.

### Faults and overload

A p99 of "none" means that more than 1% of the publishes had no answer in 5 s.

| Phase | `publish` p50 / p99, ms | Answered | Course |
| --- | --- | --- | --- |
| 2% of the instances killed per minute (p99 target: 500) | 210 / **812** | 99.99% | |
| Clocks up to 3 minutes off | 206 / **691** | 99.99% | The p99 stays below 800 ms from 4 s after the step |
| Every instance restarted | 218 / None | 98.6% | The calls in flight are lost. The p99 is 450 ms after 5 s, and never below 400 |
| A third of the clients cut off for 8 s | 238 / None | 90.1% | No publish fails from 5 s after the reconnection. The p99 is 993 ms after 7 s |
| Half the load | 197 / 385 | 100% | |
| 1.3 times the load | 240 / **3,031** | **99.2%** | 7,713 publishes per second |
| 1.6 times | 380 / None | **94.6%** | 9,105 per second |
| Twice | 1,472 / None | **74.0%** | 8,880 per second. Most failures are unknown outcomes, not retryable errors |
| The 16 s after that | 648 / None | **84.6%** | **Not recovered.** An instance reached 356 MiB |
| Then a storage node destroyed, and an empty one started 38 s later | 221 / None | **93.0%** | **Not recovered**: 3.8% of the reads failed until the end |

![publish latency and rate against the offered load](images/latency-by-load.svg)

![publish latency and rate in each second of the run](images/fault-timeline.svg)

The failures of the last two phases came from three shards. The same state
[reproduces on one machine](#overload-and-the-loss-of-a-storage-node) with the older code, and not with version 0.1.

### An empty database

The same machines then ran `--empty` for 65 s, while some storage nodes probably had not recovered. The database split into
51,318 partitions and answered 5,200 publishes per second from 5 s on, with a median of 293 ms at the end.
**It did not reach the targets**: 13% of the publishes and 15% of the lookups had no answer, and the bill was $45.85.

![publish latency and rate after an empty start](images/empty-start.svg)

### Instances and records

One run per row, on machines of the same kind and with about the same load on each. The bill of the last row is higher in part
because only that run is long enough to include all flushes.

| Instances | Records | Per org | `publish` p50 / p99, ms | PUTs, GETs per commit | Bill, $ | GETs per `poll`, `lookup`, `list` | p99 of `poll`, `list`, `history`, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 60 | 2.9 million | 722 | **204** / 390 | 3.48, 6.6 | 20.68 | 1.09, 5.1, 2.7 | 151, 195, 205 |
| 60 | 8 million | 2,000 | **199** / 376 | 3.51, 6.4 | 20.77 | 1.10, 5.3, 2.7 | 157, 211, 214 |
| 60 | 200 million | 50,000 | **203** / 396 | 3.53, 6.9 | 21.00 | 1.19, 6.8, 3.9 | **208**, **273**, **281** |
| 600 | 80 million | 2,000 | **207** / **491** | 3.71, 8.3 | **22.33** | 1.12, 6.1, 3.1 | 191, **267**, **275** |

The first and third rows are from commit `bb7fb7a`, the second from `f7dde93`. The third has as many records per org and per slug
partition as 2 billion have at the full scale. Commits stay flat there, and that code's reads needed one more tree level. Loading it
took 4 minutes and about 13 GB on each of 7 storage nodes. **2 billion records have not been loaded.**

[full-load.md](full-load.md) has the roofline, the bottlenecks and the next steps.

## Virtual time

[Virtual time](../docs/benchmarks/workloads.md#virtual-time) runs the real library with the store's latency profile and with no CPU
cost. It shows what the protocol can reach; **it is not a measurement of machines**. With `-network-delay=6ms` it matches the medians of the 140
machines within 5 ms, and their `publish` p99 was 31 to 106 ms higher. All runs use `-workload=fleet -tick=1ms`, and none had a violation.

### 600 instances

`-scale=1 -records=1 -read-factor=0.15 -network-delay=6ms -warm-up=20s` has the full commit rate, 15% of the reads and 29 million records.

| Commit | Runs and phase | `publish` p50 / p99, ms | Answered | Bill, $ |
| --- | --- | --- | --- | --- |
| `7e1b512` | 3 of 8 s | **202 to 203** / 385 to 390 | 100% | 20.66 to 20.91 |
| `c27f789` | 3 of 8 s, alternating with those | **196 to 197** / 376 to 382 | 100% | 20.14 to 20.32 |
| `9e58e1b` | 1 of 10 s | **197** / 363 | 100% | 20.30 |
| | Then 15 s with `kill=2` | **197** / 361 | 99.99% | 20.50 |
| | Then 10 s with `skew=3m` | **194** / **409** | 100% | 20.95 |
| | Then 15 s with `restart`. The p99 is below 400 ms after 10 s | **201** / None | 98.7% | 21.87 |

### Large orgs in virtual time

`-scale=0.05 -records=100000000 -network-delay=6ms -duration=60s`, three alternating runs each:

| p99, ms | `publish` | `poll` | `lookup` | `list` | `history` |
| --- | --- | --- | --- | --- | --- |
| `7e1b512` | 359 to 368 | **202 to 203** | 300 to 302 | **253 to 254** | **272 to 279** |
| `c27f789` | 351 to 354 | 148 to 149 | 261 to 262 | 167 to 168 | 240 to 244 |

### An empty start at the full commit rate

`-scale=1 -empty -capacity=1 -read-factor=0.1 -warm-up=10s`, one run at `6f250b9`. The rates rise for 5 s. 37 publishes failed, all from the first 3 s.
The `publish` p99 stays below 400 ms from 21 s on, and the p50 below 190 ms from 40 s on.

| Seconds | `publish` p50 / p99, ms | Bill, $ |
| --- | --- | --- |
| 10 to 30 | **206** / **421** | **28.66** |
| 30 to 50 | 189 / 366 | **25.67** |
| 50 to 70 | 184 / 348 | **23.43** |

## Earlier runs, during the work on the stand-in

`fleet --scale 0.1 --records 1 --duration 30s`, with 6 storage and 5 client machines of 8 cores, once per profile:

| Profile | `publish` p50 / p99 / p99.9 | `poll` p50 / p99 | $ per million commits | Failures and violations |
| --- | --- | --- | --- | --- |
| `standard` | 200 / 448 / 569 ms | 82 / 196 ms | 21.05 | 0 |
| `realistic` | 205 / 495 / 663 ms | 84 / 213 ms | 22.37 | 0 |

### Overload and node loss

```sh
ledger bench fleet --scale 0.03 --records 1 --instances 54 --nodes 32 --node-bandwidth 7e6 --warm-up 6s --json \
  --phase 5s,name=base --phase 10s,name=over,load=2 --phase 10s,name=after --phase 15s,name=loss,node-loss --phase 10s,name=replaced
```

All processes share 16 cores of one AMD EPYC virtual machine, and the data is on tmpfs. Twice the load saturates the links of
the nodes that hold the busiest orgs. Ranges cover three runs, with 0 violations.

| Phase | Publishes answered | Polls answered | `publish` p50 / p99, ms |
| --- | --- | --- | --- |
| `base` | 100% | 100% | 178-181 / 383-428 |
| `over` | 98.2-99.97% | 99.6-100% | 240-272 / 2,373 to none |
| `after` | 99.95-100% | 100% | 183-188 / 462-931 |
| `loss` | 100% | 100% | 183-188 / 429-1,576 |
| `replaced` | 99.5-100% | 99.9-100% | 187-191 / 727-3,569 |

## Summary of the other workloads on one machine

`ledger bench ARGUMENTS --scale 0.1` on 32 cores, whose host withheld less than 4% of the CPU time.

| Arguments | Runs | Figure | Target | Measured |
| --- | --- | --- | --- | --- |
| `fleet --zipf 0.99 --duration 25s` | 1 | `publish` p99 | ≤ 500 ms | 313 |
| `fleet --phase 30s --phase 30s,kill=2`, second phase | 1 | `publish` p99 | ≤ 500 ms | 306 |
| | | Publishes answered | ≥ 99.9% | 99.98 |
| `fleet --profile realistic --duration 25s` | 1 | `publish` p99 | ≤ 400 ms | 321 |
| | | Bill per million commits | ≤ $22 | 20.02 |
| `fleet --status dedicated --duration 25s` (not the default) | 1 | `publish` p99 | ≤ 400 ms | **428** |
| | | `publish` p50 | ≤ 190 ms | **196** |
| | | Bill per million commits | ≤ $22 | **33.41** |
| | | `list` p99 | ≤ 250 ms | **412** |
| `poll-only --duration 15s`, `bare-get --duration 15s` | 1 | CPU per read, 469 µs over 305 µs | ≤ 2 | 1.53 |
| `publish-checked --duration 25s` | 1 | `publish` p99 | ≤ 900 ms | 428 |
| `shared-read --duration 25s` | 1 | `publish` p99 | ≤ 900 ms | 691 |
| | | `publish` rate | 600/s | 603 |
| `abandoned --duration 90s` | 1 | `publish` p99 | ≤ 500 ms | 311 |
| | | Extra round trips to read an abandoned key, mean | ≤ 1 | 0.96 |
| | | Overwriting such a key, p99 | ≤ 2 s | 1.29 |
| | | Growth of the intent backlog | ≤ 1.25 | 1.02 |
| `hot-counter --kill-combiner-every 5s --duration 25s` | 1 | p99 | ≤ 900 ms | 810 |
| `hot-index --duration 25s` | 1 | Commits | ≥ 800/s | 1,056 |
| | | p99 | ≤ 700 ms | 451 |
| `listing --duration 20s --warm-up 5s` | 3 | Newest page, p99 | ≤ 200 ms | 155 to 156 |
| | | Random page, p99 | ≤ 350 ms | 331 to **351** |
| | | Scan | ≥ 500,000/s | 668,000 to 706,000 |
| | | Instance memory | ≤ 256 MiB | 201 to 207 |
| `large-transaction --duration 60s --seed N`, with seeds 1, 2 and 4 | 1 each | 30 keys, p99 | ≤ 1 s | 0.54 to 0.67 |
| | | 200 keys, p99 | ≤ 2 s | 0.76 to 0.99 |
| | | Failed transactions | 0 | 0 |
| The same for 120 s, with seeds 2, 4 and 9, on earlier builds | 1 each | 200 keys, p99 | ≤ 2 s | 0.98 to 1.98 |
| `churn --duration 120s` | 1 | Growth of the listing p50 | ≤ 1.25 | 1.12 |
| | | Stored bytes per byte of versions | ≤ 1.5 | 0.77 |
| | | Live objects per MiB of versions | ≤ 256 | 117 |

- A million commits cost $21.86 with Zipf 0.99,
  $23.88 in `abandoned` and $31.11 in `shared-read`. Short runs [understate the cost of flushes](../docs/benchmarks/workloads.md#data).
- `fleet` meets every target up to 1.5 times its rates. At twice the rates, the machine is saturated.
- `fleet` needs about 17 cores. Most workloads miss their targets on a host that withholds 15 to 33% of the CPU time.
- A 60 s `large-transaction` run has fewer than 40 transactions of 200 keys, so their p99 is the slowest one. All its runs but one shared the machine with `churn`.
- At 2% per minute, a 30 s phase kills at most one of the 60 instances. A short `abandoned` run takes few samples of the backlog.
- In `churn`, a page from the deleted end takes 68 GETs on average, and its p50 is 590 ms.

## The example service over HTTP

`fleetapi load` with its defaults. These are the ranges of three 60 s runs, each from an empty database, with three instances and the standard store
profile, on an otherwise idle virtual machine with 32 AMD EPYC cores. No request failed, and no answer was wrong.

| Operation | Per second | p50 (ms) | p99 (ms) |
| --- | --- | --- | --- |
| Publish | 30 | 168-171 | 299-333 |
| Poll | 320 | 52 | 83-96 |
| Member lookup | 40 | 151-153 | 234-240 |
| Audit listing | 36 | 55 | 136-141 |
| History | 4 | 54-55 | 130-145 |

The publish p99 met its target of 400 ms.
