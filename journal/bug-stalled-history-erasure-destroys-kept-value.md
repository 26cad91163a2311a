# A stalled erasure of a history destroyed the value that it should keep

**Found by** an independent model-run test of operator tools.

**How it showed.** `ledger erase --keep-current` was cut off before its first read. Its repetition succeeded, and a client deleted the key. The first command resumed, erased the value that both calls should keep, and succeeded.

**Cause.** The call refused a version that might be later than its start, unless that was a deletion. The exception is right for a call that deletes the key, because the deletion may be its repetition's. For `EraseHistory`, it ended the kept value below the timestamp of the purge.

**Fix.** `EraseHistory` of keys and of records returns `ErrConcurrentWrite` for such a deletion too. Purging only up to the start was rejected: on a clock that is behind, the deletion may precede the call, and the value would survive a successful erasure.

**Cost.** A call whose first read takes over 500 ms is refused if the key is deleted or expires in that time.

**Test.** `TestStalledErasureOfHistoryKeepsValueDeletedAfterItsRepetition` failed before the fix.
