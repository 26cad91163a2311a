# Calls fail while the bucket limits its GETs

**Open.** No answer is wrong, and no commit is lost.

**How it shows.** Peers with cold caches need more GETs of nodes than the bucket admits. Reads and commits then wait for the same retries, until the caches are warm. At three quarters of the usual GET rate,
6 to 7% of the publishes failed in seconds 15 to 30, and up to a quarter of those had an unknown outcome. `TestPeersCommitUnderGetLimitOfBucket` is the expected failure.

[The measurements](partial-failures.md#the-bucket-limits-its-gets) list what helped, what did not, and what to try next.
