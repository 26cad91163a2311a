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

## What is open

The restored pass can have such a start key itself: `--as-of` omits its last versions, and a backup without history omits all replaced ones. Version 0.5 has both faults too. Those two cases of the test are expected to fail.

| Option, compared by reasoning | Why not |
| --- | --- |
| For `--as-of`, the layout of the pass before | A database that was filled between two passes would be restored into one partition, and the first pass has none before it |
| No start key inside an index value | Each large index would be one partition |
| Keep a start key only if a restored entry shares its prefix | It is exact. But the partitions are fixed before any process reads a part, so it needs another round over all parts |
