# The full load

This entry is about store-only mode in version 0.1. [Peer mode](peer-full-load.md) has its own.

The target is a `publish` p99 of 400 ms at 6,000 commits/s and 80,000 reads/s. It is met in virtual time and
at a tenth of the scale. It was **missed on real machines**: 491 ms over 10 minutes, at commit `52947d3`. The changes in
[After the second run](#after-the-second-run) have not run on those machines.

The sections before "The second run" describe commit `55ac414` and earlier ones.

## Roofline

A request takes 20-80 ms. The floor is the sequential round trips alone, with no faults. Measured figures are from one
machine at scale 0.1.

| Operation | Round trips | Floor p50 / p99 | Measured p50 / p99 | Least requests | Measured requests |
| --- | --- | --- | --- | --- | --- |
| `publish`, uncontended | 3 | 150 / 216 ms | | 3 PUTs, 2 GETs ($15.80) | |
| `publish`, combined | 6 partial ones | About 250 ms at the median | | 3 PUTs and a share of one | |
| `publish`, all | | | 186 / 348 ms | | 3.46 PUTs, 0.13 LISTs, 6.1 GETs ($20.38) |
| `poll` | 1, or 2-3 with a config | 50 / about 140 ms | 55 / 149 ms | 1.1 GETs | 1.1 GETs |
| `lookup` | 3-4 | 150 / 216 ms | p99 258 ms | 5 GETs | 5-6 GETs |
| `list` | 2-3 | 100 / 152 ms | p99 203 ms | 2 GETs | 2.8 GETs |

The uncontended median is 170 ms and not 150, because two of its three rounds wait for the slower of two requests. The p99
belongs to the fifth of the publishes that are combined.

| Resource at full load | Least | Measured on 166 machines |
| --- | --- | --- |
| Store requests | About 140,000/s | 214,000/s |
| Bytes out of the store | About 0.3 GB/s of returned values | 1.9 GB/s, 10 KB per GET |
| CPU per request | 52 µs for the adapter in a loop | 650 µs in the instances and 480 µs in the store, without the tunnels |
| CPU per read over a bare GET | 1 | 1.12 (one machine) |

## Following the bottleneck

Every machine is a virtual machine, and its traffic passes through one single-threaded tunnel process.

| Setup | Result | Cause and change |
| --- | --- | --- |
| 20 client and 16 storage machines | Collapse at half the load | A storage node ran out of file descriptors. It now limits its connections |
| 52 and 48 machines of 8 cores | 19% of publishes failed | Tunnels at 98%. Each body crossed the network three times, because any node forwarded any request |
| Spread a hot object's reads over its replicas | 36% failed | My guess, one hot shard, was wrong: all tunnels were at 70-98% |
| Clients send to a replica directly | 0.5-0.9% failed | 3.3 GB/s still kept tunnels at 70%, and single machines lost 20-50% of their CPU to their host |
| 66 client machines of 6 cores, 100 storage machines of 4, Zstandard | No failure; 206 / 476 ms, $20.94 | The best run |
| 130 requests/s per group, combining from 8/s | No better | Smaller groups did not help, so combiner CPU is not the only cause |

A trace of the publishes in that last setup (mean, ms):

| Path | Share | Plan | Prewrite | Flip | Over 390 ms |
| --- | --- | --- | --- | --- | --- |
| Direct, no lost race | 72% | 67 | 66 | 57 | 1% |
| Direct, one lost race | 4% | 66 | 66 | 148 | 5% |
| Combined, early Commit | 15% | 45 | 102 | 151 | 21% |
| Combined, head not cached | 5% | 62 | 66 | 211 | 39% |

The phase columns are the means of the publishes under 390 ms. Each step takes about 7 ms more than the store's profile: the
network's round trip is 4 ms, and the machines' hosts report 88-90% CPU. Three steps explain the median (206 against 187 ms),
and six or seven explain half of the p99's gap. I did not isolate the rest.

## The first 10-minute run

For 235 s no operation failed, with a per-second p99 of about 450-700 ms. From then on about 4% of the publishes timed out, and
three of the four later full-load runs did the same. I suspected that a hot head had grown to its 1 MiB cap, but a cap of 256 KiB
changed nothing. I later suspected the two busiest orgs, whose shares add up to 4.2%, but every logged error named one other shard.
One storage machine there had lost 33% of its CPU to its host. A Raft leader that is slow but alive kept its shards, which then
reproduced on loopback (`store-stand-in.md`).

An empty database made no progress at all in that series (`empty-start.md`).

## The second run

| Change | Entry | Effect |
| --- | --- | --- |
| Hints of combined heads, and polls and PUTs for late commits | `combined-commit-latency.md` | Virtual p99 at scale 1 from 385 to 347 ms |
| A slow storage node hands over its shards; hot objects spread | `store-stand-in.md` | With the others: answered in 10 minutes from 97.5% to 99.999% |
| Fewer thread wake-ups | `instance-cpu.md` | 1,729 to 1,253 µs per operation in the instances; 680 cores instead of about 790 |
| A limit on concurrent calls, and `GOMEMLIMIT` | `overload.md` | Instance memory from 266 to 212 MiB |
| Fast splits, paced GETs and the hint clock | `empty-start.md` | An empty database answers 87% of the publishes instead of none |

Sizing, at a tenth of the scale: 6 clients of 4 cores and 10 storage nodes of 2 ran at 70-80% CPU and gave 219-225 / 475 ms. With 5 of 6 cores
and 7 of 4 it was 204 / 390 ms. So the latency on these machines follows their idle time, far below saturation.

[version-0.1-runs.md](version-0.1-runs.md#full-scale-on-140-machines) has the results. The p99 of 491 ms divides as follows.

| p99, ms | Setting |
| --- | --- |
| 347 | The protocol, in virtual time |
| 421 | The client machine that lost no CPU to its host. Its combiners and storage nodes were on other machines, which did |
| 437 | The 52 clients that lost less than about 10% |
| 491 | All 60. The two worst, which lost 16% and 22%, had 1,489 and 1,832 ms |

The bottleneck is CPU scheduling on the virtual machines. A combined commit crosses five requests and three processes, and waits at
each. I did not separate the storage nodes' share from the combiners'. No combiner resigned for lack of CPU, although roles changed 50 times.

The median misses by 17 ms, of which three round trips over this network explain at least 12. Sending the first GETs and the node's GET twice
should gain about 15 ms for $1.20, which the bill has no room for.

The bill misses by $0.33. A commit takes 8.3 GETs against 6.7 in virtual time, probably because more commits are late and so spend more.
Flushes grew from 353 to 599 per second over the run.
Leaving a slug's intent for a later writer would save up to $3, by reasoning; I rejected it because every read of such a key would
pay two or three more round trips.

`lookup`, `list` and `history` miss by 4-10%. They take three or four sequential GETs, and met their targets at a tenth of the scale
on the same kind of machines. With 50,000 records per org they need a further tree level and miss there too.

## Not recovered after the overload

After 12 s at twice the load, the failures fell for about 10 s and then settled, around the loss of a storage node, at 3.75% of the polls and 7% of
the publishes. Every client saw the same share, which is 3 of 80 shards. The final check read everything at once, so the shards were
available when idle. The clients sent 14,000 hedges and retries per second, their whole budget of one per 16 replies, for about 3,900 failing
operations per second. The first 10-minute run had the same rate. My reading is that a budget which is small for the cluster is four times
the load of the few nodes that receive all of it. **That is not confirmed**: I did not keep the nodes' logs or CPU figures.

| Attempt to reproduce it, at a tenth of the scale | Result |
| --- | --- |
| 8 storage nodes, one destroyed and replaced | No failure |
| 7 storage nodes, three times the load | Recovered in 8 s |
| 32 storage nodes of one core, 2.5 times the load | All nodes collapsed, for 37 s or more after the overload. With a limit on calls it is 11 s (`overload.md`) |

That fix acts on an instance's median latency, so it should shorten the overload that started this, and cannot see three slow shards.
A second, smaller budget for repeated hedges would take the amplification from 4.2 to about 2.9 on paper, and would slow recovery from
ordinary errors on S3. I did not build it.

## Two billion records

A first load reached about 7.4 GB on a storage node, of an estimated 8, and stopped when four nodes ran out of 16 GB of memory. With
the queues bounded, 200 million records loaded on 7 nodes, at 13 GB each and under 3 GB of memory. The full load needs 5 minutes or more of the whole
cluster, because the largest org writes 7 GB into one shard. It has not been run.

Virtual time at the same density, 50,000 records per org, found one cost that grew: a slug partition needed a second tree
level, which put a round trip on every publish.

| Scale 0.02, 40 million records | `publish` p50 / p99 | GETs per commit | `list` p99 | `history` p99 |
| --- | --- | --- | --- | --- |
| 16 pointers in a root | 215 / 361 ms | 6.70 | 224 ms | 242 ms |
| **32** | 180 / 333 ms | 5.49 | 218 ms | 255 ms |

At 8 million records and scale 0.1 the change made no difference (353 ms and $20.9 either way). Over 15 virtual minutes at that density
and scale 0.01, the PUTs per commit levelled off at 7% above those of the first 100 s.

## After the second run

To compare changes without 140 machines, I needed a model of them. Virtual time with `-network-delay=6ms` reproduces their medians, and the misses
that came from the tree's depth. It does not reproduce the part of the `publish` tail that came from CPU scheduling.

| The old code; p99 in ms unless stated | Machines | Model |
| --- | --- | --- |
| Scale 1: `publish` p50 | 207 | 202 to 203 |
| Scale 1: `publish` | 421 on the best client, 491 on all | 385 to 390 |
| 50,000 records per org: `poll`, `list`, `history` | 208, 273, 281 | 202 to 203, 253 to 254, 272 to 279 |

| Gap | Change | Entry |
| --- | --- | --- |
| Three shards never recovered | Reproduced on loopback: it needs many clients and a queue in the link. A storage node now refuses early. My reading above was half wrong, since limiting the clients' retries cures nothing by itself | `store-stand-in.md`, `hedging.md` |
| An overload ended in unknown outcomes | A steadier limit on calls, which also follows refusals | `overload.md` |
| A further tree level at 2 billion records | The newest leaves stay in the root | `log-tails.md` |
| The bill | No node GET for a new slug, and no rewrite of the members with each flush | `key-filters.md`, `log-tails.md` |
| The `publish` tail | The same filters, and quicker recovery from a lost race | `key-filters.md`, `lost-races.md` |
| A first head that stayed full | It splits at any rate while the store refuses requests | `empty-start.md` |

[version-0.1-runs.md](version-0.1-runs.md#virtual-time) has the model's figures. Its p99 is now set by the combined commits, and by the 1.5% of the
publishes that lose a request or its reply and so wait about 140 ms more. The machines were 31 to 106 ms above the model, so **I do not expect
these changes alone to meet 400 ms on hosts that withhold CPU**. The median stays above 190 ms with such a network: three round trips of 56 ms, of which the
first waits for the slower of two GETs, are 178 ms for the uncontended commits alone.

## What should come next

1. Repeat the 10 minutes, the faults, the overload and the empty start on machines with dedicated cores, or on S3, and with 2 billion records.
2. If the median still misses there, send the first two GETs of each commit twice (`UrgentRate=0`). That gained 14 ms for $1.42, and the bill now has more room.
3. Hand a combiner's role over without a stall, so that it can leave a slow machine at a lower threshold.
4. Send fewer bytes per poll: a head is about 10 KB, and a poll needs 32 bytes of it.
5. Return the heads of idle combiner groups sooner. After an empty start their LISTs add about $0.90 for minutes.
