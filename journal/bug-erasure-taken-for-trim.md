# Drops and joined erasures were taken for retention

**Found by** an independent model-run test on real processes.

| How it showed | Cause |
| --- | --- |
| Above 256 erased ranges, a feed delivered buffered deletions, with their keys, after the erasure had returned. So it did after a drop | `recheckChange` dropped a deletion only under `RemovalErased` |
| Above 256, a consumer whose position had been erased skipped events | `requireEarlierVersion` looked only for `RemovalErased` |
| A standby kept a dropped table in replaced nodes, and a tombstone of an erased stream | It ran those purges as trims |
| An export that a drop had overtaken restored the dropped values | The merge of passes applied only the floors of erasures |
| A dropped table left its record keys in start keys | Only `RemovalErased` erased those |

**Fix and cost.** [Each cause has its own value](removal-kinds.md).

**Tests.** `TestFeedDeliversNoDeletedKeyUnderJoinedFloor`, `TestFeedDeliversNoDeletedKeyOfDroppedTable`, `TestFloorInsideStreamRefusesEarlierPositions`, `TestDropLeavesNoRecordKeyInStartKey` and the case `drop` of `TestLiveImportOmitsRemovedVersions` failed before the fix.

A reading of the code found one more: a joined floor has only its latest timestamp, so a restored database could take an erasure from before its restore for a later one, and skip the scan of its indexes.
A joined floor now counts as earlier. That was not reproduced.
