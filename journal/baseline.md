# The baseline

Tag `baseline` is commit `b2ff0bc33415d4bcfdcadbf22821019335c3e509`, the first working version. It kept transaction status
in dedicated partitions, retried a lost conditional PUT without a combiner, and sent requests through the AWS SDK's
middleware stack.

## The corrected version

`corrected` is commit `ea88b77`. It has the fixes of the wrong answers that were known in version 0.1, `6b456aa`, and precedes
the speed work that followed. Later figures of store-only mode are compared with it, because version 0.1 saved time by those faults.
Commits `2ffe668`, `295e254` and `64df7c0` add later fixes. They change only refused reads and failed calls with an idempotency key.

## The corrected version 0.2

Commit `6a0a89f` has the fixes of the wrong answers and the data loss that were known in version 0.2, `ab1da0b`. It precedes
placement by load, read replicas and the layout rule, and is the start of the speed comparisons for those. It already has the first
fix of the split through an org's idempotency records, and a bounded peer server. The last leaks of erased values were fixed after it.

## The corrected version 0.5

Commit `9278ebcd` writes format 3, and has the fixes of the losses and wrong answers that were known in version 0.4, `94799d98`.
It also fixes a listing across a replica's slice of one key, which version 0.4 has too and which only the simulation of read leases reached.
`ledger demo` passed on it in both modes.

It is not free of speed work. [Copies of PUTs](put-copies.md) began at `8a538351`, when no wrong answer was known, and three were found afterwards.
A loss in a promotion and two wrong answers of imports and cancellations were found within minutes after `9278ebcd`.

`ledger bench fleet --scale 0.1 --api table --duration 15s` alternated three times on an idle machine with 32 AMD EPYC cores, with a warm-up
of 30 s in peer mode and 10 s in store-only mode. No run had a violation, and every call was answered. Times are in ms.

| Figure | Peer mode, `94799d98` | `9278ebcd` | Store-only, `94799d98` | `9278ebcd` |
| --- | --- | --- | --- | --- |
| `publish` p50 | 167, 167, 168 | 126, 123, 124 | 182, 180, 180 | 181, 181, 181 |
| `publish` p99 | 270, 268, 273 | 204, 205, 202 | 338, 340, 336 | 343, 345, 341 |
| `poll` p99 | 113, 111, 113 | 107, 106, 106 | 138, 138, 138 | 137, 138, 139 |
| Second page of a listing, p99 | 117, 92, 92 | **188, 202, 165** | 157, 157, 161 | 168, 160, 158 |
| CPU per operation, µs | 1,113, 925, 956 | 1,031, 959, 951 | 1,238, 1,131, 1,161 | 1,235, 1,232, 1,164 |
| Memory, MiB | 184, 182, 189 | 210, 206, 212 | 182, 181, 180 | 186, 187, 188 |
| Thousands of $ per month | 54.2, 54.1, 53.9 | 59.2, 59.8, 58.1 | 351, 350, 349 | 351, 351, 350 |

## Against `71252f5`

`ledger bench fleet --scale 0.1 --duration 40s` ran three times at each commit, alternately, on an otherwise idle machine with
32 AMD EPYC cores. The runs used real processes, the standard profile and each commit's defaults. Times are in ms.

| Figure | Target | `baseline` run 2 | `baseline` run 3 | `71252f5`, three runs |
| --- | --- | --- | --- | --- |
| Publishes answered within 5 s | 99.9% | 98.11% | 98.26% | 100.00% |
| `publish` p50 | 190 | 218 | 218 | 185, 184, 185 |
| `publish` p99 | 400 | Infinite | Infinite | 348, 342, 345 |
| `publish` p99.9 | 700 | Infinite | Infinite | 452, 457, 453 |
| Bill per million commits | $22 | $41.45 | $41.57 | $20.40, $20.39, $20.41 |
| PUTs per commit | | 7.68 | 7.70 | 3.46, 3.45, 3.46 |
| Conflicts in the window | | 41,253 | 40,919 | 1,838, 1,671, 1,824 |
| `poll` p99 | 200 | 175 | 176 | 150, 149, 149 |
| `lookup` p99 | 350 | 391 | 385 | 258, 256, 255 |
| `list` p99 | 250 | 728 | 737 | 201, 201, 203 |
| `history` p99 | 250 | 240 | 241 | 208, 212, 206 |
| Instance CPU per operation, µs | | 2,177 | 2,190 | 1,408, 1,395, 1,409 |
| Instance memory, MiB | 256 | 217 | 210 | 204, 204, 204 |
| Generator lag p99 | | 18.1 | 19.9 | 3.5, 2.5, 2.8 |

Run 1 of `baseline` collapsed. No publish and 5% of the polls succeeded, the generator lag p99 was 2.8 s, and an instance
reached 368 MiB. The harness reported its one violation for that: "no publish succeeded in the window, so the checks prove
nothing". The cause was not investigated. The other five runs had no violation.

## The highest load that `baseline` holds

Each row is one run with `--load-factor`, for 30 s (40 s at 0.05), without violations.

| Load factor | Publishes/s | p50 | p99 | p99.9 | Bill | `lookup` p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 0.05 | 30 | 188 | 303 | 475 | $27.79 | 382 |
| 0.1 | 61 | 188 | 382 | 818 | $28.39 | 381 |
| 0.25 | 148 | 191 | 796 | 2,314 | $30.84 | 377 |

