# A put of another field was refused after a build had reported duplicates

**Found by** a model-run test on real processes.

**Symptom.** The record that did not hold the entry got a `*UniquenessError` for a put that kept its value.

**Cause.** Every put inserted the unique entries that its record did not own.

**Fix.** Until the index is ready, a put leaves a value that the record already had to the backfill, which revisits each record whose manifest lacks one.

**Test.** `TestPutKeepsDuplicateValueUntilIndexIsBuilt` failed before.

**Cost.** The old values are computed once more while a unique index is not ready.
