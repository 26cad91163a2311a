# A feed stopped following some keys after a retryable error

**Found by** a model-run reading of the code, and reproduced with an injected error.

**How it showed.** The feed delivered no further change of the keys that it had passed in one partition before the error.

**Cause.** A worker reported the range that it had read only on success. Its repetition began at the next key, so no segment had the earlier ones.

**Fix.** It reports that range after an error too. **Cost.** None.

**Test.** `TestFeedFollowsKeysThatItHadPassedBeforeOutage` failed before the fix.
