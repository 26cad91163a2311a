# Reads fail while the bucket limits its GETs

**Open for reads on cold caches.** No answer is wrong, and no commit is lost.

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

`TestPeersCommitUnderGetLimitOfBucket` is the expected failure.
