# The tail of reads in peer mode

A strong read costs one store request, and a read with `WithMaxStaleness` should cost none. The slowest 1% of both paid for one more.

## Causes

| Cause | Change |
| --- | --- |
| A replica learned of a flush's nodes in the reply to its next call, too late to load them before their installation | The owner sends their IDs as soon as they are stored. The validator no longer passes them on |
| A flush replaces the leaves that a replica has cached | The replica also loads the successors of those, unless it is short of CPU |
| The read that found a revision too old waited for the next one | A read starts that reload at half the maximum age |
| A leaf is read for the first time, or has been evicted | None. See below |

## Variants

`fleet` in virtual time at scale 0.05, with polls `WithMaxStaleness(1s)` and caches of 96 MiB. One run each, p99 / p99.9 in ms.

| Variant | `list` | `lookup` | `poll` | `publish` |
| --- | --- | --- | --- | --- |
| Before | 105 / 146 | 109 / 162 | 65 / 119 | 263 / 322 |
| **Chosen** | 99 / 111 | 103 / 114 | 62 / 117 | 252 / 287 |
| The owner waits for the replicas before it installs the nodes | 98 / 108 | 101 / 110 | 61 / 119 | 270 / 324 |
| It waits, and the replicas load no leaf | 98 / 109 | 103 / 132 | 66 / 120 | 257 / 292 |
| It waits, and they load every new leaf | 98 / 106 | 105 / 145 | 64 / 118 | 261 / 320 |

The wait gains nothing that these runs can resolve, and delays flushes.

These runs had a defect: with a maximum age of 1 s, a replica's revision expired before its reload began.

## Real processes

`--peers --api table --scale 0.1`, both workloads side by side on 32 cores, in three alternating runs. The final reports were not kept. Each figure is
the median and the range of the p99 in ms of twelve windows of 5 s, at full load **during the warm-up**.

| Operation | 09aa3ce4 | With this change |
| --- | --- | --- |
| `fleet`, strong poll | 133 (105-166) | 113 (104-127) |
| `publish-checked --max-staleness 1s`, poll | 79 (70-92) | 73 (68-92) |
| The same, publish | 236 (209-298) | 230 (209-515) |

The ranges overlap. Two windows of the publish, at 343 and 515 ms, are unexplained. The CPU time is unchanged.

## Two causes that the counters had hidden

I had attributed the remaining 73 ms to first reads of leaves and to small caches. Counting each GET by its caller and by the node's height showed two larger causes.

**The owner and the validator read their own leaves.** They have a recent revision of the head, so their reads with `WithMaxStaleness`, `AsOf` or a cursor never went to a replica, which has the leaves.
With one busy head and 60 instances, that is 3% of all such reads. They now call the replica.

**Every replica fetched the whole root after each flush.** With fewer, busier heads, 40 replicas share a root of 550 KB that changes five times per second. That had doubled the downloads since version 0.4:
1,155 against 547 MB in 15 s at scale 0.05. It also displaced leaves. The owner now sends each replica its part of an upper node, unless that is over half of the node.

| Option for the root | Result |
| --- | --- |
| **Send the part, and cache it by node and bounds** | Chosen. Bytes between peers rise by 27%. A replica whose bounds change fetches the node once |
| Put the part in the node cache | Wrong for any other slice, and for the member's own flushes |
| Send only the entries that the flush has added | Not built. It would save those bytes, and needs the replica's previous part |

`fleet --peers --api table --scale 0.1 --warm-up 45s --duration 15s` in virtual time, one run each:

| Change | Reads | `poll` p99, ms | Other effects |
| --- | --- | --- | --- |
| Own reads go to the replica | `--max-staleness 1s` | 71 to 23 | `list_next_page` p99 79 to 39 ms |
| Parts of upper nodes | `--read-leases` | 18 to 5 | Downloads 2,245 to 1,144 MB; GETs of nodes 7,738 to 3,575; repeated GETs of evicted leaves in the tables 252 to 47 in 10 s |

With both, three runs on real processes and 32 idle cores had a `poll` p99 of 4.9, 4.5 and 4.2 ms with `--max-staleness 1s`, and a `list_next_page` p99 of 34, 42 and 53 ms.
Neither change affects failover: a replica without a part loads the node, and a read without a replica uses the store.

## What remains

- Nine tenths of the remaining downloads were whole heads, eight per revision. The GETs beside an owner's PUT return those.
- About 0.8% of the polls read a leaf for the first time at their replica, so the p99 of 5 ms has little margin. The p99.9 is 70 ms.
- Slices are balanced by load, not by bytes, and a leaf of 24 KB takes about 70 KB once decoded.

Not tried: loading a slice's leaves while its cache has room, and caching leaves without decoding them.
