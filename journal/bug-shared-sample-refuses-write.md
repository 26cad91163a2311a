# A write was refused although its index function had not changed

**Found by** one of about 900 runs of seed 1043 of `TestLifecycle` in peer mode.

**How it showed.** One of the first writes of a new instance got `ErrSchemaMismatch`, which named a record of another tenant. Nothing was stored.

**Cause.** The [sample that checks a unique index's function](bug-changed-index-function.md) is no snapshot, so a concurrent write can make a record seem to differ. The transaction then reads that record again.
Concurrent transactions share one sample. Its entries point to the index binding of the transaction that read it, and the comparison included that pointer. For any other transaction, a correct entry therefore confirmed the difference.

**Wrong guess.** The engine was suspected of returning the error without validating the reads. It does validate them.

**Fix.** The comparison uses the binding of the confirming transaction. It costs nothing.

**Test.** `TestSharedSampleIsConfirmedByEachTransaction` failed before the fix.
