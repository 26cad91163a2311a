# What a busy owner's PUTs wait for

## Problem

With 2 billion records, `publish` took 175 / 334 to 450 ms at p50 / p99. On the same machines, an almost empty database took 153 / 272. Its Prewrite was as slow (71 ms), so the difference was in the Commit: 71 against 89 to 92 ms.

The mean head of 120 KB hid two kinds. These are single owners in the steady windows of those runs:

| Head | Writes per second | Size, KB | PUT; wait before it, ms | PUTs per revision | Flushes per second; nodes of each |
| --- | --- | --- | --- | --- | --- |
| Slugs | 600 | 70 to 90 | 40 to 44; 24 to 27 | 3 | 0.8; 2 to 3 |
| Orgs, empty database | 325 to 500 | 135 to 170 | 41 to 43; 23 to 25 | 2.4 to 2.9 | 5 to 6; 11 to 18 |
| Orgs, deep trees | 300 to 400 | 130 to 170 | 44 to 45; 26 to 28 | 2.3 to 2.6 | 4 to 5; 3 to 5 |
| Orgs, deep trees | 400 | 335 | 53 to 58; 34 to 40 | 1.3 | 2; 13 to 14 |
| Orgs, deep trees | 550 to 600 | 340 to 560 | 54 to 63; 36 to 41 | 1.0 to 1.5 | 1.6 to 2.8; 10 to 19 |

So neither the rate nor the count of nodes slows an owner, but the size of its head does. Three causes multiplied:

1. **The layout.** Heads had [merged during the warm-up](bug-heads-merge-during-rising-load.md), to twice their load.
2. **The trees.** A head holds the writes of one to two flushes. A flush of deep trees waited for one GET per uncached level, first in the live tree and then in the history, which was half of its time.
3. **The limit of copies.** Above 256 KiB a head lost its [copies and polls](put-copies.md), and with them 25 ms per request. Its flushes were then installed later, and it grew further.

## Changes

| Change | Reason |
| --- | --- |
| A flush prefetches the nodes of the next one | The heaviest runs of a full buffer are the next to leave it. The owner repeats the eviction with twice the bytes of the present flush, and loads each node that it reaches, while it stores its own |
| Copies and polls up to 512 KiB, with at most 1 MiB in all copies | A single PUT of 400 KB took only 4 ms longer than the store's profile, so a second one costs less than it gains |
| The copies of a PUT and its predicted ETag share their digests | MD5 was 5.4% of an org owner's profile on the real machines. A revision with two copies was hashed three times, and without TLS twice more with SHA-256 |

`TestVirtual -workload=fleet -peers -api=table -tick=1ms -scale=0.05 -instances=12 -records=16000000 -read-factor=0.05 -network-delay=4ms -codec-time=20ns -set=CacheSize=24000000 -set=MergeDelay=0s`
has one org head and one slug head. With `-cores=2 -load-factor=1.9 -set=TargetDemand=2000`, the org head takes 570 commits per second and matches the last row above. Each row is one run of 40 s after 50 s, and includes those above it.

| Variant | Head, KB | Flush: edit; store and install, ms | PUT; wait, ms | `publish` p50 / p99 | $ per million commits |
| --- | --- | --- | --- | --- | --- |
| Before | 459 | 249; 241 | 60; 36 | 160 / 269 | 1.48 |
| Prefetch for the bytes of one flush | 291 | 86; 200 | 51; 30 | 146 / 254 | 1.73 |
| Copies up to 512 KiB, two seeds | 290, 310 | 81, 99; 189, 195 | 41, 42; 24, 26 | 130 / 227, 134 / 232 | 2.07, 2.02 |
| **Prefetch for twice the bytes**, two seeds | 300, 301 | 89, 77; 195, 197 | 42, 41; 25 | 131 / 213, 132 / 217 | 2.07, 2.04 |

The last two rows differ by less than their noise, except perhaps in the p99. In a test of the tree alone, a margin of two leaves 173 of 1,395 fetches to the insertions instead of 324, and adds 2% to all fetches instead of 1%.
The shared digests take no virtual time, and were not timed apart.

