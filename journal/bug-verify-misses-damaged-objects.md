# `verify` found no fault in a database that could not be backed up

**Found by** an independent model-run test of backups.

**Symptom.** `verify` reported 0 faults with a damaged large value of a committed intent, or a damaged retention registry.

**Cause.** It read neither the values of intents nor any object that no head references.

**Fix.** It reads the values of all intents. An unreadable one is a fault if the status object says that its attempt has committed, and a second read fails too: the value of any other attempt may be missing or reclaimed.
It also checks the envelopes of the registry, the origin, the sweep schedule, the clock reports and the records of loads.

**Tests.** `TestVerifyReportsLargeValueOnceItsTransactionHasCommitted` and `TestVerifyNamesDamagedSideObjects` fail without the fix.

**Cost.** One LIST, and one GET for each of those objects.
