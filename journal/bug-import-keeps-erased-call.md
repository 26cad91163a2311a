# An import did not pass on the erasure of a call's result

**Found by** a model-run reading of the manual, which stated it as a limit.

**How it showed.** The import of an increment left the destination's copy of an erased idempotency record, and a repetition of the call returned its result.

**Cause.** An import ignores every deletion of such a record, because the destination's own call [could then commit twice](bug-failure-hides-imported-commit.md).

**Fix.** With `Overwrite`, it erases a record that an earlier export has, that a later one reports as erased, and that an import or a load has stored with that value. An increment without history now lists the erased keys too.

**Wrong guess.** An equal value was taken for a copy. Two calls without a result have equal records, which `TestImportedRemovalKeepsRecordOfCommit` showed.

**Cost.** An input with erasures is read once more, and the import ends with one erasure. Each export reads the erasure log.

**Test.** `TestImportPassesOnErasureOfCallResult` failed before the fix.

## Under a joined floor

Above 256 erased ranges, a partition joins their floors, and the result also covers intact records. The increment repeats all keys under such a floor, so a record that it omits is gone in the source.
The import erases its copy, unless a later export lists a deletion of it, or a trim may have removed it: a record that has only expired in the source may be within the destination's
retention, and its call would commit twice. `TestImportPassesOnErasureOfCallResultUnderJoinedFloor` fails without this rule, and also without that exception.

The import then also reads the last increment once more, and holds the keys of the records under joined floors until an increment repeats them.

## What is open

An increment gives the floor of a trim, and not the age of what it has removed. So with a retention policy for idempotency records, the exception covers most erased ones too.
A full export alone does not have the erased value, and passes on no removal of any key. `TestImportPassesOnErasureOfCallResultWithoutExactFloor` is expected to fail for both.

| Further option, compared by reasoning | Why not |
| --- | --- |
| Compute the expiry from the retention policy that an increment carries | It has no history, and any instance may have lengthened it since the trim. An expired record would be taken for an erased one, and its call would commit twice |
| Bound the trimmed records by the head's `MaxPurgedTimestamp` | The erasure raises that too |
| Erase every copied record that a full export omits under an erasure's floor | The copy has a new timestamp and no source, so it may be a later call, or one of another database |
