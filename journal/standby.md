# The warm standby

**Problem.** A restore takes time in proportion to the database. A copy that an application built from the change feed charged a customer twice after a failover, because feeds omit idempotency records.

**Decision.** The first copy is a backup and a restore. Each later **pass** reads the backup's increment, stages it in one object as requests for the standby's heads, applies those, and publishes a checkpoint.
Readers of a standby read at that checkpoint. The options below were compared by reasoning, unless they have figures.

## Applying an increment atomically

| Option | Why not |
| --- | --- |
| Commit each transaction again | New timestamps break feed cursors, appended keys and index entries. In order, it is one round trip per commit |
| One transaction per pass, with explicit timestamps | An intent has one version per key, and one timestamp. Every reader of intents would change |
| Copy the primary's objects | Heads are copied at different times, so a forced promotion would have to cut commits out of trees |
| Apply without staging, and roll back at a promotion | The same: versions may already be in trees |
| **Stage, apply, publish** | Chosen. A promotion finishes the staged pass, so nothing is ever rolled back |

The conditional PUT that stages a pass is also the fence: a promotion seals that object. A paused process can then only repeat applied requests.

**Exactly once.** Comparing each version with the stored one needs a tree search per key, and fails once a purge has removed it. A cursor per head cannot survive a merge, and holds a key.
Each version has a sequence number instead, and a head stores the applied numbers as ranges. A split copies them, and a merge unites them.

**No object per pass.** The store has no DELETE, and every erasure must list the objects that may hold values. A pass therefore overwrites its predecessor. Only the part above 8 MiB goes into
further objects. Those lie under the ID of a load that never completes, so after a promotion ordinary erasures reclaim a paused process's uploads.

**Not JSON.** The lines of an export drop flags that a live head needs, and name erased keys only by digest, which an offline merge can use and a purge cannot. The pass uses the same scan, and the existing encoding of requests.

## The timestamp

A backup selects a timestamp that stands for an instant. Beside writers that takes a round of the timestamp oracle, during which every commit reads one more object. A checkpoint needs only a consistent state, so it is the primary's last commit.

## Removals

| Option | Why not |
| --- | --- |
| Log each purge for the standby | The log would name the erased keys. Either they stay while the standby is down, or the erasure waits for it |
| Replay the erasure's job | Its definition is destroyed when it completes |
| Turn floors into purges | A floor in an index, or a joined one, covers keys that kept their history |
| Repeat such ranges in every increment, as backups do | 42 MB per pass after one erasure among 100,000 records |
| **Store the clock of each head's last purge, and compare that partition** | Chosen. It is exact, and only the pass after a purge pays |

The comparison reads the whole partition in both stores, and the lag includes that. It was 7.4 s for a million keys, so frequent erasures in large partitions miss a lag of 5 s.
Limiting it to ended versions was not built. Backups could use the same clock to stop repeating their indexes.

**Wrong guesses.** The first three were found by `TestStandbyHasVersionsAndRemovalsOfItsPrimary`, which compares the two databases under random removals:

- That the standby's purges could raise their own floors. They did not know which of several floors had removed a key, so reads were refused that the primary answered. They now raise none, and the floors are copied.
- That an erased value can end at the key's next version. The purge then took that version too if it was a deletion. The standby adds a deletion of its own, and purges both.
- That a table's cached catalog is safe. Fences reveal an outdated one, and a standby has none, so an index was empty after a drop. A reader now reads the catalog again at each new checkpoint.
- That a scan may hold its mutex during the PUT of a block. Virtual time then stood still in two of three benchmark runs, which finished once the PUT was outside it.

## Readers

A head's clock no longer proves that it has all versions below it, so a standby's reader uses no cached head. For the same reason it does not turn into a writer at a promotion: its caches would be wrong, and it gets `ErrClosed`.

## Figures

[Task costs](../docs/benchmarks/task-costs.md#standby) has them: a lag p99 of 2.2 s at 600 publishes per second, and promotions of under 3 s at any measured size.
On the shared machine, `publish` p99 was 3,108 ms without a standby and 441 ms with one, which shows only its load.

## Limits

After the first copy, one process does all the work of a pass. Dividing it by key range would need a barrier among the processes in every pass.
