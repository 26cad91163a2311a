# Read replicas

## Problem

An owner answered every read of its heads, so commits queued behind reads, and most members of a large fleet owned nothing. Reads split heads,
and each busy head costs $250 a month in PUTs. A read made 2.6 calls, because the lower nodes were cached by subtree holders.

Unless stated, figures are single runs of `TestVirtual` with `-peers -api=table -tick=1ms`, which has no CPU cost. Bills and rates are scaled
to the full load. Latencies are p99 in ms. Two runs of one build differ by about 5%, and by more for `history`.

## How a replica confirms a read

One org head with 1,700 reads per second on 15 instances: `-scale=0.025 -records=2000000 -warm-up=30s -duration=25s -set=MergeDelay=0`.

| Option | Bill | GETs/s | From the store | `poll` | `lookup` |
| --- | --- | --- | --- | --- | --- |
| Its own conditional GET. A busy head changes between most of them | $58,300 | 25,700 | 1.8 GB/s | 120 | 107 |
| **One call to the owner, which shares a GET or PUT and returns the changes of the slice** | $40,400 | 8,600 | 0.7 GB/s | 122 | 121 |

The first is the commit "Try replicas that confirm reads with their own GETs". As committed it has $66,500 and a `poll` of 185, because the load
reports and node announcements travel in the calls that it omits. The measured build kept those calls in the background, for about $750.

Not built: changes of the whole head, which every replica could keep in its head cache. That is simpler, and multiplies 12 MB/s by the count of replicas.

### The validator

On 600 real instances an owner used half a core, twice the median. It sent about 100 GETs and answered about 270 calls of replicas per second.
That work now goes to another member, the head's validator.

| | The owner confirms | A validator confirms |
| --- | --- | --- |
| The run above: bill; bytes from the store; `poll` | $40,400; 0.7 GB/s; 122 | $41,000; 0.8 GB/s; 120 |
| CPU seconds of the owner, in 27 s of real processes on a busy machine | 7.8, 8.1, 8.8 | 4.3, 4.9 |
| Those of the validator | | 5.2, 6.0 |

The second build also grows a call's stack in one step, which took the copies of stacks from 7% to 4% of the CPU time.
A transaction's further reads remain calls of their own, 0.2 per operation, because the closure computes their keys from earlier results.

## What each change gains alone

`-scale=0.02 -records=1000000 -warm-up=15s -duration=25s`, with a fixed layout of 150 heads per 600 instances and a cache that holds everything.

| Variant | Bill | `poll` p50 / p99 | `lookup` | `list` | Calls |
| --- | --- | --- | --- | --- | --- |
| Chosen: a replica calls every 25 ms, the owner reads every 10 ms | $63,100 | 63 / 115 | 107 | 103 | 100% |
| The replica calls every 12 ms | $63,800 | 56 / 99 | 96 | 89 | 105%, and twice as many at the owner |
| Every 40 ms | $59,700 | 72 / 126 | 123 | 119 | 97% |
| The owner reads every 20 ms | $58,600 | 71 / 122 | 119 | 114 | 100% |
| No announcement of flushed nodes | $63,500 | 64 / 149 | 145 | 145 | 100% |
| No node GETs during the wait for the owner | $63,000 | 63 / 117 | 155 | 152 | 100% |
| No compression of large replies | $67,100 | 62 / 118 | 110 | 105 | 99% |

The owner's CPU limits commits, so the interval stayed at 25 ms. Zstandard on every reply above 512 bytes took 5% of the CPU time of real
processes. Replies below 2 KiB use S2, which removes a tenth of all peer bytes.

## Caches

I expected to need a cache of entries, since a poll uses 100 bytes of a 100 KB leaf. I replayed the node accesses of 180 s with 50,000 records per org
through several policies, with one budget per slice and 3 MiB set aside for the top of the trees. The figures are node GETs per second in the last minute.

| Policy | 32 MiB | 44 MiB |
| --- | --- | --- |
| Whole nodes, least recently used | 7,800 | **2,300** |
| Whole nodes, by frequency and size | 7,500 | 1,800 |
| The used 8 KiB of each leaf, least recently used | 7,900 | 4,700 |
| The same, by frequency and size | 7,900 | 3,800 |
| No limit | 1,200 | 1,200 |

Parts of leaves lose, because the next read of an org needs a neighbouring part. The budget decides, so nodes now use the third of the cache that
is reserved for heads while those do not. The 2Q cache also confined a large working set to half its budget, and no longer does.
With replicas placed by hash, four members held nearly all slices, and the bill was $97,700: replicas need placement by load.

| 50,000 records per org, 40 s after 60 s | Bill | `poll` | `lookup` | `list` | `history` | Calls per operation | From the store |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Subtree holders, scale 0.02 | $71,400 | 117 | 159 | 139 | 205 | 2.7 | 0.56 GB/s |
| Replicas, placement by load and heads that reads do not split, scale 0.025 | $40,700 | 112 | 106 | 109 | 129 | 1.8 | 0.80 GB/s |

