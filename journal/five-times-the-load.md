# Five times the load

The target is 1,200 instances with 30,000 commits and 400,000 reads per second, for 3 minutes: 99.9% answered in every group of org ranks, and a `publish` p99 of 320 ms.

## Questions for real machines

One machine of 32 cores holds about a fifth of the full load, and its instances share one clock and a loopback network. It cannot answer these:

1. Do the busier owners, the copies of PUTs and read leases keep their gains on slow shared cores, with a real network and separate clocks?
   The smallest cluster for that runs a tenth of five times the load: 120 instances, 3,000 commits and 40,000 reads per second.
   It also gives the CPU time of clients and storage nodes, which sizes the next run.
2. What fails first with 1,200 members and the whole rate? [The earlier runs](peer-full-load.md#wrong-guesses-of-these-runs) showed that a tenth is no evidence for that:
   an instance meets ten times the heads and the peers.

All runs use `--peers --api table --load-factor 2.5 --instance-memory 420`, the smallest dataset (722 records per org) and virtual machines on shared hosts,
whose network runs through tunnels on their own cores. Each row is one run. Times are in ms.

## A tenth, at `37b9aba6`

| Clients; storage nodes | Stolen CPU time: median, worst | Leases | `publish` p50 / p99 / p99.9 | Answered | `poll` p50 / p99 | CPU per operation, µs |
| --- | --- | --- | --- | --- | --- | --- |
| 20 of 8 cores; 6 of 4 | About 30%, 66% | No | 196 / failed | 97.9% | 153 / 550 | 901 |
| The same | Not computed | Yes | 225 / 610 / 919 | 100% | 14 / 431 | 868 |
| 40 of 4 cores; 8 of 4 | 1%, 23% | No | 157 / 257 / 317 | 100% | 79 / 134 | 898 |
| The same | 2%, 18% | Yes | 165 / 291 / 431 | 100% | 4 / 75 | 890 |

No run had a violation. The answer to the first question is yes, where the hosts give the machines their cores. Two clusters do not show whether the size of the machines or chance caused the stolen time.

- The store sent 537 MB/s, 103 KB per GET. Polls for a PUT's result downloaded the whole head, and each replica downloaded a tree's root after each flush.
- Leases saved no CPU time. The calls that read other members' clocks were 13% of the operations, and would have grown with the square of the members.

## The whole load, at `108bf59b`

400 clients and 72 storage nodes of 4 cores, without leases, after 70 s of warm-up. The median client was 57% busy and lost 3% of its CPU time. Eleven lost 28 to 70%.

| Phase | `publish` p50 / p99 | Answered: all; busiest org | `poll` p50 / p99 | CPU per operation, µs | MiB | $ per million commits; reads |
| --- | --- | --- | --- | --- | --- | --- |
| 50 s of five times the load | 193 / 855 | 99.62%; 96.6% | 93 / 489 | 958 | 413 | 2.39; 0.05 |
| 25 s of half of that | 163 / 374 | 99.98% | 82 / 220 | 1,253 | 413 | 3.56; 0.06 |

**The final check did not finish**, so this run does not show that the answers were right. I gave it 40 s, and 400 machines exchange 160,000 objects.

| Evidence | Probable cause |
| --- | --- |
| Two heads account for most of the commit time of the slowest publishes, on about seven members in turn. Some of those were on machines with stolen time | Placement does not keep heads off slow machines |
| Five machines account for two fifths of the slowest publishes' time, and admission refused 1,836 calls per second | An instance with stolen time fails its own calls |
| 35 merges in 50 s of steady load | The layout had not settled after the ramp |
| The store sent 4.2 GB/s | The downloads above, which were not fixed yet |

## The whole load for 3 minutes, at `9bf2bd98`

Between the runs, [downloads](put-copies.md) were reduced, [the ceiling of a partition](partition-ceiling.md) rose, new pieces began to wait minutes before they merge,
and [placement avoids slow machines](partial-failures.md). They went in together, so this run does not separate their gains.

400 clients and 56 storage nodes, without leases, after 100 s of warm-up. The median client was 50% busy and lost 3% of its CPU time. In each minute, 13 to 18 lost 30 to 65%.
The final check compared 7.65 million transactions with the database, and found no violation.

| Minute | `publish` p50 / p99 | Answered | `poll` p99 | Merges per second | Overloaded peer calls per second |
| --- | --- | --- | --- | --- | --- |
| First | 177 / 332 | 100.00% | 173 | 0 | 13 |
| Second | 179 / 415 | 99.82% | 188 | Under 0.05 | 245 |
| Third | 191 / 1,861 | 99.66% | 334 | 0.8 | 3,804 |
| All | 182 / **595** | **99.83%**; 99.79% in the worst group of ranks | 231 | | |

An operation took 855 µs of CPU time, the largest instance had 456 MiB, and the store sent 2.4 GB/s. The bill was $2.38 per million commits and $0.053 per million reads.
4% of the failed publishes had an unknown outcome.

**The target is missed.** The slowest calls were not traced, so these causes come from the counters.

| Evidence | Probable cause | What to try next |
| --- | --- | --- |
| The worst seconds begin with the merges, about 220 s after the start. PUTs of heads fell from 4,400 to 3,800 per second, and their mean size rose from 99 to 140 KB | The ramp leaves more heads than the rule aims at. The delay only postponed their merges, which then all ran at peak load | Limit the merges that run at once in a fleet, and merge no head whose owner has a queue |
| One head on one member was the largest part of the tail in the first two minutes, and the same head in the last | A slow owner is not replaced, although 6 to 10 units per second move | Find out whether its member or its storage node was slow |
| 170 to 320 store errors per second, against 110 with 72 storage nodes | Too few storage nodes, or their limit per object | Record the storage nodes' load with the run |

The first row was later [reproduced, and has another cause](reads-during-layout-changes.md). The second led to [three fixes of placement](slow-owners.md).

**Wrong guess.** I took the merges of the first run for an oscillation that a delay would end. A run of one minute would have confirmed that, and been wrong.