It holds all three `publish` latency targets at 0.05 and the p99 at 0.1. It misses the bill and the `lookup` target at every
tested load. Commit `9f4e544` held every target at 1.4 ([version-0.1-runs.md](version-0.1-runs.md#highest-load)).

## What the comparison does not isolate

Each commit ran its own harness and storage nodes, and these differ too:

- The loader's index partitions hold at most 6,000 entries in `baseline` and 200,000 in `71252f5`. That changes the cost of
  `lookup`, so its gain is not the library's alone.
- `71252f5` bills a read's GETs in proportion to its time in the window (`269d192`).
- The stand-in's traffic between nodes was cut in between (`f2d0746`), which changes the load on the shared cores.

The library also changed in several ways at once: status placement, combining, the S3 request path, and the flush and split
thresholds. One run separates the first of these. At `9f4e544`, `--status dedicated` gives a `publish` p99 of 452 ms and a
bill of $33.46, against 344 ms and $20.54 for colocated status (a 60 s run with 2% of the instances killed per minute).

## Version 0.5 with read leases, at `10a14f6d`

The commit alternated three times with `94799d98`: `ledger bench fleet --scale 0.1 --api table --duration 12s`, with 45 s of warm-up in peer mode, 20 s with late PUTs, 15 s for `publish-checked` and 8 s in store-only mode.
No run had a violation, and every call was answered. **Only the third run of `10a14f6d` had its cores.** The others waited for them for 530 to 2,730 core-seconds, so these are not three clean pairs.

| `publish` p50 / p99, ms | First | Second | Third |
| --- | --- | --- | --- |
| `94799d98`, peers | 176 / 287 | 177 / 275 | 172 / 272 |
| Peers | 183 / 371 | 146 / 237 | 125 / 222 |
| Leases | 307 / 732 | 127 / 213 | 123 / 192 |
| Late PUTs | 167 / 332 | 140 / 223 | 128 / 206 |
| `publish-checked` | 133 / 342 | 130 / 280 | 116 / 211 |
| `94799d98`, store-only | 184 / 345 | 182 / 353 | 181 / 342 |
| Store-only | 233 / 611 | 188 / 360 | 180 / 346 |

In the third run with leases, a poll took 1 / 5 ms, an operation 846 µs of CPU time, and a month $54,700. In the first, a poll took 33 / 303 ms.

## Version 0.5 at `a71eaea4`

`scripts/measure-one-machine.sh` alternated three times between `94799d98` and this commit, on 32 AMD EPYC cores. No run had a violation, and every call was answered.
**The first pair was starved, and proves nothing:** its series waited for their cores for 1,399 and 488 of about 6,100 core-seconds, and the other four for 12 to 26.
Peer runs shared the machine in pairs, except the new code's with leases. `94799d98` has no `--max-staleness`. Latencies are p50 / p99 in ms.

| Figure | `94799d98` | `a71eaea4` |
| --- | --- | --- |
| Peers: `publish` | 222 / 646; 167 / 271; 166 / 263 | 154 / 303; 127 / 204; 129 / 209 |
| Leases: `publish` | | 129 / 203; 125 / 200; 126 / 193 |
| Late PUTs: `publish` | 228 / 900; 175 / 305; 175 / 303 | 153 / 297; 130 / 211; 131 / 214 |
| `publish-checked` | 322 / 1,089; 238 / 367; 236 / 370 | 124 / **439**; 94 / **315**; 97 / **279** |
| `poll`; in the new code with leases | 102 / 396; 65 / 115; 66 / 111 | 1.3 / 8.7; 0.9 / 4.9; 1.0 / 5.0 |
| `poll` with `--max-staleness 1s` | | 1.1 / 6.8; 1.2 / 7.3; 1.1 / 6.0 |
| µs per operation side by side; the new code with leases | 1,025; 1,047; 1,082 | 982; 873; 911 |
| Those leased runs: `publish` p99; `poll` p99; first read, p99 | | 1,731, 196, 195; 751, 8.4, 8.3; 528, 373, 396 |
| Peers: first read, p99 | 460; 463; 431 | 350; 371; 384 |
| Peers: thousands of $ per month | 48.9; 53.8; 53.4 | 54.8; 56.7; 56.9 |
| Leases: the same | | 53.1; 54.6; 55.0 |
| Peers: MiB | 201; 183; 185 | 209; 205; 200 |
| Store-only: `publish` | 192 / 453; 181 / 332; 180 / 334 | 181 / 345; 180 / 344; 180 / 341 |
| Store-only: µs per operation | 1,322; 1,136; 1,154 | 1,113; 1,161; 1,107 |

The store-only p99 is 7 to 12 ms above that of version 0.4 in both clean pairs.

`publish-checked` misses its p99 of 260. Its p50 of 94 ms and its bill of $26,000 suggest that slugs and orgs had merged into one head, at 234 to 244 MiB. With 15 s of warm-up it had taken 116 / 211. The cause of the tail was not investigated.

Two `shared-read` fleets on one machine, in store-only and peer mode, exhausted its cores in a trial and answered 76% and 29% of the calls of their worst operation. Alone, each answered all.
