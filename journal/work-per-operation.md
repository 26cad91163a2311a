# Goroutines, locks and allocations per operation

**Problem.** A CPU profile of a publish is flat, so it does not show how much coordination the commit path has. The goal is half the goroutines and locks of version 0.4.

**Method.** `scripts/count-work.sh COMMIT publish|poll DIRECTORY` builds that commit with an overlay of the Go runtime, in which each `go` statement and each
`Lock` or `RLock` records its stack. It runs 12 processes in peer mode on one machine, and counts for 15 s after a warm-up of 15 s: 600 table publishes/s, or
1,280 reads/s of `poll-only`. The counts include background work, the benchmark's own, and the locks of `context`, `crypto/tls` and `net/http`.
Files are the library's files with a statement that ran in the window.

| Code | Operation | Files | Peer calls | Goroutines | Locks | Allocations |
| --- | --- | --- | --- | --- | --- | --- |
| 94799d98 (version 0.4) | Poll | 203 | 1.08 | 1.8 | 173 | 214 (30 KB) |
| 94799d98 | Publish | 363 | 4.46 | 15.0 | 740 | 1,128 (329 KB) |
| 94799d98, another run | Publish | | About 4.2 | 13.5 | 675 | |
| 82b67f4c | Publish | 368 | 4.44 | 14.9 | 736 | 1,123 (322 KB) |
| 304fecaf, the next commit | Publish | 364 | 4.02 | 13.4 | 606 | 1,038 (307 KB) |
| 8dce9f78, with [one writer per head](head-writer.md) | Publish | 389 | 4.13 | 12.7 | 556 | 1,029 (317 KB) |
| c8ad8e15: a plan from recent replies, clocks and directory without locks, one context per served call | Publish | | 4.34 | 7.8 | 421 | 1,004 |
| The same | Poll | | 1.08 | 1.1 | 119 | 176 (21 KB) |
| f9e5f2f1: requests and tasks reuse goroutines | Publish | 395 | 4.41 | 2.4 | 429 | 1,014 (322 KB) |
| **135f26b9, with [copies on fewer heads](put-copies.md) and the faster reads** | Publish | 427 | 3.57 | **5.0** | **336** | 839 (365 KB) |

Each row is one run. Runs differ by 10% in their peer calls, probably with the count of heads that have replicas, and the other counts follow those.
304fecaf therefore gains about 60 to 70 locks, not 130. It removes locks that guarded no change: in sockets that TLS serializes, the worker pool,
the throttle, the step log and the cache of replies.

**Where they are,** in the run with 675 locks:

| Source | Locks | Goroutines |
| --- | --- | --- |
| Package `context`, over all callers. A timeout takes about five | 190 | |
| Sockets, TLS and the transport's connections | 100 | 0.1 |
| Reading the clocks | 56 | |
| The caches of heads, nodes and replies | 60 | |
| `keyed.Map`: queues, fetches, barriers | 45 | |
| Hand-offs to workers | 35 | |
| The plan, with one goroutine per key | | 4.0 |
| A head's queue, and its calls to the owner | | 3.9 |
| Parallel reads of cached fragments | | 2.0 |

Reusing a goroutine saves its start and the growth of its stack, but not its wake-up. A read buffer of 1 KiB per TLS connection saved 8 locks, and was dropped: it reads past the header of an oversized message.
