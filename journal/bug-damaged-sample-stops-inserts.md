# One damaged value stopped the inserts of all tenants

**Found by** an independent model-run test of the fixes in package `table`. No release had this bug.

**Symptom.** The value of a record at one end of a unique index was damaged. Every instance that started afterwards refused all new values of that index with `ErrCorrupt`.

**Cause.** The check of the index function (d06d802) returned the error of its sample.

**Fix.** It skips what it cannot read.

**Test.** `TestDamagedValueStopsNoOtherUniqueInsert` failed before the fix.

**Cost.** With a damaged record, the sample is read one record at a time.
