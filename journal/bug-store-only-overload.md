# Store-only mode did not recover from an overload

**Found by** the model-run benchmarks at full load, where the fleet had not recovered from a restart or an overload after 15 s.

**Reproduction.** The busiest org on 24 instances in virtual time, which use 1,000 requests per second if they can. The store serves 800, and queues requests for up to 10 s.
After 8 s at four times the load, 0 to 46% of the publishes succeeded 15 s later. Some fleets recovered for a few seconds and collapsed again.

**Cause.** A count of requests by kind showed no storm of retries. Three quarters were GETs of heads, at a steady latency of 0.7 to 1 s. An instance overlaps up to 8 GETs of one head, and
that count does not fall as the latency rises. The queue therefore settles at the sum of those windows. A steady latency counts as a slow store and not as an overload,
so nothing reduced the load. Reads succeeded, and a publish, which takes five round trips and loses races, timed out.

**Fix.** The window shrinks with the fourth power of the latency above 1.6 times its lowest median, for a while after each change of that latency by half. A queue answers a smaller window with another change, and a slow store does not.
It needs no verdict on the cause, because it refuses no call. The latency is the median of 15 samples. The existing estimate lags by 128.

These variants shrink the window for as long as the latency is high. Four seeds each, unless noted. The last column is a store of unlimited capacity that answers 500 ms later for 15 s.

| When the latency has risen | Publishes 15 to 20 s after the overload | In the next 15 s | On the slow store |
| --- | --- | --- | --- |
| Nothing changes, as before | 0-46% | 0-48% | 91-96% (2 seeds) |
| A window of 1, 16 seeds | 96-100% | 100% | 86-94% |
| Also no duplicate requests | 99-100% | 100% | 86-88% |
| Also no early Commits | 100% | 100% | **64-70%** (2 seeds) |
| Also no hedges, with the second power | 90-97% | 100% | Not run |
| A window of 2, and no duplicates | 91-100%, but 36-100% in the 5 s before | 99-100% | 85-87% |

The second row was landed first, and failed `TestStoreThatIsSlowOrSporadicallyRefusesIsNotOverloaded`: reads of a store that is only slow took a fifth longer for good. That test allows a mean of 600 ms.

| The window is small | Publishes 15 to 20 s after the overload | Mean read of that test, ms |
| --- | --- | --- |
| While the latency is high | 96-100% (16 seeds) | 622-639 |
| For 2 s and 4 round trips after a change; a median that moves 10% per sample | 97-100% (12) | 547-611, because few samples make it lag |
| The same with the median of 15 | 93-100% (16) | 495-535 |
| For 6 s after a rise, and 30 s after a fall | 93-100% (36) | 495-542 |
| **Also with the lowest median of 15 as the base, instead of that of 128** | **97-100% (36)** | **496-543** |

| Other disturbances, with 900 requests per second | Before (2 seeds) | Now |
| --- | --- | --- |
| From 15 s after a stall of 15 s | 77-84% | 100% |
| From 15 s after a restart of all instances | 55-60% | 99-100% |

**Wrong guess.** That everything which only saves time should stop. Early Commits save a slow store the round trips that it lacks, and without hedges the limit on calls starts later.

**Cost.** For 8 s after a store has become slow, reads of a busy head take a fifth longer. An instance that starts during an overload takes that latency as its lowest, and shrinks its window less.

**What remains is a limit.** Each instance reads the busy heads itself, so store-only mode needs five times the requests of peer mode. With 650 requests per second, 88 to 99% of the publishes
succeed after the overload. The recovery at full load on real machines has not been measured again.

**Tests.** `TestStoreOnlyModeRecoversFromOverloadOfQueueingStore` was the expected failure. `TestStoreOnlyModeRecoversFromStallOfQueueingStore` is new.
`TestStoreOnlyModeNeedsMoreStoreCapacityThanPeerMode` replaces the expected failure that asked for the capacity of peer mode.

**An unexplained dip beyond the capacity.** With 400 requests per second, about 1% of the runs have some seconds in which only a third of the publishes succeed. One such run had 38 unknown outcomes
in 4 s, where others have at most 3. It has not been traced. With the code of version 0.6 it did not recur in 331 runs of 24 s: their worst 4 s answered 56%, and had at most one unknown outcome.

**After the fix.** That fleet answers at least 97% of the publishes 15 s after an overload with a store of 800 requests per second, and after a stall of the store or a restart with one of 900.
At a steady 800 it answers at least 99.8%, with a p50 of 0.6 s. With 400, it answers about 75%, and at times a third. On one machine, 60 real instances answer all of 1,200 publishes and 16,000 reads per second, with a `publish` p99 of 625 ms, or 336 ms at half of that.

**Status.** The recovery is fixed. That store-only mode needs more of the store than peer mode is open: `TestStoreOnlyModeHoldsLoadOfPeerMode` is an expected failure again, after a time in which it required the failures.
