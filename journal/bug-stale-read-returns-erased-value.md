# Stale reads and dropped tables kept removed data

**Found by** an independent model-run review of the promises. The manual admitted both faults.

| | Stale read | `DropTable` |
| --- | --- | --- |
| How it showed | A read with `WithMaxStaleness(time.Hour)` returned a value after its erasure | Keys of records stayed in the store |
| Cause | An erasure waits 2 s for cached heads to age, and the read accepted an older one | The drop kept statuses and commit records, which have the key of a record, and swept nothing |
| Fix | No read accepts a head that is older than that wait. The option is an upper bound, so its promise holds | The drop ends as an erasure does, for the table and its indexes |
| Test that failed before | `TestStaleReadReturnsNoErasedValue` | `TestDroppedTableLeavesNoKey` |
| Cost | One GET per head in 2 s. Such reads fail after 2 s of an outage | Several seconds, and a sweep of the partitions of the table's group. `ResolveToken` for a commit in the table can give `ErrHistoryUnavailable` |

An instance in store-only mode learns of an erasure only by a request, so a longer staleness cannot be kept.

`DropIndex` is unchanged. It runs beside the table's writers, whose unknown outcomes need the commit records in the index. Its values are derived from
records that stay, and every erasure of a record destroys what dropped indexes have left.
