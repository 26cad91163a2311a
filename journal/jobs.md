# Removals are jobs

**Problem.** A call that stalls before its first request cannot be told from a later one. A 500 ms wait and comparisons of clocks either [lost commits](bug-ambiguous-removal-start.md) or [refused needlessly](bug-slow-store-clock-refuses-removal.md).

**Decision.** The caller names the operation. One transaction stores the job's record and deletes the first batch. Its commit timestamp is the cutoff, and every later batch reads the record.

| Option | Why not |
| --- | --- |
| A generation without the caller's ID | The stalled call acquires the newest one |
| Fix the cutoff, and delete in a second transaction | An update in between carries the secret above the cutoff, even for one key |
| Delete whatever is current while the job runs | A job that is resumed a week later deletes a week of commits |
| Keep a rewritten record silently | An erasure would succeed while the person's record is current. The job completes with `ErrConcurrentWrite` instead |
| Starts of removals conflict with each other | Concurrent erasures of different keys would queue. Only the start of an import or restore validates against removals |
| Stubs for the stored scope and progress | They accumulate with the count of jobs. An erasure trims their whole key range instead, which leaves one floor |
| Expire records | A repetition after the expiry would be a new job |

These options were compared by reasoning, and not measured.

**Cost.** A tenant is always deleted in batches: an earlier measurement had 24 s instead of 1.1 s for 100,000 records. Beyond its first 64 partitions, `EraseRange` reads every key. Every erasure also purges and sweeps the partition of the jobs.

**Wrong guess.** Starting the job of a tenant import before its checks made refused imports write versions, and stop a running import. It starts with the claim.

**Open.** Tenant imports and restores have generated IDs, so they still use the claim, the wait and clocks.
