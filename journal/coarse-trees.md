# A tree for coarse partitions

## Problem

In peer mode one head takes 100 to 400 publishes per second for hundreds of orgs, or up to 1,000 random slugs. The tree was
shaped for one org: a root of 32 pointers, a flush at 24 KiB, 256 children above 64 KiB buffers. A node PUT moves about
`2 x buffer / fanout` bytes when writes are spread evenly, which is 0.5 KiB here. A prototype of peer mode measured 1.29 node PUTs
and 1.07 markers per commit, $12 per million commits.

## Method

`go test ./internal/lab/treecost -run XXX -bench . -benchtime 1x` runs `PlanFlush`, `ApplyRequest` and the trees without a store.

- **Orgs:** 667 orgs of 12,500 publishes, an even sample of the Zipf ranks. 800,000 commits fill the buffers, and 100,000 are measured,
  each with 13 reads of the fleet's mix. The owner has an LRU cache of 32 MiB, and all other instances together one of 32 MiB per 67 orgs.
- **Slugs:** 5 million keys, with 6 bytes of pooled cache per key. Each insert checks that its key is absent.

A flush takes no time in this model, so it overstates the count of flushes and understates the head. The lowest buffers of the history
tree were still filling at the end of the runs. All figures are per commit, from one run each.

## Shapes tried

All have a root of 2 pointers. Sizes are in KiB. A parent is a node above leaves; upper nodes have 16 children and 512 KiB unless stated.

| Leaf | Parent: buffer, fanout, run | History parent | Flush | Orgs: PUT, read GET | Slugs: PUT, read GET |
| --- | --- | --- | --- | --- | --- |
| 64 | 128, 32, 32 | 256, 32 | 120 | 0.090, 2.23 | 0.010, 0.47 |
| 32 | 128, 64, 32 | 128, 32 | 120 | 0.114, 2.12 | 0.017, 0.49 |
| 64 | 128, 64, 64 | 128, 64 | 120 | 0.096, 0.78 | 0.017, 0.059 |
| 64 | 128, 128, 64 | 128, 64 | 96 | 0.092, 0.55 | 0.030, 0.022 |
| 64 | 128, 128, 24 | 256, 128 | 96 | 0.087, 0.57 | 0.030, 0.022 |
| 64 | 128, 256, 32; upper 12, 384 | 256, 128 | 96 | 0.099, 0.52 | 0.059, 0.022 |
| 32 | 64, 256, 32 | 256, 128 | 96 | 0.107, 0.53 | 0.089, 0.023 |
| **64** | **192, 128, 32** | **256, 128** | **96** | **0.091, 0.57** | **0.023, 0.022** |
| The same, joined from 667 fine trees | | | | 0.090, 0.51 | |

- I expected a low fanout to win, because it needs the fewest PUTs. It loses on reads: it has more inner nodes, each with a buffer, and
  the hot ones no longer fit the caches. 1.7 more GETs cost as much as 0.13 more PUTs.
- Smaller leaves did not reduce the misses. They cost 0.02 more PUTs.
- A run that fills half a leaf leaves its parent at once. The buffers above logs so stay small, and those above random keys can be large.
- Parents keep the Bloom filters of their leaves, one byte per key. An absence check then reads a leaf 2% of the time, and not nearly always.
- Retaining the newest leaf in a root of two pointers added a sixth level. The coarse shape retains nothing.

The chosen shape has 96 KiB in the head on average, and writes 28 KiB of nodes per publish. The tree has five levels. The owner caches
two, so a cold read takes three GETs.

## When a partition is coarse

Size and rate cannot decide it: the busiest org of the fleet has both those of a coarse partition, and in store-only mode 600 instances
read its head. I considered detecting scattered writes from the timestamps in the root or in the buffer. The first says nothing in a root
of two pointers, and the second mistakes keys from clients' clocks for random ones. Large buffers are right because only one instance reads
them, so the owner decides, and the head stores the decision. Other writers keep it. There are two shapes and not a continuum, since each
change of a fanout rewrites inner nodes.

## Markers

Nearly every node replaces another, so markers almost doubled the PUTs.

| Option | Result |
| --- | --- |
| Reuse names within one epoch, so that sweeps find a crashed flush | Not built. An epoch lasts 13 s, and most nodes live longer |
| Reuse any name in the head's garbage list | Chosen |

The new node keeps its own random ID, and adds the slot in which it is stored. A revision number alone would not do: two flushes of one
revision could write equal bodies, and the loser would reclaim the winner's node. The garbage entry stays until the PUT that installs
the new node, so it leads to the node of a crashed flush. An instance reuses only what its own edits replaced, because it knows those ETags, and because
an instance of version 0.1, which overwrites whatever it finds under a name in a garbage list, can never have read such a list.

The whole engine, in virtual time with one org head and one slug head at 400 publishes per second, wrote 1,828 nodes and no marker for 15,699 commits,
and refused none (`TestVirtual` with `-peers -scale=0.0167 -load-factor=4 -read-factor=0.05`, a fixed layout, 40 s after 100 s).

## Compression

One buffer of 80 publishes, on one core, best of 200:

| Codec | Size | Encode | Decode |
| --- | --- | --- | --- |
| Zstandard, fastest | 41% | 182 MB/s | 1,190 MB/s |
| The same without entropy coding | 62% | 182 | 1,890 |
| Huffman only | 64% | 867 | 1,340 |
| S2 | 66% | 1,187 | 7,450 |

Coarse heads and upper nodes are most of the written bytes, and few of the stored ones. They use S2. Leaves and their parents keep Zstandard.

## Large transactions

`TestLargeWritesOfOneOrgDoNotStallItsNeighbors` has 100 one-head commits per second to 99 orgs, 50 ms round trips and 50 MB/s uploads. Their p99 is 100 ms.

| Another org of the head commits | The others |
| --- | --- |
| 15 MiB, applied to the shared head | 23 commits refused |
| 15 MiB, after a split around its common prefix | None refused, p99 211 ms in the next 5 s |
| 12 times 400 KiB at once, which may fill 1 MiB of the head's 4 | None refused, p99 136 ms |

The remaining delay was the split's, and [has been removed since](busy-merges.md#gains), with a new test. A transaction whose keys have no common prefix inside the
partition is not isolated.
