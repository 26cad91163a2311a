# Removals, imports and restores are jobs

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

## Imports and restores

**Problem.** A failed import undid itself. The undo had to guess which versions were its own, and whether a repetition relied on them. It [deleted too much](bug-undo-deletes-import-of-other-export.md) or [nothing](bug-import-skips-undo-of-changed-input.md), and after a crash nobody ran it.

**Decision.** Each batch stores one key with its transaction ID, the **batch log**. A repetition skips the keys that have a logged version. A cancellation reverts the keys whose current version is logged. A tenant's changes are always the difference from its state at the cutoff, so every runner derives the same ones, and none stores a position.

| Option | Why not |
| --- | --- |
| Read the transaction IDs from the history of one progress key | Erasures trim it, and parallel batches would conflict on it |
| Any overlapping job supersedes an import | This was built first. The erasure of one record then hid a partial tenant from `ledger jobs`. The import is now `interrupted`: it stays listed until it is canceled, or completed jobs have replaced its whole scope |
| An interrupted import may resume | It would write the erased record again |
| Cancel failed imports in any order | The later one skips equal values, so it relies on the earlier one's. They are canceled newest first |
| A cancellation looks only at its own log | The reversal of the later import would hide the earlier one's versions. A batch therefore also writes the logs of its job's predecessors |
| Start the job before the check | A refused import then wrote versions and stopped a running one, as a trial showed |
| Ignore what happens during the check | An import in its check has no record, so the erasure of its tenant would return, and the import would then write. Each job on a whole tenant writes a generation key, which the start compares |
| Always check again after the start | It doubles the check. The first one is kept unless the tenant or the catalog has changed |
| Verify the input's blocks in each pass | A changed input then fails halfway. A copy in the temporary directory cannot change |

**Cost.** Every batch also writes the partition of the jobs. A cancellation cannot revert a key whose earlier version is erased or trimmed, and counts it. It fails while another record has a unique value that it needs.
