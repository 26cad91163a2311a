# One-machine runs before version 0.5

These runs of `fleet` were superseded by those of [the corrected version 0.5](baseline.md#the-corrected-version-05). Times are in ms, and misses are bold.

## Both modes on one machine

Commit `673f6bd`, on a virtual machine of 32 AMD EPYC cores with no other work. Each range has three runs. No run had a violation,
and every call was answered. The host withheld under 1% of the CPU time from one run of each mode, which met the `publish` p99 and first-read targets.
From the other two it withheld 26% in peer mode and 8% in store-only mode.

```sh
ledger bench fleet --scale 0.1 --api table --warm-up 12s --duration 15s [--peers]
```

| Figure | Store-only: target | Measured | Peer mode: target | Measured |
| --- | --- | --- | --- | --- |
| `publish` p50 | ≤ 190 | 181 to 183 | ≤ 165 | **168 to 177** |
| `publish` p99 | ≤ 400 | 338 to 347 | ≤ 280 | 275 to **287** |
| `publish` p99.9 | ≤ 700 | 433 to 459 | ≤ 400 | 320 to 344 |
| `poll` p50 | ≤ 70 | 55 | | 65 to 70 |
| `poll` p99 | ≤ 200 | 138 to 140 | ≤ 140 | 122 to 128 |
| `lookup` p99 | ≤ 350 | 212 to 215 | ≤ 250 | 155 to 165 |
| `list` p99 | ≤ 250 | 158 to 160 | ≤ 170 | 105 to 113 |
| Its second page, p99 | ≤ 250 | 158 to 191 | ≤ 170 | 87 to 136 |
| `history` p99 | ≤ 250 | 159 to 162 | ≤ 240 | 117 to 125 |
| First read, p99, while 60 instances start | ≤ 400 | 280 to 328 | ≤ 400 | 393 to **428** |
| Instance memory, MiB | ≤ 256 | 176 to 178 | ≤ 256 | 176 to 191 |
| CPU per operation, µs | | 1,212 to 1,260 | | 1,058 to 1,313 |
| $ per million commits | ≤ 22 | 15.13 to 15.16 | | 2.27 to 2.34 |
| $ per million reads | | 0.546 | | 0.087 to 0.088 |
| Per month at full load, with few flushes in so short a run | | $348,500 to $349,000 | ≤ $80,000 | $53,300 to $54,600 |

## Against version 0.3

The same command on the same kind of machine, alternating between `fa7faaa` and `5592f0c3`. Each cell has the three runs. Every publish succeeded, and no run reported a violation in its first 20 s, for which the log was kept.
The host withheld up to 2% of the CPU time.

| Figure | Store-only, `fa7faaa` | `5592f0c3` | Peer mode, `fa7faaa` | `5592f0c3` |
| --- | --- | --- | --- | --- |
| `publish` p50 | 183, 181, 181 | 180, 181, 182 | 168, 168, 168 | 168, 169, 167 |
| `publish` p99 | 344, 343, 341 | 344, 338, 341 | 271, 283, 269 | 283, 268, 274 |
| `publish` p99.9 | 449, 436, 428 | 454, 437, 440 | 325, 334, 328 | 336, 309, 322 |
| `publish` maximum | 1,089, 588, 560 | 569, 710, 563 | 382, 372, 414 | 458, 329, 356 |
| $ per million commits | 15.16, 15.11, 15.10 | 15.37, 15.39, 15.46 | 2.34, 2.33, 2.33 | 2.38, 2.36, 2.36 |

## Other workloads

`ledger bench ARGUMENTS --scale 0.1 --warm-up W --duration D [--peers]` on an earlier version (`bfb7df8`) and 32 AMD EPYC cores. No run had a violation.
The host withheld at most 1.2% of the CPU time.

| Arguments | W + D, s | Runs per mode | Figure | Target | Store-only mode | Peer mode |
| --- | --- | --- | --- | --- | --- | --- |
| `hot-counter` | 4 + 8; peers 8 + 8 | 1; peers 3 | Commits/s | ≥ 1,200; peers 2,500 | 1,339 | 2,957 to 3,286 |
| | | | p99 | ≤ 500; peers 250 | 449 | 178 to 204 |
| | | | Longest wait of a closure | ≤ 3,000 | 988 | 484 |
| `hot-closure` | 4 + 8 | 1 | Commits/s | ≥ 20; peers 100 | 26.6 | 1,200 |
| | | | Requests per commit | ≤ 40 | 31.2 | 0.14 |
| | | | Longest wait | ≤ 60,000 | 27,034 | 3,912 |
| `hot-closure --api table` | 4 + 8 | 2 | Commits/s | ≥ 20; peers 100 | See below | 403 to 658 |
| | | | Requests per commit | ≤ 40 | | 0.37 to 0.58 |
| | | | Longest wait | ≤ 60,000 | | 3,461 to 4,260 |
| `hot-index` | 4 + 8 | 1 | Commits/s | ≥ 800 | 938 | 1,669 |
| | | | p99 | ≤ 700 | 524 | 314 |
| `publish-checked` | 8 + 12 | 1 | `publish` p99 | ≤ 900 | 493 | 375 |
| `shared-read` | 8 + 12; peers 8 + 14 | 1; peers 3 | `publish` p99, at the full rate | ≤ 900 | 717 | 634 to 682 |
| | | | The slowest write of the global record | | 523 | 572 to 603 |
| `abandoned` | 5 + 20 | 1 | `publish` p99 | ≤ 500 | 327 | 276 |
| | | | Overwriting an abandoned key, p99 | ≤ 2,000 | 1,233 | 1,196 |
| | | | Extra round trips of a read | ≤ 1 | 0.93 | 0 |
| `listing` | 8 + 12 | 1 | Newest page, p99 | ≤ 200 | 191 | See below |
| | | | Random page, p99 | ≤ 350 | 241 | 329 |
| | | | Scan, entries/s | ≥ 500,000 | 613,000 | 686,000 |
| `large-transaction` | 5 + 20 | 1 | 30 keys, p99 (the slowest of 89) | ≤ 1,000 | See below | 818 |
| | | | 200 keys, p99 (the slowest of 12) | ≤ 2,000 | 796 | 571 |
| `churn` | 5 + 20 | 1 | Live objects per MiB of versions | ≤ 256 | 138 | 44 |
| | | | `list` p99 | | 137 | 84 |
| `watch`, 300,000 agents | 25 + 15 | 2 | `notify` p99, at 13,600 wake-ups/s | ≤ 500 | Not run | 255 to 264 |
| | | | `publish` p99 | ≤ 400 | | 260 to 267 |
| | | | Instance memory, MiB | ≤ 256 | | 235 |
| | | | Per month at full load | That of `fleet` | | $51,000 to $52,000 |
| `fleet --feed-consumers 2` | 12 + 15 | 1 | `publish` p50 / p99 | ≤ 165 / 280 | Not run | **167** / 271 |
| | | | Feed lag p50 / p99, at 2,408 changes/s | | | 265 / 624 |
| | | | Per month at full load | ≤ $80,000 | | $53,100 |

The peer-mode figures of `shared-read`, and the rate and p99 of `hot-counter`, are from commit `fe41c60`.

These figures are from [virtual time](../docs/benchmarks/workloads.md), which allows longer runs and has no CPU cost:

| Workload | Figure | Target | Store-only mode | Peer mode |
| --- | --- | --- | --- | --- |
| `hot-closure --api table`, warm-up 20 s | Commits/s; requests per commit | ≥ 20; ≤ 40 | 23; 38 to 39. After 4 s: 21; **50** | |
| `abandoned`, 240 s | Backlog of intents; the oldest abandoned one | Flat; ≤ 10 s | Flat after 50 s; 3.3 s | |
| `listing` | Newest page, p99 | ≤ 200 | | 194 to 196 |
| `large-transaction`, 100 s | 30 keys, p99 | ≤ 1,000 | 639 to **1,263; three of six runs miss** | |
| `churn`, 300 s | Stored bytes per byte of versions | ≤ 1.5 | 0.90 | 1.00 |
| [`generated`](generated-seeds.md), seeds 5001 to 5150, without compression | Finished runs that meet every property | 95% | **104 of 121** | **91 of 112** |
