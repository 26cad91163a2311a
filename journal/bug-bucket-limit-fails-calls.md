# Reads fail while the bucket limits its GETs

**Open for reads on cold caches, and with far more data than the caches hold.** No answer is wrong, and no commit is lost.

**How it showed.** Reads and commits waited for the same retries. At three quarters of the usual GET rate, 7% of the publishes failed, up to a quarter of those with an unknown outcome.

**Fixed.** Commits now get the GETs that the bucket admits first, and each node is read once for the whole fleet. [The measurements](partial-failures.md#the-bucket-limits-its-gets) have each step.

**What remains.** A fleet that starts cold at `--scale 0.05` reads 8,250 distinct nodes in its first 15 s, and 1,400 more in the next 9. A bucket that admits 275 GETs per second needs 30 s for those,
so the reads that need the rest time out. With warm caches, the same limit fails no call.

**The target of 99% is out of reach on cold caches with this layout.** In the measured seconds 15 to 30 of one run at that limit:

| Figure | Value | Source |
| --- | --- | --- |
| GETs that the bucket admitted | 277 per second, so none of the limit was unused | Measured |
| Those for nodes | About 230 per second. The others confirm heads and poll mailboxes | Measured, as cache misses |
| Nodes that the fleet can have loaded by second 30 | 6,900 | Computed |
| Distinct nodes that 15 s of reads need | 8,250 | Measured earlier, in the first 15 s |
| Nodes still missing, even if every GET since the start had been for one of those | 1,350, each with at least one read: 2% of the 60,000 | Computed |

This is an estimate and not a proof. Reads that use their whole timeout of 5 s could load 1,150 more, but only a fleet that knew its future reads would waste no GET. The caches have caught up after about 45 s (computed).
That run answered 83% of the polls and 45% of the lookups, which leaves a gap to the estimate. Only fewer or larger nodes could reach the target.

## A warm fleet with 2 billion records

On real machines, a limit of 5,500 GETs per second let 99.90% of the publishes through, 96% of the polls, 92% of the lookups, 89% of the listings and 49% of the history reads. Nothing failed from 2 s after it.
The failures follow each read's need for nodes. Without the limit the fleet loads 4,200 nodes per second. With it, it got 3,200 to 3,600, because heads and the roster need GETs too, and each of 72 storage nodes admits only its share.
Two heads had 44% of the slowest polls' time, probably because their own GETs were refused.

```sh
go test ./internal/lab/bench -run 'TestVirtual$' -v -args -workload=fleet -peers -api=table -tick=2ms -scale=0.1 -instances=100 -records=8000000 -read-factor=0.6 \
  -org-partitions=4 -profile=standard,object-limits -storage-nodes=10 -set=CacheSize=16000000 -warm-up=14s -phase=2s -phase=14s,bucket-limit=0.125 -phase=2s
```

| That model, one run each | Polls | Their p50, ms | Lookups | Publishes | Reads that waited 3 s for a head; for nodes |
| --- | --- | --- | --- | --- | --- |
| As it is | 96.1% | 723 | 82% | 100% | 2,039; 5,525 |
| While the store refuses, replicas call the owner at half their usual rate, and its next PUT confirms their reads in place of a GET | 97.7% | 146 | 79% | 99.98% | 689; 3,684 |

The second row is not kept. It misses the target too, and gives each owner hundreds of calls per second more, while the publishes are just at their target. The model had no limit on CPU time.
It is the next thing to try on real machines. The rest needs fewer nodes per read.

## GETs that many calls wait for

A second run on real machines, with colder caches, answered 98.9% of the publishes, 93% of the polls and 76% of the lookups. The report shows four things:

- **Most failed publishes probably waited for one slug head.** 85% of the failures began within 5 s, in orgs of all sizes. That head's owner had no lag, was not moved, and spent 15.7 s in 175 PUTs, twice the usual time.
  The report has no single requests, but one cause fits, and a test reproduces it. After a PUT's reply is lost, the owner needs a GET. Each retry of that GET counted as a hedge of the unanswered PUT, and so needed a token or 2 s.
- The first guess was a regression through the new placement rule. It did move 11 heads whose owners lagged by 2 to 7 ms, and those needed GETs for their caches. But publishes began to fail before the first move.
- The 4,000 "hedges" per second are retries. `store.events:hedge` counts both, and stays within 3% of the refusals.
- The 65,000 pings per second probably follow late calls. In the model they fall with the reads' latency. They send the store nothing.

| Change | Reason |
| --- | --- |
| **Urgent GETs** are retried within about 40 ms, without a token or the pacing of their object, up to 64 times | A store refuses at random, so a GET's share is its rate of tries. Urgent are the GET after an owner's PUT, and those of its flushes, of a validator, and of the nodes of a commit |
| The node with the most waiters is loaded first. Waiting reads repeat their peer call every 200 ms | A replica sent one call for all its reads. A node that 200 polls needed then starved behind newer ones like a leaf for one history read |
| A loaded node releases the reads that wait for their turn | They stayed in the queue |
| A member sends a GET of a busy head at most every 250 ms | With urgent retries alone, validators took the GETs that nodes needed |
| While the store refuses the coordinator's requests, a member with spare CPU time keeps its units | Only a unit test covers this. The model has no limit on CPU time, and moved almost nothing |

The model is the command above with `-warm-up=12s` and `bucket-limit=0.115`. Each figure is one run. The seed changes the result a lot, probably because it decides which heads share a storage node.

| Variant | Seed | Publishes | Their p99, ms | Polls | Their p50, ms | Lookups | History |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 1; 2; 3 | 99.87; 99.99; 99.85 | 1,640; 865; 2,545 | 93.5; 98.4; 96.4 | 1,172; 590; 632 | 80; 88; 77 | 58; 54; 56 |
| Urgent GETs of heads and flushes | 1 | 99.83 | 2,790 | 95.2 | 183 | 71 | 47 |
| And the most waiters first | 1 | 99.93 | 1,571 | 96.9 | 217 | 79 | 39 |
| And urgent nodes of commits | 1; 2 | 99.98; 100 | 623; 550 | 97.7; 98.0 | 211; 178 | 82; 84 | 45; 46 |
| And the release of waiters | 1 | 99.99 | 835 | 97.9 | 177 | 83 | 52 |
| **And the interval of a head's GETs** | 1; 2; 3 | 99.99; 99.98; 99.99 | 635; 916; 568 | 98.5; 98.6; 98.6 | 272; 274; 266 | 89; 86; 90 | 56; 56; 57 |

In the expected failure, which starts cold, polls rise from 63–67% (3 runs) to 76–89% (21 runs), and every publish is answered as before. [Real machines](full-load-of-version-0.6.md#the-third-run) then answered 99.996% of the publishes, 99.1% of the polls and 97% of the lookups.

| Not kept | Result |
| --- | --- |
| Urgent GETs for the reads that an owner answers itself | Polls 95.4% against 95.2% |
| Urgent retries of nodes with three waiters | Polls 98.1%, but 97.7% and 97.5% when repeated |
| A third of the interval between node GETs of reads | Polls 98.3%, lookups 87 to 88%, but 60% more refusals, and publishes at 99.91 to 99.95% |

**Cost.** While the store refuses requests, and for 5 s afterwards, a strong read of a busy head waits up to 250 ms longer, and a slow owner with spare CPU time keeps its head.

**The reads still miss 99%.** Without the limit, the model's reads and commits load about 800 nodes per second, and the limit is 630 GETs. Polls of the roster, the table writers, the activity viewers and the mailboxes take about 80 of those.

## What the reads need

The third run on real machines, per second. The first column has the 6 s before the limit of 5,500, and the second its last 10 s.

| | No limit | Limit |
| --- | --- | --- |
| GETs sent | 14,960 | 6,350 |
| Refused requests | 5 | 1,950 |
| Nodes | 4,810 | 3,160 |
| Other admitted GETs: heads, the roster and mailboxes | 10,150 | 1,250 |
| Failed reads, of about 80,000 | 0 | 1,940: 660 polls, 530 listings, 490 history reads and 260 lookups |

- **Each missing node fails about one read.** The fleet lacks 1,650 nodes, and a history read needs an uncached leaf about every second time.
- **All reads need 6,060 GETs,** which the limit cannot carry. For 99% of all reads together they need about 5,400, which is 98% of it.
- **The fleet uses 80% of the limit.** Each of 72 storage nodes admits 76 GETs, and a member paces its GETs by the refusals of all. Less pacing gained nothing in the model, and failed publishes: see the table above.

A later run, with the same rules, answered 99.45% of the polls, 98.6% of the lookups, 96% of the listings and 60% of the history reads.

A log of every node GET in the model, at `bucket-limit=0.115`, looked for waste. These are ten seconds of one run each, per second:

| | No limit | Limit of 630 |
| --- | --- | --- |
| Nodes loaded | 503 | 455 |
| Those that any member loaded a second time in the ten seconds | 11 | 13 |
| Loads that were abandoned | 0 | 5 |
| Leaves | 479 | 422 |
| Nodes for commits and maintenance | 90 | 150 |

Duplicates and abandoned loads are 4% together, and hedges stop under a limit. Commits load more, probably because the replicas no longer prefetch leaves. The model admitted its whole limit.
What is left to gain is the 1,250 other GETs, which the owners' PUTs could replace in part, and the idle fifth of the storage nodes. Neither was built.

## Fewer polls

In the fourth run on real machines, about 1,060 reads failed per second, and about 1,400 of the admitted GETs were not for nodes. In the model, with `-instances=60 -set=CacheSize=24000000`, those are 124 of 630:

| GETs | Per second | Could there be fewer? |
| --- | --- | --- |
| Heads | 53 | They confirm strong reads and PUTs, and are spaced already |
| Idle mailbox slots | 29 | Yes, but members without peers and store-only instances then wait longer |
| The roster and the assignment | 17 | No. A member must clear a suspicion in time |
| The table writers | 14 | No. `BuildIndex` relies on them |
| The viewers of the activity | 12 | Yes, but an operator then sees no activity during the fault |

| While the store refuses requests; seeds 1 and 2 | Polls | Lookups | Listings | History |
| --- | --- | --- | --- | --- |
| Unchanged | 97.9; 98.3 | 86; 87 | 89; 91 | 47; 51 |
| No poll of the viewers, and a quarter as many of idle slots | 97.5; 98.4 | 83; 88 | 87; 90 | 41; 56 |

The gain is within the noise, so that is not kept.

**Tests.** `TestUrgentGetConfirmsPutWithLostReplyDespiteRefusals`, `TestFetchWithMostWaitersIsFirstAndLoadedObjectReleasesItsWaiters`, `TestCommitLoadsNodeDespiteRefusalsAndReleasesWaitingRead`,
`TestMemberSpacesGetsOfBusyHeadWhileStoreRefuses` and `TestOnlyMemberWithoutSpareCPULosesHeadWhileStoreRefuses` show the fixes. `TestPeersCommitUnderGetLimitOfBucket` is the expected failure.
