# A tenant import stored an idempotency record during its erasure

**Found by** an independent model-run test of the recent fixes of removals.

**How it showed.** fa7faaa repeated a paused import, and erased one of its idempotency records. The import resumed between the deletion and the purge. Both succeeded, and the call replayed the erased result.

**Cause.** [The first fix](bug-stalled-import-undoes-removal.md) looked only for stubs, which the purge writes.

**Fix.** Another call's deletion of the record since the check also gives `ErrParentChanged`. An expiry does not.

**Cost.** No further request.

**Test.** `TestResumedImportKeepsDeletionOfIdempotencyRecord` failed before the fix.
