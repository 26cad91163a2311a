# An index build failed with ErrTooLarge beside large manifests

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `BuildIndex` of a small index returned "the transaction writes more than 16777216 bytes" for 140 valid records, whose titles of
740 bytes had an index of their prefixes. Version 0.3 has this bug too.

**Cause.** `writeEntries` sized a batch by its new entries, but also rewrites the whole manifest of each record. `indexBatch` halved a batch only after that check.

**Fix.** `indexBatch` halves a batch of several records after any `ErrTooLarge`, as expiry and tenant imports do.

**Wrong guess.** A first test with 38 large manifests passed without the fix, because the first page of a build has only 32 keys.

**Test.** `TestBuildRewritesManifestsAboveTransactionSize`.

**Cost.** None for a build that succeeded before. If one record exceeds a limit, up to 11 halvings precede the error.
