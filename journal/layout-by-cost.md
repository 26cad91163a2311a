# The size of owned partitions

The rules here have been replaced by [one layout rule](layout-rule.md).

An owner sends at most one PUT and five GETs of a head per round trip. At 50 ms, a head therefore costs at most $363 a month,
whatever its load. Fewer heads are cheaper, until an owner runs out of CPU.

The *demand* of a head is its writes per second, plus a share of its reads. Neighbors merge while their
sum is below a target, and a head splits at 1.8 times the target. Two pieces of a split then sum to more than the target, so the
layout does not oscillate. The ratio was 2.5 at first. That left heads at up to 625, and an owner needs a whole core at 500.

## Operating points

The first comparison had one run each of `fleet --peers`, with 2,000 records per org. The bill is scaled to the full load.

| Layout | Virtual time: `publish` p50 / p99, ms | Per month | Real machines: p50 / p99 | Per month |
| --- | --- | --- | --- | --- |
| That of store-only mode, no merges | 121 / 224 | $268,000 | Not run | |
| Few partitions, with the [fine tree shape](coarse-trees.md) | 167 / 276 | $187,000 | Not run | |
| **Target demand 250** | 163 / 259 | $66,000 | 181 / 298 | $69,000 |
| Target demand 500 | 154 / 244 | $49,000 | About 230 / 350, then a collapse | |

At 500, the busiest owner used a whole core, and its queueing added 50 ms. Virtual time had suggested that 500 was better in
every figure. No option selects another point: 35 ms for four times the bill is not worth one.

