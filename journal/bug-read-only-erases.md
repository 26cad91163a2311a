# Erasures destroyed history in a read-only database

**Found by** an independent model-run test of the fixes for stalled removals.

**How it showed.** After `ledger read-only on`, the erasure of a deleted key destroyed its history, and then failed with "not applied". `erase --prefix` even succeeded.

**Cause.** Only transactions checked the state, and an erasure that has nothing to delete commits none before its purge.
For a range, the [fix for stalled removals](bug-stalled-removal.md) had introduced that.

**Fix.** `EraseVersions` returns `ErrReadOnly` before its first purge if one of its heads is read-only. An erasure that has passed this check
finishes its purges. The heads themselves accept purges as before, so retention still trims history.

**Test.** `TestReadOnlyDatabaseRefusesErasureOfDeletedValues` failed for all six erasures before the fix.

**Cost.** No request. An erasure has to wait until the database is writable.
