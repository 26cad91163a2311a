# The size of owned partitions

An owner sends at most one PUT and five GETs of a head per round trip. At 50 ms, a head therefore costs at most $363 a month,
whatever its load. Fewer heads are cheaper, until an owner runs out of CPU.

The *demand* of a head is what its operations would cost if none shared a request, in PUTs per second. Neighbors merge while their
sum is below a target, and a head splits at 2.5 times the target. Two halves of a split then sum to more than the target, so the
layout does not oscillate. An empty database at a fifth of the load reached a `publish` p99 of 251 ms after its first 3 s, which had 609 ms.

## Operating points

One run each of `fleet --peers`, with 2,000 records per org. The bill is scaled to the full load.

| Layout | Virtual time: `publish` p50 / p99, ms | Per month | Real machines: p50 / p99 | Per month |
| --- | --- | --- | --- | --- |
| That of store-only mode, no merges | 121 / 224 | $268,000 | Not run | |
| Few partitions, with the [fine tree shape](coarse-trees.md) | 167 / 276 | $187,000 | Not run | |
| **Target demand 250** | 163 / 259 | $66,000 | 181 / 298 | $69,000 |
| Target demand 500 | 154 / 244 | $49,000 | About 230 / 350, then a collapse | |

At 500, the busiest owner used a whole core, and its queueing added 50 ms. Virtual time had suggested that 500 was better in
every figure. No option selects another point: 35 ms for four times the bill is not worth one.

What remains of the bill at 250, in virtual time: 0.44 PUTs per commit ($34,000), GETs, mostly of nodes that no cache has
($23,000), and bytes between peers ($8,000).

## Merging heads that take writes

A head with intents refuses to freeze.

| Option | Result |
| --- | --- |
| Freeze with intents, and move them to the absorber | Not built. Status lookups and fences would have to follow a merge in progress |
| **Hold back new Prewrites until the intents are resolved, then freeze** | Chosen. The merge protocol is unchanged. Writes to the head wait for 0.5 to 1.3 s, and once for 3.5 s on real machines |

- At first, every waiting instance took over a merge after 600 ms. On real machines one slow merge became dozens of copies, with
  5,800 PUTs per second instead of 120, and the fleet did not recover. Waiting instances now ask the frozen head's owner to finish it.
- With one attempt per 8 s or 16 s, the last merges of a fine layout gave a `publish` p99 of 1,124 or 1,292 ms over 20 s. A longer
  interval does not shorten the wait, but it lowers the share of writes that have one. Busy heads now merge about once in 64 s.
  The layout then converges in 6 minutes, and the highest p99 of a minute is 473 ms.
