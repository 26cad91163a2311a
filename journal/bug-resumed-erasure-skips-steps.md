# A resumed erasure skipped steps of the first call

**Found by** an independent model-run test on real processes.

**How it showed.** `ledger jobs resume` succeeded although the job had kept a rewritten record. An instance that had opened the database before its finalization resumed an erasure, and left an erased start key.

**Cause.** Only `RunRemoval` read the job's result, and only the start of a job read the format marker.

**Fix.** The job's cleanup reports the result, and the erasure of start keys reads the marker. Every route runs [both](removal-kinds.md).

**Cost.** None in a finalized database.

**Tests.** `TestResumedErasureReportsRewrittenRecord` and `TestInstanceFromBeforeFinalizationErasesStartKeys` failed before the fix.
