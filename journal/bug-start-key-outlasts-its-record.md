# A restored start key has a part of an index value that no erasure finds

**Found by** a model's reading of the [restored layouts](bug-restore-has-first-partitions.md), and reproduced by the test below.

**How it showed.** `restore --until` built a partition whose start key came from an email address that was written after the selected backup. `EraseRecord` and `EraseParent` in the restored database left that key.
A split stores only the part of a value that separates it from its neighbour.

**Cause.** The restore took the layout of the last pass. An erasure derives the entries of a record from its stored versions, and the restored database lacks that version.

**Refuted.** An erasure in the source that a later backup has leaves no start key in the restore, for a range, a record or a parent. `EraseRange` in the restored database removes a later start key of raw keys.
A start key changes no answer.

**Fix.** The restore takes only the start keys that the restored pass had, and that the last pass or the plan has too.

**Cost.** An earlier state lacks the partitions that were merged since, as before, and now also those that have replaced them. They split again under load.

**Tests.** `TestErasureLeavesNoStartKeyOfVersionThatDatabaseLacks/until` fails without the fix. `TestRestoreHasPartitionsOfItsLastBackup` had required the later start keys, and now requires their absence.

## The restored pass has such start keys too

`--as-of` omits the last versions of its pass, and a backup without history omits all replaced ones. Version 0.5 has both faults too.

| Option | Verdict |
| --- | --- |
| For `--as-of`, the layout of the pass before | Not built. A database that was filled between two passes would be restored into one partition |
| No start key inside an index value | Not built. Each large index would be one partition |
| The backup checks each start key, and stores the timestamp of an entry with its prefix | Not built. It would not repair existing backups |
| Erase the start keys in the restored database | Not built. They would be stored first |
| **Keep a start key only if the first restored entry of its partition shares its prefix** | Chosen |

**Fix.** Before it writes any piece, a restore reads each part that has such a start key, up to the entry after the last one. The processes share that round as tasks, and join the partitions that fail.
A job that version 0.5 has begun skips it, and so does the first copy of a standby.

**Wrong guess.** That the next entry in any partition would do. A model made random updates, splits, erasures and backups, restored one, and erased every record there.
Of 150 seeds, at least 24 left a secret without the check, 4 with that first rule, and none with the final one. Those 4 had an empty partition before the entry, which showed [a fault of erasures themselves](bug-distant-start-key-stays.md).

**Cost.** In the worst case, the only part has a start key at its end, and is read twice: a restore of 30,000 indexed records took 1.8 to 2.0 s of CPU time instead of 1.1 to 1.2 s, in four runs each.
A start key at the beginning of a part takes one more reading of its increments and of its first entries. That was not timed. A joined partition splits again under load.

**Tests.** The cases `as of` and `no history` were expected failures. `TestRestoreKeepsOnlyStartKeysOfIndexEntriesThatItLoads` also requires that the other start keys stay.
