# A tenant import kept the writes of a changed input

**Open.** **Found by** an independent model-run test of the recent fixes of removals. It is a regression of 8f3adc89.

**How it showed.** A longer export overwrote the file of a running `import-parent --overwrite`. The import failed, kept 15,900 records, and blamed another call, which did not exist.

**Cause.** After any error of its source, the undo watched the last checked change as the sign of a repetition. The import had written that change itself.

**Attempt.** With ba7628ad, the undo did not watch a change that its own call had made. It then had no sign of a repetition by an earlier release, and in an independent test it deleted 12,180 of that repetition's 24,000 records.
That is worse than an error which says that the tenant may be partly changed, so the attempt was undone. Removing the fallback would lose [a repetition's result after an erasure](bug-stalled-import-undoes-removal.md).

**Test.** `TestImportOfExtendedInputIsUndone` is an expected failure.
