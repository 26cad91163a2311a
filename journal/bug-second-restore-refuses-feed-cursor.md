# A feed cursor is refused after two successive restores

**Open.** An independent model-run test of backups gave the lead that `--rewind` misbehaves after earlier restores.

**How it shows.** A database is restored, and the copy is backed up and restored again. A consumer that has stored no cursor in between gets
"the feed cursor belongs to another database or query", with or without `--rewind`. Nothing is lost: a feed with `After` set to its checkpoint has the changes.

**Cause.** A restored database records only the ID and the timestamp of its direct original, which it reads from the first line of the export.

**What was tried.** `TestTenantRestoresAndRewindsAfterSuccessiveRestores` runs four restores with and without history, tenant restores to times before them, and a rewind after each.
It passed 40 seeds, and the same rewinds passed on the command line. The refusal is the only fault that was found.

**Why it is open.** Exports and backups would have to list all earlier originals, and the third release refuses an unknown field in them and further bytes in `origin`.
Accepting any foreign cursor with `--rewind` would be a guess: the cursor must be lowered to the first restore, whose timestamp is unknown, or the consumer skips changes.

**Test.** `TestFeedCursorOutlastsTwoRestores` is an expected failure.
