# A standby served the versions before a gap

**Problem.** While no replicator ran, the primary wrote and removed versions. The next pass copied the floors and the later versions, published its checkpoint, and only then purged the earlier ones.
Readers take a history or a stream to be complete from its oldest stored version. Until the purge ended, a history was "gap, 1, deleted, 3, 4" for a key that was never deleted, and a consumer
at event 1 got event 4 without an error. The comparison test had missed it, because it waited for the purges before it read.

**Fix.** A pass that has a floor above the stored checkpoint first removes the versions under that floor from the trees, and then publishes. The sweeps, which take most of an erasure's time, still run beside later passes.
`TestStandbyShowsNoVersionBeforeMissingOne` reads before every PUT of such a pass.

| Option | Why not |
| --- | --- |
| Readers distrust the versions below a floor while purges are pending | Histories, consumers, `AsOf` and exports would each need the rule. With frequent erasures, purges are always pending |
| Wait for the whole erasure | Its sweeps would add seconds to the lag |

**Cost.** In virtual time on the standard profile, with 30 erasures of indexed records in a row and three seeds, the lag p99 was 1.6-1.8 s before and 1.7-1.9 s after. The p50 was 1.0 s in both.
Reads of the keys under such a floor wait for the checkpoint, or get `ErrRetryable`. They did so before too, but now also during the purge. They had retried without a pause, and now wait 50 ms between runs.
