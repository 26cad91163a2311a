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

## What remains

- Each replica loads the whole new top node after a flush, and needs a tenth of it. That is probably most of the 0.8 GB/s. The owner could send that part, at the price of peer bytes.
- A restart of all instances loses the maps. Owners then answer all reads for 2 s.
- Reads of a head without replicas are not hedged. A ping finds a paused owner sooner.
