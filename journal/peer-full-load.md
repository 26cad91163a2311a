# Peer mode on real machines

The target is a `publish` p99 of 400 ms for 10 minutes at full load. **It is missed: every run at full load collapsed.**
The machines are virtual machines on shared hosts, which withheld up to 58% of a machine's CPU time.

## A tenth of the load

| Symptom | Cause, from timelines and heap profiles | Change |
| --- | --- | --- |
| No recovery after one merge | Every waiting instance took it over | [Only the owner finishes it](layout-by-cost.md) |
| 1.5 GiB in one instance, and no recovery after a restart or a cut | A combiner forwarded each copy of a posted request, and each reply was the whole head | It forwards none. The peak became 220 MiB |

The first guess for the second row was the cleanup of intents, which also got whole heads. Changing that alone did not help.

## The full load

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

## What to try next

1. Run with `--set MergeDelay=0`. The failures of the fifth run began beside splits and merges.
2. Bound the nodes that one flush, merge or split rewrites, and the repeats of their PUTs.
3. Pace the callers that lose an owner. Each of 600 then reads whole heads and upper nodes from one shard.
4. Spread a partition's nodes over several prefixes. That also lets 2 billion records load.
5. Connect to peers lazily. Peer mode with 300 instances on one machine of 8 cores had not started after 45 s, in 18 of 18 runs. The handshakes are the probable cause.
