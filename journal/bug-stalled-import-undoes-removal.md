# A stalled tenant import undid a removal that followed its repetition

Found by an independent model-run test of removals, on real processes.

**How it showed.** `import-parent` was paused 0.3 s after its start, and fa7faaa repeated it. A stream was then erased, or fa7faaa deleted the tenant.
The first process resumed, stored the removed values again, replaced a later put, and ended with status 0.

**Cause.** The [check for a repetition without a claim](bug-ambiguous-removal-start.md) looked only at the stored versions of records, events and counters.

| Mistake | Fix |
| --- | --- |
| It discarded the gaps of its scan, and the erasure of a stream leaves no version | A gap since the call's start gives `ErrParentChanged`, if the call has any change |
| It compared a count that included idempotency records with one that did not | Both exclude them. A call that would write one refuses if one has been deleted since its start |
| It took the stub of an erased record for a value other than the target | A stub may have been the repetition's version |
| The transactions that create keys discarded their gaps too | They create no key in the range of an erasure since the check |

**Failed attempt.** With those changes, an import into an empty database still stored the erased event. Its start timestamp was 0, for which a scan reports no gaps. The scans now start at 1.

**Cost.** The check also scans the new versions of idempotency records. A drop, a trim or a joined erasure floor that covers the tenant, and falls between a call's start and its check,
refuses the call even if nobody has repeated it. A repetition starts after that floor.

**Tests.** `TestStalledImportKeepsRemovalAfterRepetitionWithoutChange`, `TestStalledImportKeepsErasureAfterUnclaimedRepetition` and
`TestResumedImportKeepsErasureOfStreamAfterUnclaimedRepetition` failed before the fix. They also require that a repetition of the refused call succeeds.

## A floor that is joined during the pause

After the check, the first fix stopped a transaction only at a floor of `RemovalErased`. A head with over 256 floors joins them, and the result has `RemovalTrimmed`.
The resumed import then stored the erased event again, and succeeded. `TestResumedImportKeepsErasureWhoseFloorIsJoined` showed that.

**Fix.** Any floor above the check, over a key that the transaction creates, gives `ErrParentChanged`. Accepting all but joined erasures was rejected, because the floor of a later trim replaces those too.

**Cost.** The erasure of another tenant stops a running import or restore if its floor is joined across this one. That floor also makes the call's snapshot unreadable. A repeated import starts above it.

## The same mistake in the undo

A search for other readers of the history found it. The undo of a failed import stops once a repetition has made one selected change. If that record was erased afterwards, the resumed undo took back the repetition's result.
`TestResumedUndoKeepsResultOfErasedUnclaimedRepetition` failed before the fix.

**Fix.** A stub or a gap counts as that change. That was not enough for `Overwrite`: the erasure also failed the search for a change, and the undo then ran without one. It now uses the last change of its check.

**Cost.** After such an erasure, a failed call may skip its undo although nobody has repeated it. Its error then says that the parent may be partly changed.

An independent model-run test of operator tools found the same loss on real processes, in 9 of 9 runs. Its script passed 6 of 6 runs with the fix.

## An erased idempotency record

The same test paused the import after its claim. fa7faaa repeated it, `EraseIdempotencyRecord` succeeded, and the resumed import stored the erased result again.

**Cause.** The transactions that create keys left idempotency records out of their search for later versions.

**Fix.** A stub of such a record since the check gives `ErrParentChanged`. That costs one scan of recent versions in each transaction that writes idempotency records.

**Test.** `TestResumedImportKeepsErasureOfIdempotencyRecord` failed before the fix.

A [deletion before the purge](bug-import-overlaps-call-erasure.md) needed a second fix, and the undo's last change caused [a regression](bug-import-skips-undo-of-changed-input.md).
