# A store's queue outlasted the reduction of overlapping GETs

**Found by** CI: `TestStoreOnlyModeRecoversFromOverloadOfQueueingStore` had a fleet with 89.2% of its publishes 15 s after the overload, and requires 90%.

**Cause, by inference.** The [reduction](bug-store-only-overload.md) lasts for about 10 s after the latency's last rise. If the overload holds the latency steady for that long,
the store looks slow, the GETs overlap again, and they keep the queue full. No failing fleet was traced.

**Wrong guess.** That a recent change, such as the shorter backoff of store-only races, had caused it. Version 0.5 has the same slow fleets.

**Fix.** A commit that fails with a retryable error while the latency is high starts another reduction. Calls on a store that is only slow mostly succeed, so they keep their overlap.

The test's fleet in virtual time, with 8 s at four times the load. A slow fleet answers under 90% of its publishes from 10 to 15 s after the overload.

| Code | Fleets | Slow fleets | Lowest ratios from 15 to 20 s |
| --- | --- | --- | --- |
| Version 0.5 | 136 | 2 | 0.90, 0.96 |
| Before the fix | 136 | 0 | 0.95 |
| Before the fix, an earlier sample | 36 | Not recorded | 0.88, 0.97 |
| Before the fix, without the shorter backoff and the pauses | 24 | 1 | 0.88, 0.89 |
| **With the fix** | 336 | 1 or 2 | 0.92, 0.95 |

With 16 s of overload, 1 of 76 fleets stayed at 66% before the fix. With it, the lowest of 64 had 95%, and with a permanent reduction the lowest of 12 had 98%.

**What remains.** These samples suggest the gain, and do not prove it. Slow fleets still occur, so they have a second cause. In them, almost no publish succeeds in the first seconds after a long overload.

In 202 later fleets, the lowest ratio from 15 to 20 s was 0.979. Two were slow. In both, the queue was nearly empty in the first 5 s after the overload, and full
again in the next 5 s: the median poll took 0.2 to 0.3 s and then 0.9 s, and at most 36% of the publishes succeeded. Why it refilled has not been traced.

At `609d50a1`, one fleet on a busy host had only 0.26, with 108 refusals. Of 428 further fleets at `e8cadda1`, the lowest had 0.939. It was not traced, and no earlier commit ran beside them,
so a regression is not excluded. Version 0.5 had a similar failure in up to 1% of its runs. The test can therefore still fail by chance.

**Cost, not measured.** While commits fail on a slow store, its reads stay a fifth slower. A permanent reduction lowered the publishes on such a store from 91-96% to 86-94%.

**Test.** `TestFailedCommitReducesOverlapAtSteadyHighLatency` checks the rule, but not the engine's call of it.
