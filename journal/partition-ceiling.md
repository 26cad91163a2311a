# The ceiling of one partition

Figures are single runs in virtual time, with 6 peers on the standard profile. Computation and transfers take no virtual time, so they are upper bounds.

## The limit

A head keeps an entry until the flush that has stored it is installed. One flush runs at a time, so just before that the head holds the writes of two flushes.
Its ceiling is `size limit / (2 x flush time)`. One org's publish adds about 2 KB of entries.

| Step of a flush | Round trips |
| --- | --- |
| Load the uncached nodes that it rewrites | 0 to 2 |
| Reserve the new names with placeholders | 1, the slowest of 50 to 100 |
| Confirm that the trees are unchanged | 1 |
| Store the nodes, with 1 MiB outstanding | 2 to 4 |
| Wait for the head's PUT in flight, and install | 1.5 |

At 3,000 publishes per second a flush took 290 to 480 ms, moved 2 MB, and wrote 3 to 7 MB of nodes. A limit of 4 MiB then gives 2,900 publishes per second, as observed.

## Changes

| Change | Effect by itself |
| --- | --- |
| Requests of up to 16 KiB get 8 MiB instead of 4 | See below. A head is no larger than before at any load that it could take, and refuses its largest requests first |
| The requests of a revision share one sum of its buffers | Each request had summed all entries. That was 22% of all CPU time at 4,000 publishes per second with a time-ordered index, and is no longer among the 16 largest functions of one org's 4,500. At 2,400 per second the difference was below the noise of the machine |

| One org's publishes per second | 4 MiB | 8 MiB |
| --- | --- | --- |
| 2,400 for 8 s | p99 up to 450 ms in a second | Not run |
| 3,000 for 5 to 7 s | Two of three runs reached a p99 of 2.5 s or more | Not run |
| 4,000 for 8 s | Stopped after 170 s of CPU time | None failed, and p99 up to 358 ms from the second second |
| 4,500 for 3 s | Not run | None failed, and p99 up to 395 ms |
| 5,000 and 6,000 for 7 s | Not run | Collapse after 3 s. 2.5% and 4% failed |

## From 4,500 to 6,000

The suspected cause of that collapse was the owner's limit of 2,048 running calls. It was one of several. The table has one org at 6,000 per second, from the third second of six,
with all changes and without one. The p99 of a single run varies by about 40 ms.

| Without | p99, ms | PUT bytes, MB/s | Reason for the change |
| --- | --- | --- | --- |
| Nothing | 166 | 65 | |
| Placeholders for the next flush | 414 | 94 | A flush with a backlog stores them beside its nodes and lists them as garbage, so they are ordinary spares, which erasures and sweeps already handle. The next flush needs no reservation and no confirmation. Flushes take 115 to 320 ms instead of 290 to 480, for 20% more PUTs |
| Outstanding node PUTs of three times the head | 364 | 81 | A flush writes about four times its entries, and 1 MiB per round trip was its limit |
| Timely hedges, and the eviction of replaced nodes, above 1 MiB | 206 | 71 | One lost node PUT had made a flush take 810 ms. The replaced nodes of 2 s exceeded the cache |
| Returning a queued write's handler | 210 | 68 | It matters only in a stall. See the polls of real processes below |
| Filters of IDs and keys | 251 | 63 | They save CPU time, which is free here. On real processes, settling requests fell from 5 to 15% of the owner's time to about 1% |
| Retaining four revisions of any size | 170 | 63 | A head above the budget of 8 MiB was summarized for each reply, which was 14% of all CPU time in a run that reached that size |

| Further change | Reason |
| --- | --- |
| A reply has only the intents on its request's keys | With a unique and a time-ordered index in one head, encoding and decoding those between them took 29% of all CPU time at 3,000 per second |
| Each slice answers an absence search from its own revision | The second key used to need the first one's revision, which the owner of a large head had dropped. The waiting reads then repeated that call one at a time, and the p99 was 1.5 to 2.5 s in two of three runs |

At 9,000 per second the head is full. None failed within 5 s, with a p50 of 271 ms and a p99 of 3 s, so the goal of 15,000 is not met. That run first took over 230 s of CPU time
instead of 75: each arrival started a round that tried all waiting writes. Such rounds are now 10 ms apart.

A time-ordered index at 6,000 per second, in a new database on 12 peers, had a p99 of 297 to 366 ms from the third second, and no failure.

## Real processes

`ledger bench fleet --peers --api table --scale 1 --top-orgs 1 --records 1 --instance-cpus 4 --instance-memory 512` on one machine of 32 cores, in three alternating runs:

| Load | Figure | Before | After |
| --- | --- | --- | --- |
| 6,000 publishes/s on 24 instances | Publishes answered | 0.2 to 8% | 31 to 39% |
| | Polls answered | 30 to 90% | 99.7 to 99.9% |

That load saturates the machine: the median instance used 0.9 cores, and the busiest 1.2. So it shows an overload, and not the ceiling.
Encoding and decoding heads was 5 to 7% of the busiest instance's time, applying requests 5 to 7%, and system calls 12 to 16%.

## Options that were not built

| Option | Estimate |
| --- | --- |
| Name the next flush's placeholders after a later revision | An erasure lists only the epochs up to the present one, and would miss them |
| Start the next flush when the nodes are stored, before they are installed | 13%. An entry still stays for a whole flush and one interval |
| Store the values of many transactions in one object outside the head | It halves the bytes of a publish. It needs a new format, and a way to erase one value of such an object |
| Replies from callbacks, without a goroutine per queued write | It would lift the bound of 4,096 queued writes, which 15,000 per second reach in 270 ms |
| Split the tenant for its owner's CPU | Each piece would take a request of every publish. [No gain](layout-by-bytes.md#what-failed) if its bytes go to one ascending range either. A tenant with random keys is split |

## Other shapes

Single runs in virtual time and in peer mode, after all changes. No call failed. `TestVirtual` ran the first two, without a violation, and 12 peers the others.

| Load | Result |
| --- | --- |
| `hot-counter` | 5,420 commits/s, p99 82 ms |
| `hot-closure --api table` | 497 commits/s, p99 645 ms |
| 300 closures that only rewrite one record: alone, beside 100 adds/s, and with 63 KiB | 4,914, 2,125 and 936 commits/s |
| 2,000 heartbeats/s of 6,000 agents, each moving an index entry | p99 76 to 172 ms per second, in one partition. Pages of the stalest had a p50 of 43 to 121 ms, without a trend |
