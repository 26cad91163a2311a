# A closure of 3 s never committed beside one add per second

**Found by** an independent model-run test of store-only commits.

**Symptom.** A closure read a key that got one add per second, took 3 s, and wrote another partition. It got `ErrRetryable` after 120 s and 37 runs, 35 of them with locks.

**Cause.** Nothing renews a lease while the closure runs, and the lease doubled only when an attempt learned of its abort. The adder aborted the attempt after 1 s and
changed the key. The Prewrite then failed with a stale read before anything read the status, so the lease stayed at 1 s.

**Fix.** After an attempt with locks has failed, the next lease is at least twice as long as its closure took. Doubling after each such failure would need four more runs for a closure of 12 s.
Renewing during the closure was rejected, because a stuck closure would then keep its keys.

**Test.** `TestLeaseGrowsToDurationOfClosure`.

**Cost.** Writers wait for the slow closure. A lease still ends at 16 s, unless the intent expiry is higher, so a longer closure can starve.
