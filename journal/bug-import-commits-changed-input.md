# An import commits a changed input under the first one's progress

**Found by** an independent model-run test of imports and removals. Version 0.3 has it too.

**How it showed.** The file of a running `ledger import` was overwritten. With its first content restored, the repetition said that the records had been imported before, although only 8,075 of 60,000 values were right.

**Cause.** The import compared its digest only after the last batch.

**Fix.** It reads through the `VerifiedInput` of [tenant imports](bug-import-skips-undo-of-changed-input.md), which fails before the first block that differs from the checked content.

**Cost.** 8 bytes of memory per 32 KiB of input, and one more hash of each pass.

**Test.** `TestLiveImportCommitsNoRecordOfChangedInput` failed before the fix.

**Later.** An import now commits from a [spool](import-jobs.md), so a change of the input after the first commit has no effect.
