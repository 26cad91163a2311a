# A cancellation never ended after an index build or beside a taken unique value

**Found by** a model-run test on real processes, and a model-run reading of the manual.

**How it showed.** After the build of an index with a key function, the job stayed `canceling` with half of the tenant restored. It did the same if another record had taken a unique value. An index that was added during the call failed a restore or a cancellation with `ErrSchemaMismatch`.

**Cause.** A cancellation had no declarations, changed the state before its check, and planned once.

**Fix.** If the catalog is newer than the job, the cancellation is checked before it starts, and a failure leaves the job as it is. `table.WithJobTables` gives it the functions. A job plans again after the catalog has changed.
A record whose earlier value conflicts keeps the job's version, as a later commit would make it, and is counted in `conflict_count`.

The command line cannot compute a key function. Refusing the build instead would let an abandoned job stop a release. Storing the earlier versions' index values during the build would add a copy that erasures must find.

**Tests.** `TestCancellationAfterBuildOfFunctionIndexNeedsItsTable`, `TestCancellationEndsBesideTakenUniqueValue` and `TestJobAndCancellationContinueAfterBuildOfFieldIndex`. `TestRestoreBesideNewIndexNamesIt` now uses a key function, because an index on fields no longer fails.

**Cost.** One more pass over the reversals after a change of the catalog. A conflict can no longer be removed and retried: the earlier value has to come from the history.
