# The undo of a tenant import deleted a part of another export's import

**Outcome.** Fixed: an import is a [job](jobs.md#imports-and-restores), which needs a finalized upgrade, and the start of another one stops it. `TestPausedJobKeepsImportOfOtherExport` checks that. The rest of this file describes version 0.4.

**Found by** an independent model-run test of imports and removals.

**How it showed.** A newer export was renamed over the input of a paused import, and fa7faaa imported it. The first import resumed, had a conflict, and undid the records that both exports share: 7,910 of 8,000 remained.

**Cause.** An earlier release takes no claim, and gives an equal value no new version. The undo recognized only a call that wrote the same values as its own remaining changes.
The rename only hid the other content. A newer export under any other path has the same effect, so reopening the path was rejected.

**Failed attempt.** 4e0a03e2 counted any version of a key since the check, and skipped the undo if other calls had written more than half of the remaining keys. That kept all 8,000 records.
An independent test then found four regressions, so it was undone:

- A resumed import overwrote 1,578 rows of a confirmed one, and kept them.
- A deleted tenant regained 2,630 rows.
- One erasure by a client prevented the whole undo.
- One write by a client stopped a running undo.

**Why it stays.** The earlier release's import leaves the same versions as a client that edits those records, after which the undo must run (`TestImportIsUndoneAfterClientHasWrittenRemainingKeys`).
Without a conflict, the resumed import adds its remaining records instead. Stopping at any other call's write was rejected without a trial: no import into a busy tenant would finish or be undone.

**Tests.** `TestUndoKeepsUnclaimedImportOfNewerExport` and `TestResumedImportAddsNothingToUnclaimedImportOfPrefix` are the expected failures.
