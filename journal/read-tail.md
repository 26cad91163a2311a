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

## What remains

The target of 20 ms for the p99 of those polls is **missed**. One poll in ten also reads a config, and more than 1% of all polls then fetch a leaf.

- Slices are balanced by load, not by bytes. Some caches of 48 MiB were full while others held 23 to 37 MiB, and a leaf of 24 KB takes about 70 KB once decoded.
- With 72 MiB, the misses fell only from about 9,500 to 6,500. Most others were first reads of a leaf at that replica, after a warm-up of 45 s.

Not tried: loading a slice's leaves while its cache has room, and caching leaves without decoding them.
