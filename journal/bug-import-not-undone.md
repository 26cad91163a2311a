# A refused import was not undone, and blamed an erasure

**Found by** an independent model-run test of package table, on real processes.

**Symptom.** Another tenant took a unique value during `import-parent`. Nearly all records stayed, and the message said that a value had been erased.

**Cause.** The restore chose its erasure check by the first key of a batch. For an idempotency key it required a stored value, and the changes of an undo are deletions.

**Fix.** The caller passes the check: only the writer of deleted idempotency records uses theirs.

**Test.** `TestRefusedImportWithIdempotencyRecordIsUndone`. **Cost.** None.
