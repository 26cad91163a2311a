# A feed cursor is refused after two successive restores

**Found by** an independent model-run test of backups, which gave the lead that `--rewind` misbehaves after earlier restores.

**How it shows.** A database is restored, and the copy is backed up and restored again. A consumer that has stored no cursor in between gets
"the feed cursor belongs to another database or query", with or without `--rewind`. Nothing is lost: a feed with `After` set to its checkpoint has the changes.

**Cause.** A restored database records only the ID and the timestamp of its direct original, which it reads from the first line of the export.

**What was tried.** `TestTenantRestoresAndRewindsAfterSuccessiveRestores` runs four restores with and without history, tenant restores to times before them, and a rewind after each.
It passed 40 seeds, and the same rewinds passed on the command line. The refusal is the only fault that was found.

**Wrong guess.** The bug first stayed open, because version 0.3 refuses an unknown field in an export and further bytes in `origin`.
But it ignores a known field beside the header, an unknown field in the start of a backup's pass, and an unknown object.

**Fix.** Exports and backups carry the database's lineage in those fields: each ancestor's ID, and the lowest restored timestamp since. The copy stores it in `ancestors`, and a feed accepts or rewinds a cursor of any ancestor.

**Rejected.** Accepting any foreign cursor with `--rewind`. It must be lowered to the first restore, or the consumer skips changes.

**Cost.** One GET per pass, or two in a restored database. A second restore takes one PUT more, and each generation adds 16 bytes.
An earlier release that makes a later backup or restore drops the lineage, so the older cursors are then still refused.

**Tests.** `TestFeedCursorOutlastsTwoRestores` and `TestSecondRestoreRefusesCursorWhoseChangesItLacks` failed before the fix.
