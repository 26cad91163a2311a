# Node fetches had no bound in bytes

**Found by** a model-run review of [memory in a peer cut](peer-cut.md).

**Symptom.** 16 calls that read 256 keys each had 128 MiB of GETs in flight. 16 scans held 129 MiB while their consumers were idle. Both grew with the count of calls.

**Cause.** The limits applied to one call: 256 parallel reads, and 40 MiB of read-ahead per tree.

**Fix.** An instance has 96 MiB of node GETs in flight, and further ones wait. Its scans share 48 MiB of read-ahead, beyond 1 MiB per tree that each may always use.
A scan never waits for that budget. A leaf counts with the size in its pointer. No pointer has the size of an inner node, which counts as 256 KiB at most,
although the few upper nodes of a coarse tree can have four times that. Hedges are not counted.

**Tests.** `TestNodeFetchesInFlightAreBoundedInBytes` and `TestScansShareReadAheadBudget` fail without the fix.

**Cost.** Beside scans that hold the whole budget, a scan reads about 1 MiB per round trip. While 96 MiB of GETs are stalled, the reads of all uncached nodes wait, [for 2 s](bug-stalled-fetches-block-reads.md).

**Rejected.** A bound on the GETs alone leaves the loaded leaves in the scans' windows, and lets scans delay all other reads.
The first test at first passed without the fix in some runs, because its calls received the head at different times.
