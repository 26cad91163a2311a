# Two steps of `BuildIndex` did not wait for older instances

**Found by** a model-run test on real processes.

**Symptom.** A busy older instance got `ErrSchemaMismatch` after a canary's `BuildIndex`. In one case the canary had changed an indexed `string` to a UUID type. In the other, nobody had written the table.

**Cause.** The conversion to zero texts and the registration of a new table changed the catalog without a wait.

**Fix.** Writers also announce their definitions with zero texts, and both steps wait for the writers that lack theirs.

**Test.** `TestConversionWaitsForWriterWithoutZeroTexts` and `TestBuildOfUnwrittenTableWaitsForOlderInstance` failed before.

**Cost.** Each `BuildIndex` loads the catalog once more. For a new table, it loads the catalog and lists the writers once for each declared index. Not timed.
