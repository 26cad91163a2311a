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

At `609d50a1`, one fleet on a busy host had only 0.26, with 108 refusals. Of 428 further fleets at `e8cadda1`, the lowest had 0.939. The next section traces it.

**Cost, not measured.** While commits fail on a slow store, its reads stay a fifth slower. A permanent reduction lowered the publishes on such a store from 91-96% to 86-94%.

**Test.** `TestFailedCommitReducesOverlapAtSteadyHighLatency` checks the rule, but not the engine's call of it.

## The queue refilled after the overload

**Reproduction.** The same fleet with 640 requests per second instead of 800. One fleet in five then has the signature of the 0.26: over a hundred refusals, and about one unknown outcome.
The code before `9b28e7e8` and `609d50a1` has it too, so neither introduced it. The samples are too small to compare the two rates.

**Cause, from a count of requests per second.** About 10 s after the overload, the instances no longer count as overloaded, and all resume their optional requests within 2 s. The GETs of heads rise from 460 to 880 per second, and the
queue from 0.15 to 0.9 s. The overlap is then already reduced. But under half of those GETs are reads: the others are hedges, and the polls and duplicates of racing writers, which only an overload stopped.
A steady 1 s counts as a slow store, so nothing limits the calls. Commits time out, and are then refused for another 5 s, until the median of 128 samples has fallen.

**Fix.** While its overlap is below an eighth, a store-only instance also sends no poll, copy or duplicate. Peer mode is unchanged, as it did not show the fault.

Publishes from 15 to 20 s after 8 s of overload, with 640 requests per second:

| Variant | Fleets | Below 0.9 | Below 0.5 | Mean ratio from 5 to 10 s |
| --- | --- | --- | --- | --- |
| Before `9b28e7e8` | 24 | 10 | 1 | 0.61 |
| Before the fix | 29 | 18 | 6 | 0.57 |
| **The fix** | 53 | 0 | 0 | 0.27 |
| The fix at any reduction | 16 | 1 | 0 | 0.25 |
| The fix, and no early hedge either | 16 | 0 | 0 | 0.08 |
| The fix, and the latency that counts as slow follows the median down | 16 | 2 | 1 | 0.25 |
| No early hedge for 30 s after a fall of the latency | 10 | 3 | 2 | 0.57 |
| The same, and no poll, copy or duplicate then | 41 | 5 | 1 | 0.62 |
| The estimate of a commit's time uses the median of 15 | 20 | 1 | 1 | 0.80 |

The fix could merely have postponed the refill. With 660 requests per second, 9 of 20 fleets had 5 s below 0.9 between 15 and 35 s, and with the fix 1 of 20.
After 16 s of overload with 740, 2 of 29 fleets were below 0.6, and with the fix the lowest of 40 had 0.97. With the test's 800, the lowest of 206 had 0.95. That sample cannot exclude a failure in one of 600 fleets.

**Cost.** The queue grows more slowly, so the limit on calls starts later, and the first recovery takes about 2 s longer. With 800 requests per second, 30 of those 206 fleets were below 0.9 from 10 to 15 s, the lowest at 0.50. Before, about 1% were.
For 8 s after a store has become three times slower, a lost race is noticed up to a round trip later. The mean read of `TestStoreThatIsSlowOrSporadicallyRefusesIsNotOverloaded` is unchanged, at 509 to 530 ms in 100 runs.

**Wrong guesses.** That the abandoned GETs of expired calls defeat the window: they are under a tenth of the GETs. That the refill needs an outdated `maxSlowMedian`: that is often 3 s while the median is 0.3 s,
which delays the detection of a second queue, but the fleets also collapse without it.

This is not the [unexplained dip](bug-store-only-overload.md), which needs a store that refuses, and has many unknown outcomes.

**Test.** `TestStoreOnlySwapHasNoPollOrCopyWhileOverlapIsReduced`.