[A later comparison](#operating-points-of-version-02) of six points shows why no point in between is worth having. A head whose PUTs follow each other
adds half a round trip to each request. Nearly all do from a target of 60, so the latency is flat from there while the bill falls to under a third.

What remains of the bill at 250, in virtual time: 0.44 PUTs per commit ($34,000), GETs, mostly of nodes that no cache has
($23,000), and bytes between peers ($8,000).

## Merging heads that take writes

This is the first design. [Its successor](busy-merges.md) freezes heads with intents.

| Option | Result |
| --- | --- |
| Freeze with intents, and move them to the absorber | Not built. Status lookups and fences would have to follow a merge in progress |
| **Hold back new Prewrites until the intents are resolved, then freeze** | Chosen. The merge protocol is unchanged. Writes to the head wait for 0.5 to 1.3 s, and once for 3.5 s on real machines |

- At first, every waiting instance took over a merge after 600 ms. On real machines one slow merge became dozens of copies, with
  5,800 PUTs per second instead of 120, and the fleet did not recover. Waiting instances now ask the frozen head's owner to finish it.
- With one attempt per 8 s or 16 s, the last merges of a fine layout gave a `publish` p99 of 1,124 or 1,292 ms over 20 s. A longer
  interval does not shorten the wait, but it lowers the share of writes that have one. Busy heads now merge about once in 64 s.
  The layout then converges in 6 minutes, and the highest p99 of a minute is 473 ms.

## Keeping the layout still

| Trigger of a needless change | Rule now |
| --- | --- |
| A former or substitute owner sees a part of the demand | Only the current owner acts |
| A fault lowers the demand, or a new owner has seen little | Merges compare a peak that halves in 3 minutes. The head stores it |
| A new owner takes a backlog of seconds within 250 ms | A split needs its demand over the whole window. A new database must split at once, so the window is at most one round trip per revision |
| The load ramps up after an import | A head whose peak has risen since the last attempt does not merge |
| The benchmark's loader left small index partitions | It joins those that owners would merge, by estimated demands. Those went stale once, when lookups got cheaper |

An owner also did not count its own writes, which is a third of them among three instances. The rules were measured only together.

One run in virtual time at a twentieth of the load:

| Phase | Splits | Merges | Per month at full load |
| --- | --- | --- | --- |
| 20 s without a fault | 0 | 0 | $54,000 |
| A restart of all instances, 12 s at twice the load, and the 30 s after that | 0 | 0 | |
| All peer traffic is cut for 20 s | 216 | 0 | $903,000 |
| The next three minutes | 41, 0, 0 | 916, 84, 3 | $449,000, $142,000, $56,000 |

I considered delaying the splits of a cut from 10 s to a minute. They pay, though: within 10 s the store sent 133 MB/s instead of 430, and the `publish` p50 fell from 370 to 242 ms.

## Convergence

| Start | Result |
| --- | --- |
| 4,000 fine partitions, at 4% of the load | 3,999 merges in 3 minutes, which aborted 9 attempts, and none in the next 5. The slowest publish took 527 ms |
| 2,000 partitions that version 0.1 loaded and wrote, with real processes | 1,992 merges, $60,000 a month from the fourth minute, no violation. The machine was overloaded several times over, so its p99 of 666 to 1,013 ms says little. In the last minute even the load generator stalled for 6 s, and most calls failed |
| Empty, at a tenth of the load, on instances that have run for 2 s | The slowest publish took 389 ms |
| The same on instances that have just started | p99 876 and 1,306 ms in the first second of two runs |

I had blamed the slow first seconds on the splits. They come before the first one: instances that have not joined yet race for the one head.

## The weight of a read

All figures above have a read at 0.08 of a write, the ratio of their prices. That was the wrong measure: a busy head costs the same at any load, so the
target bounds the owner's CPU time, of which a read takes about a quarter of a write's. At full load, read-only index heads had over 3,000 reads per second.
Their owners refused calls, 3.5% of the lookups failed, and nothing split, because a refused call is no demand.

| Change | Effect in virtual time |
| --- | --- |
| A read counts as 0.2 | About 110 org heads instead of 70. $65,000 a month instead of $52,000, and $76,000 instead of $62,000 at 50,000 records per org |
| An owner that is overloaded for 2 s splits its busiest head, down to half the target | Only a scripted test. A slow store can also fill an owner's handlers, and so split a head once or twice for nothing |

The run at a target of 30 then cut through the transactions of the busiest org, and 4% of its publishes timed out. In a sample of 21 spans, a few listings had made
its operations seem to start at many keys. Such a cut now also needs that no start key has a quarter of them. Why publishes over three owned heads were that slow is not diagnosed.

What remains of the $76,000: $46,000 for commits, mostly the PUTs of heads, whose count the owners' CPU time sets; and $30,000 for reads. A cheaper read path in the owner
would allow a higher target, and is the way to $72,000.

## Tenants that share a partition

`TestOneOrgRaisesP99OfItsNeighborsByHalfAtMost` has 100 commits per second to 99 orgs of one head, in virtual time with 50 ms round trips and uploads of 50 MB/s.

| Another org of that head | p99 of the 99, in the next 5 s |
| --- | --- |
| Is idle | 100 ms |
| Adds to one key 1,000 times per second | 101 ms |
| Commits 16 MB. The head first splits around the transaction's common prefix, if it has one | 105 ms |
| Commits 12 times 400 KB at once | 142 to 146 ms |
| Has an index built on its 3,000 records, in a table that the others do not write | 101 ms |
| Has a writer that dies with 800 KB of intents | 130 ms |

## Operating points of version 0.2

![Publish latency against the monthly bill](images/operating-points.svg)

`scripts/plot-operating-points.sh` of `ab1da0b` measured and drew these, with one run each at `-scale=0.05` in virtual time.

| Target demand | `publish` p50 / p99, ms | Per month at full load |
| --- | --- | --- |
| No merges | 110 / 196 | $256,000 |
| 30 | 138 / 241 | $214,000 |
| 60 | 149 / 253 | $159,000 |
| 125 | 156 / 256 | $108,000 |
| 250, the library's | 160 / 259 | $75,000 |
| 500 | 164 / 260 | $45,000 |

Virtual time has no CPU cost. On real machines, a target of 500 overloaded the owners. No option selects another point: those that gain over 10 ms cost more than DynamoDB on demand.