## Slices

- The owner plans them from keys that its replicas sample. Their bounds are prefixes of application keys, so the map stays in memory, and placement sees only random IDs.
- The target rate of a replica grows with the load of the fleet. A constant target would divide every slice at twice the load, and empty half the caches just then.
- A further read of a transaction goes to the replica of its own key. Staying at the first replica would fill its cache with the keys of all others.

### A load that moves

Pages from the deleted end of a queue became ever slower in peer mode. I suspected the tombstones in the large buffers of a coarse tree, but a log of the calls showed empty replies, one per slice.
The busy end got two new slices per second, and each kept its peak rate for minutes after the load had left. The peaks of a head's slices now add up to at most 1.2 times the peak of the head.

`TestVirtual -workload churn -peers -scale 0.001`, one run each. The cells are the median of `list` in the first and the last seconds, in ms, and its growth.

| Commits/s | Before | A ratio of 1.5 | **1.2** |
| --- | --- | --- | --- |
| 1,500 (`-load-factor 10 -read-factor 0.1`) | 60 to 240 in 50 s; 2.03 | 60 to 125 in 50 s; 1.49 | 60 to 85 in 110 s; 1.04 |
| 4,500 (`-load-factor 30 -read-factor 0.04 -records 20000`) | 67 to 105 in 30 s; 1.49 | 68 to 85 in 40 s; 1.10 | |

Pages of the index were flat before, at about 60 ms, and so are both kinds in store-only mode at 750 commits/s.

## Absence checks of a head without readers

Before a Commit with an insert into a large tree, the caller searched for the key. Those searches counted as reads, so the head of `hot-counter` got
replicas. They fetched the nodes that the owner had just written and still cached, and the writers missed the next PUT: the call to the replica was 123 ms of the slowest 1%.

Without replicas, a Commit that has no reads and no prewrites is now sent at once. The owner searches when it applies the request.
Loading the nodes before the request is enqueued gave 5,689 commits per second and a p99 of 81, in a run whose closure lost no race. It was removed: the queue's node GETs already delay no other commit.

| `-workload=hot-counter -scale=0.1 -peers -warm-up=3s -duration=4s`, default API and tick | Commits/s | p50 / p99 | Calls per commit |
| --- | --- | --- | --- |
| Subtree holders (ab1da0b) | 5,166 | 59 / 130 | 2 |
| The caller searches, at replicas | 3,572 | 70 / 237 | 2 |
| **The owner searches** | 5,571 | 52 / 127 | 1 |

A hot counter in a head that has replicas for its readers still takes the path of the second row.

Real processes on a busy machine, with `--warm-up 4s --duration 6s`, made 1,675 and 2,336 commits per second, with a p99 of 289 and 227. Between those runs ab1da0b
made 1,531, with 536. **All three miss 2,500**, and no quiet machine has run the change. In the profile of the second run, TLS handshakes between the 300 instances were 47% of the CPU time.

## The latency of `publish`

It rose by about 4 ms at p50 and 15 ms at p99 between 6a0a89f and ceaf1d9. I suspected the absence checks at replicas, and measured an unsafe build that omits every check.
All runs have `-warm-up=10s -set=MergeDelay=0`.

| `-scale=0.025 -records=500000 -duration=30s`, seeds 2 to 4 | p50 | p99 | Head PUTs, seeds 2 and 3 |
| --- | --- | --- | --- |
| 6a0a89f, where reads split heads | 159 to 162 | 260 to 279 | 2,200 |
| Replicas | 167 to 169 | 284 to 289 | 1,140 |
| Replicas, no absence checks | 166 to 171 | 271 to 287 | 1,130 |

| `-scale=0.1 -duration=15s` | p50 / p99 | Bill |
| --- | --- | --- |
| The default layout, 15 partitions | 166 / 275 | $56,900 |
| The same, no absence checks | 163 / 268 | $57,400 |
| `-org-partitions=9 -slug-partitions=7`, 21 partitions | 166 / 272 | $68,600 |
| `-org-partitions=12 -slug-partitions=7`, 24 partitions | 163 / 265 | $79,300 |

All absence checks together cost up to 3 ms at p50 and about 7 ms at p99, and 6a0a89f had such checks too. The likely cause of the rest is that there are fewer and busier heads,
so a request waits for the PUT in progress more often. More heads gain 3 ms for $22,000 a month, which is within the noise of single runs. Nothing was changed.

## What remains

- Each replica loads the whole new top node after a flush, and needs a tenth of it. That is probably most of the 0.8 GB/s. The owner could send that part, at the price of peer bytes.
- A restart of all instances loses the maps. Owners then answer all reads for 2 s.
- Reads of a head without replicas are not hedged. A ping finds a paused owner sooner.
