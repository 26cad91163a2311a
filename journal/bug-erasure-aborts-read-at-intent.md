# An erasure made reads and exports of other keys fail

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A reader had loaded a head with a committed intent, and its lookup of the status was late. An erasure of another prefix, or a retention pass, removed the commit
record meanwhile. `get`, `list`, `export` and `backup` then failed with `ErrRetryable`, long before their deadlines.

**Cause.** `ConfirmAbort` reported that the intent had been resolved, and no caller handled that error.

**Fix.** The error counts as a stale view, so the read loads the head again. A validation counts it as a change. The search for the last commit takes the timestamp from the current heads.

**Test.** `TestReadContinuesAfterErasureOfCommitRecord` failed for a get, a scan and an export before the fix.

**Cost.** One more GET, in that case only.
