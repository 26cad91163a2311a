# A tenant import stored an erased idempotency record whose stub was trimmed

**Found by** an independent model-run test of the recent fixes of removals.

**How it showed.** An import was paused for 15 minutes, so its protection lapsed. fa7faaa repeated it, `EraseIdempotencyRecord` succeeded, and retention trimmed the stub. The resumed import succeeded, and the call replayed the erased result.

**Cause.** [The search for stubs](bug-stalled-import-undoes-removal.md) discarded the history gaps.

**Fix.** A gap above the check, over an idempotency record of the transaction, gives `ErrParentChanged`.

**Cost.** An import whose protection has lapsed may be refused although nothing was erased. `TestImportOfIdempotencyRecordSucceedsDuringRetention` covers one whose protection holds.

**Test.** `TestResumedImportKeepsTrimmedErasureOfIdempotencyRecord` failed before the fix.
