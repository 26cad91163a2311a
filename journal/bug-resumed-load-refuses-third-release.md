# An import of the third release could not be resumed

**Found by** an independent model-run test of 0c3a44b0, before any release had it.

**How it showed.** fa7faaa was killed while it imported an export and an increment with one deletion, without history. This release refused the same command at 7 of 10 kill points.

**Cause.** fa7faaa loads the tombstone, and this release omits it. 0c3a44b0 refused every stored head with other versions, to keep [trimmed values](bug-resumed-load-keeps-trimmed-value.md) out.

**Fix.** After such a mismatch, the load starts again under a new database ID. It copies the old record to `imports/DIGEST-ID`, so that sweeps and erasures reclaim those objects,
and replaces `imports/DIGEST`, so that fa7faaa resumes or recognizes the new attempt. If the superseded attempt was only paused and stores the descriptor first, its record is put back.

**Rejected.**
- Accepting heads that differ only in tombstones. Those can hold [index keys](bug-erasure-after-restore-leaves-index-keys.md), and the check would have to read both trees.
- Replacing the heads. A paused attempt can make the database visible between two replacements.

**Cost.** Such an import reads its input once more and uploads it again. The first attempt's objects stay until a sweep, an erasure or `gc --full`.
If the superseded attempt wins and its successor is killed too, fa7faaa does not recognize the load until this release has repeated the command.

**Tests.** `TestResumedBulkLoadKeepsNoHeadOfOtherRecords` expected the refusal, and now expects a database without the trimmed value. It and
`TestSupersededBulkLoadThatFinishesFirstIsNotImportedAgain` failed before the fix.
