# A standby kept erased values

**Found by** model-run tests of standbys, on real processes. The last two rows are from `TestCopies` and from reading the code.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| It never applied an erasure that ran during its first copy | A continuation of the backup searches no stubs, and the first pass ignored the purges below its start | The first pass follows all purges since the backup began. A standby of version 0.5 compares every partition that ever had one, once | `TestStandbyAppliesErasureThatRunsDuringItsFirstCopy` |
| Its backup had an erased value beside the completed job | The checkpoint preceded the purge | The erased versions leave the trees first | `TestStandbyReportsNoErasureBeforeItsEnd` |
| It kept a dropped table's values in replaced nodes | A drop was taken for a trim | Drops have their own removal. Any difference that a comparison finds is erased, because a trim can hide an erasure | The same |
| It kept values in a killed replicator's blocks, and erased start keys | Only differences were staged | Each new floor of an erasure, and the erasure log, stage a purge that selects no version | `TestAbandonedBlockKeepsNoErasedValue`, `TestStandbyErasesStartKeyOfTrimmedKeys` |
| It kept them in temporary files and old object versions, without a report | It ran only a part of the erasure routine | It runs all of it, and its status reports a versioned bucket | `TestStandbyReportsVersionedBucket` |
| An abandoned first copy kept them in a later database's location | Nothing knew the ID of its scratch objects | The reclamation of a load includes them | `TestAbandonedFirstCopyIsReclaimed` |
| A new standby reported no pending removal while its first backup was stored | The first checkpoint was stored before that was emptied | It reports one until a replicator has started | `TestCopies` |
| A key with over 256 versions could keep a deletion that the primary never had | The standby's own purge could end its scan of the key early | The capture starts again | None: it was not reproduced |

The named tests fail on version 0.5.

**Options for the first row.** A search for stubs in every pass of the backup leaves a window between the search and the advance of the clock.
The purge clocks have no such window, and also repair the standbys that have missed an erasure.

**Options for the second.** A backup could wait for the pending removals, but history reads would still return the value. The first version of the fix also waited for a LIST
of all heads, so a slow sweep stopped the checkpoints. A standby has no intents, so it skips that step.

**What remains.** A paused replicator can store a block after the erasure has ended. It empties that itself. If it is killed first, the next erasure or start of a replicator does.

**Cost.** See [the measurements](copy-rules.md#cost).
