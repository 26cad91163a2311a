# fleetapi answered 304 for a replaced config

**Found by** an independent model-run test of the clients.

**Symptom.** In peer mode, a long poll that SIGTERM ended confirmed a version that had been replaced before the poll began.

**Cause.** It answered from a run of the closure that had returned false. Such a run may read an earlier state.

**Fix.** A poll that ends without a change reads the pointer again.

**Test.** `TestLongPollThatShutdownEndsHasCurrentConfig` failed before the fix.

**Cost.** One more read for each long poll that times out.
