# Store-only mode does not hold the full load

**Open.** [Earlier attempts](peer-full-load.md#what-still-fails) raised the answered publishes at full load from 76% to 98.3%. No further fix was attempted, for the load or for the recovery: there was no cluster on which to check one.

**Found by** the model-run benchmarks at full load.

**Symptom.** Commits are refused at a load that peer mode holds on the same store. The fleet does not recover from a restart or an overload in 15 s. [Performance](../docs/performance.md#store-only-mode) has the figures.

**Cause.** Each instance reads the busy heads and their nodes itself, so the storage nodes of those heads are saturated. Retries and hedges then take
the capacity that a recovery needs. Sharing those reads between instances is what peer mode does.

**Test.** `TestStoreOnlyModeHoldsLoadOfPeerMode` is an expected failure. It runs the busiest org on 24 instances, against a store with twice the capacity that
peer mode needs. Store-only mode needs five times as many requests.

`TestStoreOnlyModeRecoversFromOverloadOfQueueingStore` is the expected failure for the recovery. Its store has 800 requests per second, and gets 8 s of four times the load. If the store refuses
requests after 100 ms, at least 95% of the publishes succeed 15 s later (70 runs). If it queues them for 10 s, 0 to 69% did in twelve runs.
In 2 of 90 further runs that fleet recovered, which fails an expected failure. The test therefore requires that each of eight fleets recovers, and ends at the first that does not.

That collapse does not need the overload: with a queue of 3 s and 800 or 900 requests per second, the normal load also ended at 45 to 54%. From 1,000 requests per second, the fleet had recovered
from overloads after 15 s, apart from one run with 99.3%. One of six runs with a restart had not. Whether the real store's slow recovery has this cause is not established.
