# The undo of a tenant import deleted a part of another export's import

**Found by** an independent model-run test of imports and removals. A narrower case is still open.

**How it showed.** A newer export was renamed over the input of a paused import, and fa7faaa imported it. The first import resumed, had a conflict, and undid the records that both exports share: 7,910 of 8,000 remained.

**Cause.** An earlier release takes no claim, and gives an equal value no new version. The undo recognized only a call that wrote the same values as its own remaining changes.
The rename only hid the other content. A newer export under any other path has the same effect, so reopening the path was rejected.

**Fix.** Any version of a key since the check counts, whatever its value, except an expiry. The undo is skipped if other calls have written more than half of the keys that the call has yet to change.
A majority is used because a newer export may lack some of those keys. A restore shares this code.

**Cost.** An undo reads its whole source once more. If the tenant's own clients have written most of the remaining keys, which may be a single one, a failed call is no longer undone.
Its error says so, unless it has committed nothing.

**Still open.** An export that leaves at least half of the remaining keys alone, such as a much shorter one, leaves the same versions as a client that edits a few records.
The undo then deletes the shared records. Without a conflict, the resumed import adds its remaining records instead.
Stopping at any other call's write was rejected again without a trial: no import into a busy tenant would finish or be undone.

**Tests.** `TestUndoKeepsUnclaimedImportOfNewerExport` failed before the fix, and the case with real processes now keeps all 8,000 records.
`TestUndoKeepsUnclaimedImportOfMuchShorterExport` and `TestResumedImportAddsNothingToUnclaimedImportOfPrefix` are the expected failures.
