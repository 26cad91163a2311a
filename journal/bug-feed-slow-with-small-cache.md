# A feed with a small cache hardly progressed

**Found by** `ledger chaos --duration 2m`, whose feeds timed out after the faults had ended. An independent model-run test traced that to the seeds that draw a cache of 4 KiB.

**Symptom.** The feed delivered 10 to 18 changes per second. An ordered one also split transactions of a few hundred bytes, although the manual promises 8 MiB.

**Cause.** A batch was a twelfth of the cache, and the buffer a third. Each batch takes at least one round trip, for its values and for the check for erasures.

**Fix.** A batch has at least `MinFeedBatchSize`, which is the 4 MiB of the default cache, and the other limits follow the batch. No public option lowers it.
The tests in virtual time do, so that they keep their small batches. `ledger chaos` keeps its small caches. Half of its instances also keep their small batches, and only for those does its checker excuse a split transaction. The feeds that must finish run on the others.

**Test.** Without the fix, `TestSmallCacheNeitherSlowsFeedNorSplitsTransactions` needs up to 98 s of virtual time for 1,000 changes. It now needs less than 3 s.
`ledger chaos --fleet mixed --duration 2m` with seeds 43, 82 and 88 now ends without a violation, after 180 to 196 s in all on a busy machine (one run each).

**Cost.** A small cache no longer reduces the memory of a feed.
