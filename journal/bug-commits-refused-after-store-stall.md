# Commits were refused for 10 s after a stall of the store

**Found by** an independent model-run test of peer mode.

**Symptom.** Ten members made commits with a timeout of 1 s, and the store stalled for 15 s. In the next 15 s, up to 2,406 were refused with "the commit needs about 2s".

**Cause.** Every request that the stall had delayed, hedges included, became a sample of the latency. A member that owns nothing sends few GETs, so those samples
were its median until they expired after 10 s. A commit is refused unless one median round trip remains.

**Fix.** The first reply after a silence of four slow round trips ends a stall. It is a sample, and the other requests that were sent before it are not.
Dropping all of them was rejected: an instance that sends one request at a time would never learn that its store has become slow.

**Test.** `TestCommitsSucceedDirectlyAfterStoreStall`, whose stall of 5 s failed without the fix. With real processes, no commit failed later than 3 s after the stall.

**Cost.** If the store becomes more than four times slower at once, an instance loses one round of samples. A store that answers slowly for a while,
without a silence, still raises the estimate of a quiet instance for up to 10 s longer.
