# A backup saved a damaged value as a deletion

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The object of a current large value was truncated to 0 bytes. Another key of that partition had been erased. `backup` succeeded, and the restore lacked
the key. `history` called the version erased, and `get` gave `ErrRetryable`.

**Cause.** An empty object is also the marker of a reclaimed one. A reader took it for a purge if the head had purged any version with a timestamp that high.

**Fix.** The reader looks the version up in the current head. If that still refers to the object, the error is `ErrCorrupt`.

**Test.** `TestTruncatedValueIsCorruptAfterErasureOfAnotherKey` failed before the fix.

**Cost.** A lookup in the history for each value that is erased during its read.
