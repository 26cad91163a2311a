# Store-only mode does not hold the full load

**Open.** [Earlier attempts](peer-full-load.md#what-still-fails) raised the answered publishes at full load from 76% to 98.3%. There was no time for another, and no cluster on which to check one.

**Found by** the model-run benchmarks at full load.

**Symptom.** Commits are refused at a load that peer mode holds on the same store. The fleet does not recover from a restart or an overload in 15 s. [Performance](../docs/performance.md#store-only-mode) has the figures.

**Cause.** Each instance reads the busy heads and their nodes itself, so the storage nodes of those heads are saturated. Retries and hedges then take
the capacity that a recovery needs. Sharing those reads between instances is what peer mode does.

**Test.** `TestStoreOnlyModeHoldsLoadOfPeerMode` is an expected failure. It runs the busiest org on 24 instances, against a store with twice the capacity that
peer mode needs. Store-only mode needs five times as many requests. The test does not show the slow recovery, which virtual time has not reproduced.
