# A first write reported a new table as dropped

**Found by** a model-run test on real processes. Concurrent first writes to a new table got `ErrSchemaMismatch` for about 1 table in 100, without a fault.

**Cause.** A write failed to bind its table in a catalog that lacked it, and then asked the instance's newest catalog whether to register it. Another goroutine had just registered it, so the write kept its error.

**Fix.** The catalog that lacks the table decides. The registration then returns the newer one. No other use of the newest catalog judges the error of an earlier one.

**Test.** `TestWriteBindsTableThatIsRegisteredAfterItsCatalogWasLoaded` checks that rule, but passes if the write does not use it.
The race has no request in its window, so `TestFirstWriteSucceedsIfItsInstanceCachesRegistrationMeanwhile` polls for it. Without the fix, 30 of its 100 rounds sufficed in 72 of 100 runs on an overloaded machine.

**Cost.** None.
