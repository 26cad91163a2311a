# A sample of damaged records approved a changed index function

**Found by** a model-run review of the sample, as a lead from the source.

**Symptom.** Every sampled record was damaged when an instance with a changed function made its first insert. That instance never took another sample, and later admitted a duplicate.

**Cause.** Skipping a damaged or undecodable record and finding no difference had the same result.

**Fix.** The function counts as checked only if the sample was empty, or one of its records could be compared. The insert itself still succeeds.

**Test.** `TestDamagedSampleApprovesNoIndexFunction` failed before.

**Cost.** While no sampled record can be compared, each insert takes a sample.
