# A wait for an index build never woke

**Found by** an independent model-run test of the clients.

**How it showed.** A `WaitUntil` whose closure returned false for `ErrIndexNotReady` never ran again, in either mode.

**Cause.** The refusal came from a catalog read outside the transaction, so the wait had no read and no fence to watch.

**Fix.** A read transaction that is refused an index also reads the catalog through its own session. If that version has the index ready, the closure runs again at once.

**Test.** `TestWaitWakesAfterIndexBuild`.

**Cost.** A read transaction that gets `ErrIndexNotReady` or `ErrSchemaMismatch` from an index validates one more partition.
