# After a tenant's move, a consumer can still skip removed events

**Found by** a model-run review of [the fix for expired events](bug-tenant-move-hides-expiry.md), and an independent model-run test of moved logs.

**How it shows.** A listing with a position from before the move skips removed events, where the source returns `ErrHistoryUnavailable`. No value is lost.

**Causes.**
- An earlier release exports no expiries, and ignores them in an import.
- An erased stream leaves only a history floor, which an export does not have.
- The destination has a version of the last expired event, so the import at most deletes it.
- The source was restored without history after the expiry, as from a default backup. It has only a floor, which an export does not have. This takes no fault and one release.
- After the expiry, an import has returned an earlier event of the stream to the source: events 1 to 3 expire, event 1 returns, and the consumer is at event 2. The export omits all expiries before that import, but a listing ignores them only if its position is an imported event. Two random histories, not reduced, showed the reverse: after the imported events were deleted or had expired again, only the destination refused.
- By the code: the destination has stored the consumer's event, and [skips the expiry because it was restored after the expired event's commit](bug-imported-expiry-disables-refusal.md). Or the import has not finished, or trimming has replaced the snapshot's last expiry with a later one before the export reads it.

**Considered, and not built.** Expiring an event that the destination has stored would keep `RestoreParent` from undoing a mistaken import. No fix was tried for the restored source or the returned event: the export would need floors, or the order of imports and expiries.

**Test.** `TestMovedLogReportsRemovalsThatImportDoesNotRecord` is an expected failure for the first four causes, and `TestMovedLogReportsExpiriesBeforePartialImport` for the fifth.

An independent test showed two more silent skips, which come from [omitting an expiry below a floor](bug-imported-expiry-disables-refusal.md), and have no test of their own. No fix was tried.
In one, the tenant passed through a database that had been restored before it had the tenant. In the other, the destination had erased that stream, and the tenant arrived in two imports.

## What is fixed

Version 0.5 fixes these routes by [the rule for positions](stream-positions.md). `TestMovedLogReportsRemovalsOnEveryRoute`, `TestMovedLogReportsExpiriesBeforePartialImport` and `TestUnfinishedImportSkipsNoExpiredEvent` pass.
The trim during an export has no test: the export then lacks a start, which refuses.

## The last route

Events 0 to 3 expire, an import returns event 0, and version 0.4 exports the tenant. That export has no expiry, so a consumer at event 0 skipped events 1 to 3 in the destination.
The file has no write timestamps, so any of its events may be such a one, even in a stream with an `expired` line: the returned events can expire again, one import at a time.

A new export therefore states in its header that it has all gaps. For any other, the import writes a marker after the last event of each stream.
Each consumer of such a tenant is refused once, and the positions of its next listing pass the marker. That cost was first judged too high, but only a move of version 0.4 pays it, and the alternative is a silent skip.
`TestExportWithoutExpiriesRefusesPositionsAfterReturnedEvent` passes.

An import that version 0.4 itself has run stored no such fact, and an upgrade cannot recover it.
