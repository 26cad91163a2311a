# A tenant import kept the writes of a changed input

**Outcome.** Fixed: an import reads a copy of its input, and a [cancellation](jobs.md#imports-and-restores) reverts it from its batch log. `TestImportWritesItsInputAsItWasAtTheCall` and `TestImportIsCanceledAfterDropOfItsLastTable` check that. The rest of this file describes version 0.4.

**Found by** an independent model-run test of the recent fixes of removals. It was a regression of 8f3adc89.

**How it showed.** A longer export overwrote the file of a running `import-parent --overwrite`. The import failed, kept 15,900 records, and blamed another call, which did not exist.

**Cause.** The import compared one digest at the end of its input, and had committed the unchecked content by then.
Its undo watched the last checked change as the sign of a repetition, and the import had written that change itself.

**Failed attempt.** With ba7628ad, the undo did not watch a change that its own call had made. It then had no sign of a repetition by an earlier release, and in an independent test it deleted 12,180 of that repetition's 24,000 records.
Removing the fallback would lose [a repetition's result after an erasure](bug-stalled-import-undoes-removal.md).

**Fix.** The import compares a digest for each 32 KiB before it parses them, so it commits only checked changes. A repetition may read either content.
The undo therefore watches both the last checked change and an unmade change of the current content, and stops at either.

**Rejected.** Skipping the undo after any other call's write in the tenant. An import into a busy tenant would never be undone.

**Still open.** If the last checked change fills a transaction, and the input differs only after it, the import has made all its changes when it fails.
The tenant then equals the checked export, and the error says that it may be partly changed. A repetition by an earlier release would succeed without a write, so no undo could tell whether it takes back a confirmed result.

**Cost.** 8 bytes of memory for each 32 KiB of input.

**Tests.** `TestImportOfExtendedInputIsUndone`, `TestImportOfPartlyReplacedInputIsUndoneBesideWriter` and `TestUndoKeepsUnclaimedRepetitionWithEitherInput` failed before the fix.
The last also fails with the failed attempt, and without either watched change. `TestImportOfInputChangedAfterLastChangeIsUndone` is the expected failure.
With real processes, the first case is undone, and a repetition by fa7faaa kept all 24,000 records at four pauses between 265 and 10,070 imported ones.

## A replacement without unmade changes

**Found by** an independent model-run test of imports and removals. It was a regression of the fix above.

**How it showed.** An export of the tenant's earlier state, or a shorter export, overwrote the input early. The import left 1,060 rows instead of 10, and blamed another call, which did not exist.

**Cause.** The replacement had no change left to watch, which the undo took for a finished repetition.

**Fix.** A replacement without any change equals the state that the undo restores, so it no longer stops the undo. The error now names an earlier release's import only as a possibility.

**Still open.** If the import has itself made all changes of the replacement, as with a shorter export, the undo is skipped.
Watching one of the surplus records, which a repetition would delete, was considered and not built: a repetition whose check precedes that record's commit leaves it, and the undo would then delete a confirmed result.

**Tests.** `TestImportOfInputReplacedWithEarlierStateIsUndone` failed before the fix, and its case passes with real processes. `TestImportOfInputReplacedWithCommittedPrefixIsUndone` is the expected failure, and its check of the message failed before.

## A dropped table

An independent model-run test of the undo dropped the table of a running import's last changes. The undo of its other tables was skipped, and the error said so.
By the code, the drop's history gap may hide a repetition of each remaining change. No fix was tried. `TestFailedImportIsUndoneAfterDropOfItsLastTable` is the expected failure.
