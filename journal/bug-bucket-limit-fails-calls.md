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

`TestPeersCommitUnderGetLimitOfBucket` is the expected failure.
