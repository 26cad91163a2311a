# A tenant import kept the writes of a changed input

**Found by** an independent model-run test of the recent fixes of removals. It was a regression of 8f3adc89.

**How it showed.** A longer export overwrote the file of a running `import-parent --overwrite`. The import failed, kept 15,900 records, and blamed another call, which did not exist.

**Cause.** After any error of its source, the undo watched the last checked change as the sign of a repetition. The import had written that change itself.

**Fix.** The undo does not watch a change that its own call has made, unless a removal of versions has failed the source.
Removing the fallback was rejected, because it keeps [a repetition's result after an erasure](bug-stalled-import-undoes-removal.md).

**Cost.** One scan of a key's recent versions. Such an undo has no sign of a repetition by an earlier release, as before 8f3adc89.

**Test.** `TestImportOfExtendedInputIsUndone` failed before the fix.
