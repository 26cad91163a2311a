# Merging and splitting busy heads

## Problem

A merge held back the writes to its upper head for 0.5 to 1.3 s, and once for 3.5 s on real machines. The failures of a run at full load began beside
splits and merges. Reading the code gave six causes, of which only the first was known.

| Cause | Cost |
| --- | --- |
| A head with intents refused to freeze, so the owner held back new Prewrites first | 2 to 8 round trips |
| The trees were joined, flushed and stored after the Freeze | Several round trips of GETs, then the PUTs at 1 MiB per round trip |
| The join moved the buffers at the seam down, which rewrites nearly all their children | 8.9 MiB for the live tree of 667 orgs, 22.4 MiB for 5 million slugs |
| The Absorb raised the watermark to its own revision | Every running attempt in *both* heads started over |
| After a split, each caller that missed the new head read the whole parent and sent the creating PUT | Up to one GET and PUT of a whole head per waiting call, and 4 round trips |
| Any member that had served a head measured its demand, and could merge it | A former owner saw the demand fall to nothing, and merged a busy head |

The last two fit the 10,000 failing PUTs per second of that run. That is an inference: no trace of it remains.

## Options

| Option | Verdict |
| --- | --- |
| Merge busy heads rarely, so that under 1% of the writes wait | The earlier design. It hides the stall from the p99 only |
| Keep the drain, and only store the nodes earlier | Not built. It leaves the drain and the retries, about 6 round trips |
| Freeze only with intents that are their attempt's only one | Not built. A transaction with two index entries would still need the drain |
| Keep two intents of one attempt in the merged head | Not built. Every user of `FindIntent` would have to know |
| Name prepared nodes after neither head | Not built. Sweeps rely on the horizon of the head that can install a node |
| **Store the nodes first, and let the Absorb take over everything** | Chosen |

## Why it is safe

These replace items 5 and 6 of [the first argument](emptied-partitions.md#why-it-is-safe).

1. **Prepared trees.** The Absorb applies only at the lower head's tree version, and the merger checks that of the frozen head. Otherwise it joins again.
   Buffered entries that were written since move with the frozen head, and the flushed ones are dropped by key, as after any flush.
2. **A refusal stays final.** Only a request that spans a head's end is refused for good. Its base revision is from before the split, so a seam refuses it again.
   The seam lasts until the reclaim horizon passes it, which covers holds.
3. **Results and statuses** move, and are pruned at the higher watermark. So a request that finds no result has not applied. A Purge is the exception:
   its result would stand for keys that it never reached, so it counts as below the watermark and is sent again.
4. **United intents.** The keys between two of them may belong to a third Prewrite, which a later split lets apply. The intent records where it was united,
   and a reader observes each side by itself.
5. **Erasure.** Prepared nodes hold the upper head's values under the lower one's name, and the merger may die before the Freeze. It therefore marks the upper head
   first, and an erasure sweeps the lower neighbours of marked heads.
6. **A raised revision** is like that of a merge: nothing needs revisions to be consecutive.

## What went wrong

- 4 of the first 1,500 seeds never went idle. The cleanup of an intent in a frozen head read that head again, which started the cleanup of the next one.
- 3 of about 4,000 removal seeds never ended. A hold had moved to the absorber, and the erasure aborted only the holds of the head that it swept. A split could already cause that.
- Another did not end either, and I blamed a frozen head. My test for that passed without the fix, and the seed still hung with it. The real cause was older: a large value in
  the intent of *another* key, in an ancestor, deferred the sweep for ever.
- Three mutations survived. One step was redundant. Two tests no longer reached their step, because results now survive a merge and joins displace less.
- The simulation reached coarse trees in only one or two of 60 seeds. Two thirds of the seeds now lower that threshold.

With a step removed, the simulation first fails at these seeds: `merge-drops-intents` 1, `takeover-ends-with-caller` 25, `prepared-merge-ignores-flush` 29,
`join-keeps-underfull-nodes` 144, `merge-drops-results` 248, `observed-covers-whole-read` 556.

## Gains

Sizes are from `internal/lab/treecost`, in MiB before compression, for the partitions of [coarse-trees.md](coarse-trees.md). One run each.

| Change | Before | After |
| --- | --- | --- |
| The join keeps buffers at their height: live tree of orgs, of slugs | 8.9, 22.4 | 1.3, 0.9 |
| A flush stops moving entries down after 6 MiB: a backlog of 1 MiB, orgs and slugs | 11.7, 27.5 | 7.8, 8.4 |
| The same with 3 MiB (not kept) | | 4.9, 14.9. The slugs' buffers stay overfull and leave the caches: 0.24 GETs per insert instead of 0.02 |
| The new head's owner creates it: p99 of other orgs beside a split for a large transaction | 211 ms | 152 |
| Its first PUT waits 4 ms for the other rerouted requests | 152 ms | 105 |
| A fence names its table: p99 of a group's other tables beside an index build | 233 ms | 101 |

The first and second p99 come from two versions of the test. The budget of a flush is soft: a buffer at twice its size always moves down. A hard bound on the
input would cap a head's throughput, because larger flushes write less per entry. Later hedges of large nodes were not measured by themselves.

A write that just misses the Freeze still waits for the lower head's PUT in flight, the Absorb, and the PUT that follows that: up to three round trips.

## A merger that waited for itself

Without owners, half of the merges under a load of 80 commits per second stopped writes for over 1 s, instead of 0.5. A write of the merging instance had noticed the Freeze first, and started the
task as a takeover. Of about 40 runs of 12 s, 18 had a write p90 above 600 ms before the fix, and 2 after. Wrong guess: that the aborted calls prolonged the stall by racing with the combiner.
