# Reads fail while the bucket limits its GETs

**Open for reads on cold caches.** No answer is wrong, and no commit is lost.

**How it showed.** Reads and commits waited for the same retries. At three quarters of the usual GET rate, 7% of the publishes failed, up to a quarter of those with an unknown outcome.

**Fixed.** Commits now get the GETs that the bucket admits first, and each node is read once for the whole fleet. [The measurements](partial-failures.md#the-bucket-limits-its-gets) have each step.

**What remains.** A fleet that starts cold at `--scale 0.05` reads 8,250 distinct nodes in its first 15 s, and 1,400 more in the next 9. A bucket that admits 275 GETs per second needs 30 s for those,
so the reads that need the rest time out. With warm caches, the same limit fails no call. Only fewer or larger nodes could change that. `TestPeersCommitUnderGetLimitOfBucket` is the expected failure.
