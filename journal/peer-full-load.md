# Peer mode on real machines

The target is a `publish` p99 of 400 ms for 10 minutes at full load. **It is missed.** The first five runs at full load collapsed. The last did not, and had a p99 of 2.6 s.
The machines are virtual machines on shared hosts, which withheld up to 58% of a machine's CPU time.

## A tenth of the load

| Symptom | Cause, from timelines and heap profiles | Change |
| --- | --- | --- |
| No recovery after one merge | Every waiting instance took it over | [Only the owner finishes it](layout-by-cost.md) |
| 1.5 GiB in one instance, and no recovery after a restart or a cut | A combiner forwarded each copy of a posted request, and each reply was the whole head | It forwards none. The peak became 220 MiB |

The first guess for the second row was the cleanup of intents, which also got whole heads. Changing that alone did not help.

## The runs that collapsed

All runs had 80 storage nodes of 3 cores.

| Clients | Records | Result | Change after it |
| --- | --- | --- | --- |
| 60 | 2 billion | The load did not finish. The stand-in keeps a partition's nodes in one shard, so five disks of 22 GB filled while others stayed empty | Fewer records |
| 60 | 400 million | p50 about 300 ms, with tunnels at up to a whole core. It collapsed after 105 s, while machines were being added | More clients |
| 150 | 80 million | p50 about 200 ms, and a collapse after 260 s. Owners ran 8,000 handlers and spent their CPU on garbage collection. Each excerpt of a splitting head held the new heads | Excerpts omit those; 2,048 handlers; a memory limit of 400 MiB instead of 200 |
| 150 | 80 million | Under half of the publishes after 190 s | None |
| 150 | 80 million | 98.7%, 90% and 66% answered in three phases of 50 s, by the reports of 53 clients. They sent 10,000 PUTs per second instead of 700, and nearly all failed. The final check timed out | An edit has at most 1 MiB in outstanding PUTs |
| 150 | 80 million | p50 200 to 280 ms, and a collapse after 220 s. Its cause is not known | |

In the seconds without a merge or split, the fifth run had a p99 of about 300 ms. Its first phase cost $51,000 a month.

## 2 billion records

Before this run, [callers stopped falling back to the store](losing-an-owner.md), merges and splits stopped stalling writes, a partition's nodes were
spread over 256 directories, and an operation's CPU time fell by a third. A rehearsal at a tenth of the load, with 200 million records, had 192 / 307 ms.
30 machines loaded the 2 billion records in under 10 minutes, into about 15 GB on each of 62 storage nodes.

The run had 277 / 2,606 ms and no collapse in 265 s. [Performance](../docs/performance.md#full-load) has its figures.

| From 200 million to 2 billion records | A tenth | Full load |
| --- | --- | --- |
| PUTs per commit | 0.27 | 0.29 |
| Monthly bill | $45,000 | $43,600 |
| CPU per operation in the instances | 1,140 µs, over all phases | 1,300 µs |
| Pings per second and instance | 16 | 47 |

The slowest calls were not traced. The counters, per second, point to three causes.

| Evidence | Cause | Change, not run at full load |
| --- | --- | --- |
| 3,400 refused peer calls, no split, and 3% of the lookups timed out | A read counted as 0.08 of a write, its price. Heads of the index merged until their owners lacked CPU. Refused calls did not count | A read counts 0.2. An overloaded owner splits its busiest head |
| 960 calls refused by admission, and a `poll` p99 of 2.3 s, near the longest wait for admission | An instance whose timers were 8 ms late limited itself to 24 calls, although the cause was its machine or its heads | In peer mode that starts at 32 ms, after the instance has given up its heads |
| 3.6 members gave up ownership, and the clients were 72% busy | The clients were too few | |

## Wrong guesses

- I sized the clients from the rehearsal, for about 55% use. With ten times the peers, a connection carries a tenth of the messages. Each then probably
  needs its own TCP acknowledgement, and a tunnel's cost is per packet.
- I ended the run to repeat it on 150 clients. Two of those did not start, the others waited for them, and that run did not happen.
- The progress lines showed no failure in the whole run. They were printed 1 s after each second, before any timeout. They now wait for those.

## What to try next

1. Repeat the run for 10 minutes with 4 instances per client, and then with the faults.
2. Send fewer packets. Of 225,000 calls per second, 88,000 read a subtree at its holder. An owner could cache the entries that it has served, by the subtree's ID.
3. Find what took 372 MiB. The stacks of 1,280 waiting handlers and a full head are the candidates.
