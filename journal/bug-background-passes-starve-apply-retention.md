# ApplyRetention took quadratic time beside background passes

**Found by** an independent model-run test of feeds and retention.

**Symptom.** With 300 policies of 32 s in one instance, `ApplyRetention` had not returned after 6 minutes.

**Cause.** The call runs one pass after another. Each competed with the background passes of all other policies, for the registry and for the head.

**Fix.** While the call runs, its instance starts at most one background pass per second. A limit on concurrent passes was rejected, because a few long passes would then stop all others.

One run each, in virtual time with the standard store latency:

| Policies | Before | After |
| --- | --- | --- |
| 10 | 13 s | 8 s |
| 30 | 58 s | 28 s |
| 100 | 418 s | 83 s |
| 300 | Not measured | 299 s |

**Test.** `TestBackgroundPassesDoNotStarveApplyRetention` fails without the fix.

**Cost.** A background pass can be late by the duration of the call. The call still takes about a second per policy, and the passes of other instances still compete with it.
