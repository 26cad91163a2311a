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

**Limit.** After the check, only a floor of `RemovalErased` stops a transaction. A head with over 256 floors joins them, and the result also covers other tenants,
whose erasures would then stop every long import. An erasure whose floor is joined during the pause is therefore not noticed there. This case has no test.

**Tests.** `TestStalledImportKeepsRemovalAfterRepetitionWithoutChange`, `TestStalledImportKeepsErasureAfterUnclaimedRepetition` and
`TestResumedImportKeepsErasureOfStreamAfterUnclaimedRepetition` failed before the fix. They also require that a repetition of the refused call succeeds.
