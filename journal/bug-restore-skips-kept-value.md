# A restore skipped a value that an erasure had kept

**Found by** a model-run test on real processes.

**How it showed.** After an index build and `EraseHistory`, a restore to a time before the build counted the kept value as erased.

**Cause.** It read the record and its manifest at that time in one call. The build had replaced the manifest, so the erasure had destroyed the earlier one.

**Fix.** A restore and a cancellation read the manifest just before the end of the version, where it also has the indexes that were built meanwhile. An erased manifest says nothing about the record.

**Tests.** `TestRestoreReturnsValueThatErasureHasKept` fails without it, for both kinds of index.

**Cost.** None.