At 300 commits per second, with the first prefetch alone and 60 s of warm-up:

| Cores and network | Head, KB | Bytes of new nodes, MB/s | `publish` p50 / p99 |
| --- | --- | --- | --- |
| 1, and 4 ms | 168 to 137 | 5.1 to 5.6 | 139 / 225 to 138 / 228 |
| 0.5, and 6 ms | 254 to 176 | 4.3 to 5.0 | 194 / 328 to 191 / 397 |

**Cost.** Quicker flushes are more frequent, and each rewrites the top nodes: 10 to 16% more bytes of nodes. For an owner that is short of CPU the second row is a loss at p99.
The model serves all work in order on one core, so that a flush stops the commits, and a real owner has two processors. Large heads now spend the budget for copies that they had left unused.

### Real processes

`ledger bench fleet --peers --api table --scale 0.05 --load-factor 1.9 --read-factor 0.3 --records 16000000 --set CacheSize=24000000 --set MergeDelay=0s --set TargetDemand=2000 --warm-up 30s --duration 20s`
on 32 cores, in three alternating runs without a violation:

| Figure | `e0b10fcc` | `46f54349` |
| --- | --- | --- |
| `publish` p50 / p99 | 149 / 247; 154 / 244; 153 / 256 | 123 / 203; 130 / 202; **157 / 647** |
| Seconds for which the cores waited for the host | 18; 32; 39 | 0; 168; **721** |
| The org head: KB, and ms per PUT | 430, 52; 411, 52; 412, 53 | 264, 37; 253, 39; 284, 45 |
| Its owner, % of a core | 34; 35; 36 | 40; 52; 51 |
| $ per million commits | 1.50; 1.51; 1.48 | 2.14; 2.08; 1.79 |

The host withheld about a fifth of the CPU time from the last run, and no run of the earlier code met that. On a quiet host, the owner needs about a sixth more CPU time.

## The count of heads

The defaults stay: pieces of 300 writes per second, and one PUT per 3.6 writes.

| Heads | Requests of the heads, in PUTs per second | Monthly bill | Source |
| --- | --- | --- | --- |
| About 30, after merges | 1,750 | $46,000 | Measured |
| About 35 to 38 | 2,200 to 2,500 | $51,000 to $53,000 | Measured |
| 40 | 2,750 | $57,000 to $58,000 | Estimate: 22 revisions per second and head, with 2.3 PUTs and 10 polls each |
| 52, at `TargetDemand=300` | 3,150 | $63,000 | The same, with 2 PUTs and 9 polls |

The limit is $62,000. More heads do not shorten [the wait for the PUT in flight](put-in-flight.md), and slug heads of 600 writes per second were as quick as those of 300.

## Not built

| Idea | Reason |
| --- | --- |
| Polls with HEAD, which download nothing | One to two polls per revision precede the PUT and download the old head. But the store has only GET, LIST and PUT |
| Early polls with the old ETag | Even the first poll follows the PUT in two of three cases, by calculation |
| Evict only into cached children, and load the others for later | A node below the top is rewritten again many seconds later, when the cache has dropped those children |
| A fanout of 8 in upper nodes | By calculation it saves a quarter of the bytes of nodes, and adds a level to cold reads |
| Less work between two PUTs | Building a revision of 130 KB took about 1.2 ms on the real machines. No function of an org owner had over 8% of its profile: system calls had 14%, S2 7%, and garbage collection 5.5% |

## Work per operation since version 0.5

`scripts/count-work.sh`, one run each. The fixes since then add nothing that is worth removing: the largest item is three read locks per publish, for the notation of its tables.

| Operation | Commit | Calls | Goroutines | Locks | Allocations | KB |
| --- | --- | --- | --- | --- | --- | --- |
| `publish`, with `MergeDelay=0` | `9cee9332` | 3.98 | 4.8 | 366 | 897 | 287 |
| | `1213537c` | 3.99 | 4.1 | 375 | 911 | 292 |
| `poll` | `9cee9332` | 1.07 | 1.3 | 141 | 194 | 28.6 |
| | `1213537c` | 1.08 | 1.4 | 141 | 195 | 28.9 |
