# A drop did not report a versioned bucket

**Found by** an independent model-run test of the table API. By the code, `DropTable` returned nil while noncurrent objects, or temporary files of the file store, still had its records.

**Cause.** Only operations named `erase` called `FinishErasure`.

**Fix.** `DropTable`, `DropIndex` and `FinishDrops` call it too.

**Cost.** One GET per drop, and a new error on versioned buckets.

**Test.** `TestDropsReportVersionedBucket`. It does not check the temporary files, which the same request removes.
