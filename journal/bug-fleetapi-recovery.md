# fleetapi did not recover from three ordinary events

**Found by** an independent model-run test of the clients, as leads from the source.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A new webhook skipped events | If the save of its first cursor failed, the next try used `StartsNow` again | The process keeps its first cursor | `TestNewWebhookKeepsItsStartIfFirstCursorIsNotSaved` failed before |
| A cursor got 500 after an erasure | `ErrHistoryUnavailable` had no status | 410 | `TestCursorOfErasedSnapshotIsGone` failed before |
| `folded-email` stayed dropped after a rollback and another upgrade | Nothing set `RebuildDropped` | `fleetapi rebuild-indexes`, which the log of `serve` names | `TestEmailsStayUniqueAcrossDropAndRebuildOfFoldedIndex`. Addresses were unique without the index too |

**Rejected.** Rebuilding at each start. A restart during a rollback would fail the earlier release's writes.

**Cost.** None.

**A lead: the import of members that were exported without `folded-email`.** With an export of fa7faaa and the real binaries, `ledger table import-parent` did not bypass the index. It got `ErrSchemaMismatch` and wrote nothing.
It succeeds while the index is dropped. `rebuild-indexes` then names the addresses that differ only in letter case, as the first build does for those of earlier releases. Before that command, only a Go program could import such a file and keep the index.
