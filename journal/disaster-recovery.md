# Disaster recovery

## Exports beside erasures

One erasure aborted a running export. With history it was worse: the export succeeded, a record whose old value had been erased came back
as deleted, and its index entries stayed. Retention can wait for an export, with a protected timestamp. An erasure cannot.

| Option | Verdict |
| --- | --- |
| Start again | Never ends if erasures are more frequent than the export is long |
| Omit the erased record with its index entries | Loses a live record after `EraseHistory`. Purging a unique entry also destroys the versions of its earlier holder, which no list of erased records names |
| Export the record's later value | Its new unique value may belong to another record of the snapshot |
| **Continue with an increment** | Chosen. A removed version has ended after the snapshot, so the next increment has its successor or replaces the keys of its floor |

The chain ends with the first pass that no removal overtook. The same rule covers drops, the instances of an earlier release, and a protection that
has expired while a backup was interrupted. Later passes go to a temporary file, so a slow consumer does not lengthen them. With 1, 4 and 16 series of
back-to-back erasures on a small table, each of 20 exports took two passes (`TestSlowExportEndsBesideContinuousErasures`, virtual time).

The weak point is that a later pass reads the whole index in each partition that an erasure touched. If that takes longer than the time between two
erasures, passes repeat. A backup divides that work among its processes, and a single export cannot. This has not been measured on a large index.

## Increments

A database ID in the header refuses the increment of a restored database. A copy of the bucket has the same ID, so each export also leaves an
empty object with its timestamp, and an increment lists those as its predecessors. The copy lacks the later ones.

A stub keeps its old timestamp and raises no floor, so an increment could not see the erasure of a value that had ended earlier. Searching the history trees for stubs
would cost as much as a full export. Each erasure now logs its keys when it has finished. The log has digests, because a later range erasure must leave no key.

## Dividing the work

An export took 13 s per million records in one process, which is 7 hours for 2 billion.

| Question | Options | Choice |
| --- | --- | --- |
| Where do the parts go? | Files; an object store | A store. All machines reach it, and its conditional PUTs coordinate them |
| Who does which part? | A fixed share per process; claims | Claims. The operator counts nothing, and a dead machine's work moves |
| What is a part? | A partition; a range of subtrees | Subtrees, by the sizes in the upper nodes. Peer mode has only about 140 partitions, of uneven size |
| What does a restore build? | A partition per part; the original partitions | The original ones. Each part stores its leaves, and one task per partition stores the nodes above them |

A claim is only a hint. The first result of a task stays, the segments of each attempt have new names, and nodes are named by content.

| Processes of one core, 4 million keys | Backup, three runs | Restore, three runs |
| --- | --- | --- |
| 1 | 35.1, 39.1, 40.1 s | 44.8, 47.7, 50.1 s |
| 2 | 20.6, 20.8, 21.0 s | 24.9, 26.6, 26.0 s |
| 4 | 12.5, 13.5, 14.0 s | 15.1, 15.2, 15.1 s |

The machine's load average was above its 32 cores. The CPU time stayed at 29 to 36 s for a backup, and 40 to 46 s for a restore. More processes ran only in
virtual time, which tests the claims and not the store's capacity: 4,096 tasks of one minute, four per process, on the standard profile.

| Processes | 1 | 8 | 64 | 256 |
| --- | --- | --- | --- | --- |
| Time above the ideal | 0.2% | 0.3% | 0.8% | 2.9% |

Two later runs added 8 processes, at load averages of 28 to 88. The first run timed out before its last restore.

| Processes | 1 | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| Backup, s | 40.4, 39.7 | 21.4, 22.3 | 12.7, 15.4 | 8.8, 11.5 |
| Restore, s | 53.7 | 30.1, 29.4 | 17.0, 18.0 | 10.2, 11.7 |

That fits 5 s + 35 s / N for a backup, and 5 s + 49 s / N for a restore. The CPU time rose by about 10% at most from 1 to 8 processes, so they repeat little work.

Wrong guess: that a resumed backup can simply finish its pass. An operator who stops the writes and runs the command once more would then have
got the old timestamp, and lost the commits after it. A call now adds passes until one covers the last commit before the call.

## Restore to an instant

`--as-of` merges the passes up to the first complete one at or after the timestamp, and drops the later versions. Later passes would add their erasures, and refuse more.

If a removal between the timestamp and that pass has destroyed a version, the restore is refused. Leaving the erased record out was rejected, for the reason in the first
table: after `EraseHistory` it would lose a live record. A floor does not say which keys it concerns, so any floor above the timestamp refuses, even if its values were written later.

## The switch

The read-only state is a fence on all keys with an odd version. Heads already store fences, and splits and merges pass them on, so the format did not change.
A flag in a side object would need a lease to stop a paused writer. Attempts whose writes are all intents are aborted afterwards, because their commit writes no key.

Wrong guess: that a fence's rejection is final. The direct route returned it from a cached head without a PUT, so an instance kept refusing writes after `off`,
in 4 of 10 runs. Like a failed condition, it now needs a fresh head.

A restored database records its origin, and accepts that database's feed cursors up to the restored timestamp. Lowering a later cursor silently would
hide that its consumer has processed lost commits, so that is an explicit step.

## One pipeline

`admin` and `table` each had their own line sequence checks, trailer, encoder and batching. One file format for both was rejected: a tenant's file has readable keys and
no index IDs, and released files of both kinds must stay readable. `internal/transfer` is generic over the line instead. The transactions stay separate, because
a tenant's import maintains indexes and compares states, whereas a database's import stores its progress.
