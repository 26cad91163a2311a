# Commits were refused for 10 s after a stall of the store

**Found by** an independent model-run test of peer mode.

**Symptom.** Ten members made commits with a timeout of 1 s, and the store stalled for 15 s. In the next 15 s, up to 2,406 were refused with "the commit needs about 2s".

**Cause.** Every request that the stall had delayed, hedges included, became a sample of the latency. A member that owns nothing sends few GETs, so those samples
were its median until they expired after 10 s. A commit is refused unless one median round trip remains.

**Fix.** The first reply after a silence of four slow round trips, and at least 1 s, ends a stall. It is a sample, and the other requests that were sent before it are not.
Dropping all of them was rejected: an instance that sends one request at a time would never learn that its store has become slow.

**Test.** `TestCommitsSucceedDirectlyAfterStoreStall`, whose stall of 5 s failed without the fix. With real processes, no commit failed later than 3 s after the stall.

**Cost.** If the store becomes more than four times slower at once, and takes over 1 s, an instance loses one round of samples. A store that answers slowly for a while,
without a silence, still raises the estimate of a quiet instance for up to 10 s longer.

## A second cause

Repeated model-run executions of the test failed 3 of 32 times, always 2.05 s after the stall of 15 s. The error named a store latency above 2 s,
which was a wrong lead: a trace showed a median of 50 ms.

The owner's queue held 16 expired requests until its delayed PUT returned, so it refused a commit about 50 ms after the stall. The caller's throttle then sent no commit
with under 2 s left. With timeouts of 1 s that is every commit, so no reply could show the recovery, and the state lasted until it expired after 2 s.
The throttle now forgets a unit after 1 s without a call, like every other sign of overload. `TestThrottleAcceptsShortTimeoutsOnceRefusalHasExpired` fails without that,
and the unchanged scenario passed 163 of 163 runs. The cost is that such a caller sends commits to a refusing owner every second instead of every two.

## A regression of the fix

At first a silence of 320 ms was a stall. A store that slowed from 50 ms to 450 ms then lost its first samples, and `TestStoreThatIsSlowOrSporadicallyRefusesIsNotOverloaded` failed
16 of 100 runs on one core. Its mean latency was 522 to 631 ms in 80 runs, against 503 to 530 ms with all samples. A stall now needs 1 s, and
`TestSlowdownOfStoreIsNoStall` fails without that. A shorter stall can again raise a quiet instance's estimate, to at most about its own duration.
