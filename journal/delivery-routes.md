# One interface for the delivery of requests

A request reaches a head by the sender's own PUT, through an outbox and a combiner, or through a peer. The first two shared one
loop and its flags, which a third could not have joined.

| Option | Result |
| --- | --- |
| More flags in the loop | Not built. Every rule about a request that may yet apply would exist three times |
| One route per database, chosen at open | Not built. A request changes its route while it is open: an owner dies, or a head becomes hot |
| **A queue per head that offers its requests to routes in order** | Chosen. A route finishes a request or declines it, and the next route gets those declined |

The order is: peer, starvation relief, settlement from a stored revision, outbox, direct PUT. The last route declines nothing, so
every failure of another one is a fallback with no code of its own. `Pending.MayApply` is the only state that routes share. It
forbids a rejection without a PUT once a copy of the request exists elsewhere.

Commit `ea88b77` is the reference for the speed of this restructuring: it has the fixes of version 0.1's wrong answers.

Later runs in virtual time, with three seeds each unless noted. They have no CPU cost, so they do not replace runs on real processes.

| Workload | p99 at `ea88b77` / now, ms | $ per million commits |
| --- | --- | --- |
| `fleet`, `publish` | 310-314 / 325-328 | 19.59-19.73 / 14.48-14.58 |
| `hot-counter`, with 8 ms of network delay | 401-569 / 449-490 | 8.40-8.53 / 8.04-8.21 |
| `hot-index`, two seeds | 607-609 / 572-604 | 41.82-42.03 / 38.19-38.50 |
| `hot-closure`, 2 seeds against 10 | 27,853-28,140 / 27,730-29,266 | 47-50 / 48-51, and two runs of 58 and 68 |

## Lines of code

The restructuring was to leave the library smaller. **It did not:** by itself it removed 49 lines of 25,349, and the fixes and features that were built beside it added 16,011.

The counts are all lines of Go files outside tests, `internal/lab`, `cmd` and `examples`, by `git grep -c`, after each of the 179 commits from `4f0188c` to `82847d4`.
Each commit is model-labelled by its main purpose. The largest error of that is in `policy`: the commits for contention also moved constants there from `delivery`, `engine` and `storeio`.

| Package | Before | Restructuring | Wrong results | Contention, overload | Peer mode | Layout by cost | Removal, untyped tables | After |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `txn` | 2,065 | +17 | +423 | +454 | +104 | +3 | +85 | 3,151 |
| `read` | 1,648 | +51 | +756 | +104 | +79 | 0 | +234 | 2,872 |
| `conflict` | 447 | +5 | +13 | +100 | +10 | +122 | +50 | 747 |
| `delivery`, `direct`, `outbox` | 728 | +856 | +42 | -87 | +312 | +3 | +59 | 1,913 |
| `storeio` | 895 | +46 | +230 | -17 | +35 | +17 | +8 | 1,214 |
| `policy` | 0 | +64 | 0 | +606 | +88 | +82 | 0 | 840 |
| `format/head` | 2,722 | +35 | +151 | +23 | +238 | +154 | +535 | 3,858 |
| The rest of `format` | 2,371 | 0 | +65 | +1 | +269 | +133 | +549 | 3,388 |
| `partition` | 3,674 | -565 | +126 | +138 | +407 | +894 | +257 | 4,931 |
| `delivery/peer`, `turn` | 0 | +1 | 0 | 0 | +3,884 | +22 | 0 | 3,907 |
| `engine` | 592 | +38 | +40 | -85 | -3 | +32 | +772 | 1,386 |
| `base` | 759 | +245 | +108 | -9 | +177 | +11 | +5 | 1,296 |
| `objectstore` | 3,238 | -586 | +122 | 0 | 0 | 0 | +13 | 2,787 |
| `table` | 2,816 | -51 | +953 | +25 | 0 | 0 | +1,274 | 5,017 |
| Other public packages | 3,254 | -65 | +378 | +53 | +198 | 0 | +186 | 4,004 |
| **Total** | 25,349 | -49 | +3,407 | +1,306 | +5,798 | +1,473 | +4,027 | 41,311 |

Within the restructuring, `net/http` in the S3 adapter removed 532 lines, partly by moving the stand-in's routing to `internal/lab`. The route interface added 259, the five steps of a commit 81,
and named fields 47. Interfaces, invariants and more files cost lines.

A later attempt to shrink the protocol's packages found little:

| Source | Result |
| --- | --- |
| `deadcode`, and identifiers that are used once | Nothing in these packages, and one constant in `policy` |
| Runs of four equal lines | Only encoders and declarations. Reading found the Abort request, built in four places, and one timeout, declared in three |
| [22 heuristics, one at a time](heuristics.md#a-second-pass) | Five deleted, about 35 lines. A heuristic is a few lines, and the large mechanisms gain 10% or more |

With change feeds, tenant operations and bulk loading, the library has about 48,300 lines. Fewer than 25,349 would take the removal of features.
