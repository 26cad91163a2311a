# `ImportParent` accepted another tenant's file

**Found by** an independent model-run test of suspected faults.

**Symptom.** With `Overwrite`, the export of acme replaced the values of globex. The manual promises `ErrSchemaMismatch`.

**Cause.** Only the checksum of a record's index values covered the parent, and this export had no indexed record.

**Fix.** The import compares the parent in the first line. The option `Tables` remains the documented way to copy a tenant, so a call that has it is not refused.

**Test.** `TestExportOfAnotherParentWithoutIndexedRecordIsRefused`.

**Cost.** A program that copied tenants without `Tables` must pass them, or change the parent in the first line.
