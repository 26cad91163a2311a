# The drop of a grouped table failed calls that needed none of its data

**Found by** independent model-run tests of a rolling upgrade and of drops. Version 0.3 (fa7faaa) has the first three faults too, so they are no regression.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A sibling table's listing across parents got `ErrHistoryUnavailable` with `AsOf` or a cursor | The seek for the next parent spans the group, so it met the floor of every collection | The seek ignores floors whose pattern has another infix. That also covers a sibling's retention policy |
| During a drop, or after an interrupted one, a tenant restore or an export with `AsOf` got that error or `ErrSchemaMismatch` | They skipped only tables that had left the catalog, which is the last step of a drop | A restore skips a table whose drop has begun. An export skips it only once it is unreadable |
| An import got `ErrHistoryUnavailable` | Its scan of the tenant included the table, whose floor passed its snapshot | It skips that table, and refuses an input that has it before any write |
| A failed import or restore stayed partly applied, as its error said | The undo met the floor too | The undo skips dropped tables |

**Wrong guess.** A test that started an import at each round trip of a running drop passed without the fix. The import's snapshot must precede the deletion and its scan must follow the purge, so the test now forces that order.

**What stays refused.** A floor does not record which parents had records, because a drop must destroy the table's keys.

- A feed of a whole parent that is behind the drop. That is a [known issue](bug-erasure-hides-other-reads.md).
- A restore to before the drop, once the table exists again. Deleting the new table's records would treat its unknown earlier state as empty. `Exclude` makes it succeed.
- A call that began before the drop and is overtaken by it. Continuing an import was rejected: it would skip the records that it had found equal, and create the table anew with the rest.

**Cost.** One more read of the tenant's heads for each undo. No format changes.

**Tests.** `TestDropKeepsEarlierListingOfSiblingTable`, `TestParentOperationsSucceedAtEveryStepOfDrop`, `TestImportBesideRunningDrop` and `TestFailedImportIsUndoneAfterDrop` failed before the fix.
