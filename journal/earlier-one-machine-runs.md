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
