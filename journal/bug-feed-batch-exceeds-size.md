# A feed batch had 64 MiB

**Found by** an independent model-run test of clients.

**Symptom.** With values of 1 MiB, a batch had 64 MiB instead of about 4 MiB. An ordered feed put all external values of a direct load into one batch.

**Cause.** A reference does not have the size of its value, and the feed counted each as 64 KiB.

**Fix.** The feed loads values in delivery order, 32 at a time, and ends the batch by their real sizes. The cursor of such a batch is computed from its last change.
The estimate now only decides when a delivery begins.

**Test.** `TestBatchSizeCountsLoadedValues` measures 55 MiB without the fix, and 4 MiB with it. It also continues from every cursor.

**Cost.** 32 parallel GETs instead of 64. Values that were loaded ahead stay in memory for the next batches: about 36 MiB if all have 1 MiB.

**Rejected.** The size in the reference needs a new format, and would not help with stored values. An estimate from earlier values fails when large ones follow small ones.
