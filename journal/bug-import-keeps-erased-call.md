# An import did not pass on the erasure of a call's result

**Found by** a model-run reading of the manual, which stated it as a limit.

**How it showed.** The import of an increment left the destination's copy of an erased idempotency record, and a repetition of the call returned its result.

**Cause.** An import ignores every deletion of such a record, because the destination's own call [could then commit twice](bug-failure-hides-imported-commit.md).

**Fix.** With `Overwrite`, it erases a record that an earlier export has, that a later one reports as erased, and that an import or a load has stored with that value. An increment without history now lists the erased keys too.

**Wrong guess.** An equal value was taken for a copy. Two calls without a result have equal records, which `TestImportedRemovalKeepsRecordOfCommit` showed.

**Cost.** An input with erasures is read once more, and the import ends with one erasure. Each export reads the erasure log.

**Test.** `TestImportPassesOnErasureOfCallResult` failed before the fix.

## What is open

A joined floor does not tell an erased record from a trimmed one, and a full export alone does not have the erased value. Those records stay.
Erasing every imported record that the source lacks under such a floor was rejected by reasoning, and not built: a record that has only expired there may be within
the destination's retention, and its call would commit twice. `TestImportPassesOnErasureOfCallResultWithoutExactFloor` is expected to fail.
