# A dropped index still refused inserts

**Found by** an independent model-run test of the table API.

**How it showed.** After another process had dropped a unique index, a transaction that inserted two records with one value got a `*UniquenessError`, which used up its idempotency key.
A value that was too long for that index got `ErrTooLarge`.

**Cause.** Those refusals are computed from the cached catalog. Inserts read nothing and the commit was never sent, so no fence showed that the catalog was outdated.

**Fix.** Every refusal that the indexes can cause loads the catalog, and repeats the run if that is newer. Only `ErrIndexNotReady` and `ErrSchemaMismatch` did so before.

**Test.** All four cases of `TestDroppedIndexRefusesNoInsert` failed before the fix.

**Cost.** One read of the catalog for each such refusal.
