# An erasure left an index entry of a half-dropped table

**Found by** an independent model-run test of the manual's caveats.

**How it showed.** `DropTable` was killed after it had deleted the records. `EraseRecord` then returned nil, and every export still had the email address as an index entry.

**Cause.** A drop removes the entries last. The erasure found no record, so it deleted no entry, and the index did not count as dropped yet.

**Fix.** An erasure finishes every `DropTable` that has begun, before it erases the dropped indexes. A drop cannot be undone, and concurrent calls are safe.
`ledger table finish-drops` does the same for all drops, because the command line had no way to repeat `DropTable`.

**Tests.** `TestErasureAfterInterruptedDropTableLeavesNoEntry` interrupts the drop after each count of round trips, and searches all objects.
`TestFinishDropsCompletesOnlyDropsThatHaveBegun` covers the command's function.

**Cost.** An erasure during the drop of any table lasts until that drop ends.

**Rejected.** A refusal would leave the erasure to whoever has the program that began the drop.
