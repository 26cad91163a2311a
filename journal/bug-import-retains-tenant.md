# A tenant import stayed in memory

**Found by** an independent model-run test of the fixes in package `table`. No release had this bug.

**Symptom.** After the import of a tenant of 146 MiB, the instance kept 183 MiB, instead of 19.

**Cause.** Commit d06d802 remembers each declaration whose index function has been checked. An import without `Tables` makes one declaration per batch, which refers to that batch.

**Fix.** Such a declaration has no function, and is not checked.

**Test.** `TestInstanceRetainsNoDeclarationOfImport` failed before the fix.

**Cost.** None.
