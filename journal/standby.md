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

A purge leaves no version to copy, and a head forgets its ranges when it ends, because they name the erased keys. The standby must learn them another way.

| Option | Why not |
| --- | --- |
| A durable log of purges | It names the erased keys. Either they stay while the standby is down, or the erasure waits for it |
| Replay the erasure's job | Its definition is destroyed when it completes |
| Turn floors into purges | A floor in an index, or a joined one, covers keys that kept their history |
| Repeat such ranges in every increment, as backups do | 42 MB per pass after one erasure among 100,000 records |
| Store the clock of a head's last purge, and compare that partition in both stores | Exact, and the first design. For a million keys the lag was 7.4 s, and a promotion took 11 to 20 s |
| Keep keys or leaf bounds beside that clock | They would name erased keys too |
| Compare only the tree nodes that changed | The standby's trees have other nodes, and a flush of buffers changes nodes everywhere |
| **A log that lives for seconds, with the comparison as the fallback** | Chosen |

A head lists the IDs and clocks of its last 32 purges. The remover writes the purges to one object before it starts them, and removes those of an erasure before that completes.
Each replicator reads the object twice a second and keeps its entries in memory. With the entry, a pass compares only the ranges of an erasure, and repeats a trim as a trim.
Without it, the pass compares the partition. The log is thus only a hint: a lost or damaged entry costs time, and the primary never waits.

A purge takes seconds on the standby too, mostly waiting to reclaim objects. It changes no checkpoint, so it runs beside the later passes, each of which stages it again. A promotion waits for it.
The exception is a purge [before versions that the standby never got](bug-standby-serves-versions-before-gap.md).

**Wrong guesses.** The first three were found by `TestStandbyHasVersionsAndRemovalsOfItsPrimary`, which compares the two databases under random removals:

- That the standby's purges could raise their own floors. They did not know which of several floors had removed a key, so reads were refused that the primary answered. They now raise none, and the floors are copied.
- That an erased value can end at the key's next version. The purge then took that version too if it was a deletion. The standby adds a deletion of its own, and purges both.
- That a table's cached catalog is safe. Fences reveal an outdated one, and a standby has none, so an index was empty after a drop. A reader now reads the catalog again at each new checkpoint.
- That a scan may hold its mutex during the PUT of a block. Virtual time then stood still in two of three benchmark runs, which finished once the PUT was outside it.
- That one check of a primary's floor is enough. The standby divides its keys differently, so each of its heads under that floor needs the check.

## Several standbys

The primary [stores its one successor](bug-two-standbys-are-promoted.md).

## Settings

A pass carries the retention policies and the maximum clock offset. The promotion stores them. Before that, the standby removes only what the primary has removed.

## Readers

A head's clock no longer proves that it has all versions below it, so a standby's reader uses no cached head. For the same reason it does not turn into a writer at a promotion: its caches would be wrong, and it gets `ErrClosed`.

## Figures

[Task costs](../docs/benchmarks/task-costs.md#standby) has them: a lag p99 of about 2 s, with or without erasures. A promotion takes under 3 s, and 7 to 9 s during an erasure.
With 8 million records on a busy machine and no erasures, the first copy took 43 s, the lag p99 was 2.2 s and the promotion took 1.8 s.
Without erasures, at commit `81d4365a` and 120 publishes per second, the lag p99 was 1.6 s at 1.6 and at 20 million records, and the promotions took 2.9 and 2.7 s.
In virtual time with 400,000 records, three seeds gave a `publish` p99 of 188-209 ms without a standby and 192 ms with one, for $3.03-3.15 and $3.23-3.29 per million commits.
At 20 million records with erasures and a load average of 170, the primary was starved of CPU: the lag p99 was 5.4 s, and the promotion took 9.1 s.
On the shared machine, `publish` p99 was 3,108 ms without a standby and 441 ms with one, which shows only its load.

## Limits

After the first copy, one process does all the work of a pass. Dividing it by key range would need a barrier among the processes in every pass.
After a removal that no replicator saw, the next pass or the promotion reads the affected partitions completely.
All erasures of a replicated database update one object, which bounds their rate. That bound has not been measured.
