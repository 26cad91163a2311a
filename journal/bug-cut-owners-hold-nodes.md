# The owners of deep trees stall for seconds as a cut begins

**Found by** a model-run benchmark at full load on real machines, in which all peer traffic was cut. No answer was wrong.
From the third second to the eighth, 5% to 14% of the publishes were answered, and the fleet's flushes fell from 80 per second to 2.
The org owners reached 300 to 378 MiB under a `GOMEMLIMIT` of 200 MiB. A run before [the last changes to the mailbox](mailbox-owner-load.md) had 50% to 85%, and 272 MiB.

## The loop

These steps are from real processes on one machine, which had the same symptoms.

1. Callers searched for their inserted keys only from 2 s after the mailbox had opened. Until then, each Commit waited in the writer's queue for one revision per uncached level, and kept its whole path.
2. Decoded nodes and heads had about 80 of the owner's 120 MB of live heap, while its cache had shrunk to 4 MB. The collector ran 10 times per second.
3. With so small a cache, each Commit needed more levels, and the flush had to load its upper nodes again.
4. Later, the owner still loaded 200 nodes per second. At 300 reads per second, two meet by chance in most nodes of a level that exceeds the cache, so it took them for popular.

| Fix | Test |
| --- | --- |
| Callers search from the opening of the mailbox if the head has had over 120 requests per second | `TestCallersSearchOnceMailboxOfBusyHeadOpens` |
| The owner searches for the other Commits before it queues them, 32 at a time. Each holds one node, and caches only popular ones | `TestOwnerBoundsNodeLoadsForCommitsFromMailbox` |
| At most 5 nodes per 250 ms count as popular | `TestOwnerSelectsFewRepeatedMissesPerPeriod` |
| A read from the mailbox no longer prefetches its whole path while it waits for the head | None of its own |
| Reply objects are encoded in a reused buffer. They were a quarter of one owner's allocated bytes | None: it changes no behavior |
| [An isolated owner waits only briefly for a spare that has stopped](bug-isolated-owner-yields-to-nobody.md) | `TestIsolatedOwnerResumesAfterSingleLostRace` |

## Measurements

```sh
ledger bench fleet --peers --api table --scale 0.05 --instances 66 --records 32000000 --org-partitions 1 --slug-partitions 1 --load-factor 2 --read-factor 0.15 \
  --set MergeDelay=0s --set TargetDemand=2000 --set CacheSize=20000000 --instance-memory 110 --instance-cpus 1 --combiner-cpus 1 --warm-up 12s --phase 3s --phase 15s,peer-cut --phase 2s
```

The runs shared one dataset, whose org head had split in two by then. Other work kept the load average of the 32 cores near 100, so a process got about half a core. The runs alternate, and had no violation.

| Code | Answered, % | In the first four seconds, % | Unknown outcomes, of about 9,000 | MB per second from the store |
| --- | --- | --- | --- | --- |
| Before | 8.7, 8.5, 10.3 | 1 to 20, 0 to 13, 0 to 24 | 1,668, 1,652, 1,792 | 139, 142, 164 |
| All fixes | 67.1, 20.5, 55.4 | 82 to 93, 30 to 48, 95 to 100 | 98, 435, 55 | 338, 247, 350 |

With `--load-factor 1.7 --instance-memory 120`, one run each:

| Code | Answered, % | An org owner: nodes loaded, MB allocated and collections per second |
| --- | --- | --- |
| Before | 76.6 | 200, 150, 4.5 |
| All fixes | 98.9 | 70, 90, 3 |

The fixes were not timed apart, except for the first two with a threshold of four misses in place of the third. At `--load-factor 2.2` with one org head, that answered 33% instead of 4.5%, and the owner stayed at its limit of 120 MiB instead of 164.

In virtual time, one run each, with shorter steady phases than in [the earlier entry](mailbox-owner-load.md#results), whose figures are in parentheses:

| Cut | Answered, % | Unknown, % | An org owner: CPU, of 55%; nodes per second |
| --- | --- | --- | --- |
| All peer traffic, with `MergeDelay=0s` | 98.4 (99.2 to 99.7) | 0.2 (0.01 to 0.05) | 32%; 27 (46%; 174) |
| A third, with the owners | 99.99 at connected members, and 99.7 at the others | 0.02 | |

The first row is slightly worse. Its sampled errors name a slow or throttling store, and its owners have CPU time to spare, so 5 popular nodes per period may be too few for them. A limit that follows the owner's lag was not tried.

## Wrong guesses

- Four misses per period instead of two still selected about 130 nodes per second at 500 reads per second. Any threshold suits only one rate and one size of the level.
- The prefetch for the next flush, the refusals after slow GETs and the count of slots were suspects. The traces did not point to them, and I did not test them apart.

## Cost

Callers load the nodes that the owner no longer does, so the store sends more: 383 MB per second for 98.9% of the publishes, against 215 for 76.6%. The busiest storage machine sent 94 MB per second at full size already.
Each Commit to a busy, large head takes the further call from the first second of a cut.

## What remains

- None of this has run at full size.
- An owner beyond its capacity still makes the admission oscillate: at `--load-factor 2`, under 20% were answered for several seconds of each run.
- Requests that do not come from a mailbox, and Commits that fail their search or need nodes for other conditions, still keep their paths in the queue.
- A refused read is still tried again for 3 s, which costs every instance CPU time.
