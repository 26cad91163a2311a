# `AsOf` showed a part of a `LoadPlan`

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A listing as of the timestamp of one loaded record lacked those of the partitions that were loaded later.

**Cause.** Each `LoadPartition` took its own wall time for versions without a timestamp.

**Fix.** All take the time in the record of the load, which the first one creates.

**Tests.** `TestPartitionsOfLoadShareOneTimestamp` fails without the fix.

**Rejected.** A floor, as in `table.BulkLoad`, would hide the versions that have their own timestamps.

**Cost.** One GET per partition.
